package tidewell.catalog;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import tidewell.input.Names;

/**
 * Finds the names in one column of a request that are a new spelling of another name. Spellings that the catalog holds
 * already are left in peace. It keeps only what the request names, however large the fleet is.
 */
final class Spellings {
    private static final String UNCLAIMED = "";

    /** The first line of each spelling that no enrolled unit has shown yet. */
    private final Map<String, Integer> newLines = new LinkedHashMap<>();

    private final Map<String, String> byFolded = new HashMap<>();

    void requested(String name, int line) {
        if (!name.isEmpty() && newLines.putIfAbsent(name, line) == null) {
            byFolded.put(Names.folded(name), UNCLAIMED);
        }
    }

    /** Comes after all that is requested. A spelling that does not stay may be replaced by another. */
    void enrolled(String name, boolean stays) {
        if (!byFolded.isEmpty() && (newLines.remove(name) != null || stays)) {
            byFolded.replace(Names.folded(name), name);
        }
    }

    /** Gives the problem and the line of each new spelling of a name that is enrolled, or on an earlier line. */
    void forEachClash(ObjIntConsumer<String> report) {
        newLines.forEach((name, line) -> {
            String folded = Names.folded(name);
            String other = byFolded.getOrDefault(folded, UNCLAIMED);
            if (other.equals(UNCLAIMED)) {
                byFolded.put(folded, name);
            } else {
                Integer earlier = newLines.get(other);
                report.accept(Names.respelt(name, other, earlier == null ? "as enrolled" : "line " + earlier), line);
            }
        });
    }
}
