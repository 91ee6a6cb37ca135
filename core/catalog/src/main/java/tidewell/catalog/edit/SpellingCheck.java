package tidewell.catalog.edit;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import tidewell.catalog.change.RequestTally;
import tidewell.catalog.directory.UnitRows;
import tidewell.catalog.wire.UnitEdit;
import tidewell.catalog.wire.UnitRow;
import tidewell.common.Names;
import tidewell.common.TextFiles;
import tidewell.protocol.log.Unit;

/**
 * Finds the names in one column of a request that are a new spelling of another name. Spellings that the catalog holds
 * already are left in peace. It keeps only what the request names, however large the fleet is.
 */
final class SpellingCheck {
    private static final String UNCLAIMED = "";

    /** The first line of each spelling that no enrolled unit has shown yet. */
    private final Map<String, Integer> newLines = new LinkedHashMap<>();

    private final Map<String, String> byFolded = new HashMap<>();

    /** The enrolled names that the request lacks, by the number that it has in their place. */
    private final Map<String, String> byNumber = new LinkedHashMap<>();

    static void refuseIfNumberOf(String enrolled, String name, int line) {
        if (!name.isEmpty()
                && !name.equals(enrolled)
                && Names.asNumbers(enrolled).contains(name)) {
            throw RequestTally.refusal(
                    line,
                    "%s is what a spreadsheet makes of %s. Import that column as text. If it is meant, type it in a command, or list both in one table."
                            .formatted(TextFiles.quote(name), TextFiles.quote(enrolled)));
        }
    }

    /** For a unit's own row, where the number may well be another unit's true name for the same thing. */
    static void refuseNumbers(UnitRow row, UnitEdit edit) {
        Unit enrolled = UnitRows.latest(row);
        refuseIfNumberOf(enrolled.getOwner(), edit.getOwner(), edit.getLine());
        refuseIfNumberOf(enrolled.getMaker(), edit.getMaker(), edit.getLine());
        UnitRows.labels(row)
                .forEach((column, value) ->
                        refuseIfNumberOf(value, edit.getLabelsOrDefault(column, ""), edit.getLine()));
    }

    /** Comes after all that is enrolled. */
    void refuseNumbers() {
        byNumber.forEach((number, name) -> {
            Integer line = newLines.get(number);
            if (line != null) {
                refuseIfNumberOf(name, number, line);
            }
        });
    }

    void requested(String name, int line) {
        if (!name.isEmpty() && newLines.putIfAbsent(name, line) == null) {
            byFolded.put(Names.folded(name), UNCLAIMED);
        }
    }

    /** Comes after all that is requested. A spelling that does not stay may be replaced by another. */
    void enrolled(String name, boolean stays) {
        for (String number : newLines.isEmpty() ? List.<String>of() : Names.asNumbers(name)) {
            if (newLines.containsKey(number) && !byFolded.containsKey(name)) {
                byNumber.put(number, name);
            }
        }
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
