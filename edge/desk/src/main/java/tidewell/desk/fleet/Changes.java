package tidewell.desk.fleet;

import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.wire.Outcome;

/** What a request changed, or in a dry run would change. {@code changes} words the first hundred.
 *
 * @param holdsFrom only of limits that come too late for their start
 */
record Changes(
        boolean dryRun,
        long version,
        Map<String, Integer> counts,
        List<String> changes,
        List<String> warnings,
        @Nullable Instant holdsFrom) {
    /** A dry run is there to be read through. Once it is done, a screenful is enough. */
    private static final int MAX_SHOWN_DONE = 12;

    static Changes of(Outcome outcome, boolean dryRun) {
        return new Changes(
                dryRun,
                outcome.getVersion(),
                new TreeMap<>(outcome.getCountsMap()),
                outcome.getChangesList(),
                outcome.getWarningsList(),
                outcome.hasHoldsFromS() ? Instant.ofEpochSecond(outcome.getHoldsFromS()) : null);
    }

    /** The same, with more warnings. */
    Changes warning(List<String> more) {
        return new Changes(
                dryRun,
                version,
                counts,
                changes,
                Stream.concat(warnings.stream(), more.stream()).toList(),
                holdsFrom);
    }

    void print(PrintWriter out) {
        List<String> shown = changes.subList(0, dryRun ? changes.size() : Math.min(changes.size(), MAX_SHOWN_DONE));
        shown.forEach(out::println);
        int changed = counts.values().stream().mapToInt(count -> count).sum() - counts.getOrDefault("unchanged", 0);
        if (changed > shown.size()) {
            out.println("... and " + (changed - shown.size()) + " more");
        }
        warnings.forEach(warning -> out.println("warning: " + warning));
        String summary = counts.entrySet().stream()
                .map(count -> count.getValue() + " " + count.getKey())
                .collect(Collectors.joining(", "));
        out.println(dryRun ? "Dry run, nothing was changed. It would be: " + summary : summary);
        out.flush();
    }
}
