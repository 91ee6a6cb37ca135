package tidewell.desk.record.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** How much of a day's record an owners' table rests on. Late evidence only adds to it, and a restore can take from it. */
final class Grounds {
    /** Of a figure in the tables. */
    private static final double ROUNDING = 1e-6;

    private record Counts(long commands, long records, double availableKwh, long rows) {
        static final Counts NONE = new Counts(0, 0, 0, 0);

        Counts plus(Counts other) {
            return new Counts(
                    commands + other.commands,
                    records + other.records,
                    availableKwh + other.availableKwh,
                    rows + other.rows);
        }
    }

    private final Map<String, Counts> counts = new HashMap<>();
    private List<String> columns = List.of();

    private Grounds() {}

    /** Whether a table that was made again, as of the issued one's segment, is of the same record. */
    static boolean areAlike(Path issued, Path again) throws IOException {
        Grounds earlier = of(issued, IssuedRow::quarter);
        Grounds now = of(again, IssuedRow::quarter);
        BiPredicate<Counts, Counts> same =
                (one, other) -> one.commands == other.commands && one.records == other.records;
        return now.cover(earlier, same) && earlier.cover(now, same);
    }

    /** Whether each owner has, in each quarter-hour, all the availability that the issued table had. */
    static boolean availabilityIsKept(Path issued, Path fresh) throws IOException {
        Function<IssuedRow, String> key = row -> row.quarter() + "," + row.owner();
        return of(fresh, key).cover(of(issued, key), (_, _) -> true);
    }

    private static Grounds of(Path table, Function<IssuedRow, String> key) throws IOException {
        var grounds = new Grounds();
        IssuedRow.forEachIn(table, row -> {
            long commands = row.figure("commands").longValue();
            long records = commands - row.figure("without_record").longValue();
            grounds.columns = row.header();
            grounds.counts.merge(
                    key.apply(row),
                    new Counts(commands, records, row.figure("available_kw_h").doubleValue(), 1),
                    Counts::plus);
        });
        return grounds;
    }

    /** The others were added with no change to availability. */
    private static List<String> telling(List<String> columns) {
        return columns.stream()
                .filter(name -> !name.endsWith("_low") && !name.endsWith("_high") && !name.startsWith("unmatched_"))
                .filter(name -> !name.equals(MonthTotals.UNFOLLOWED))
                .toList();
    }

    private boolean cover(Grounds other, BiPredicate<Counts, Counts> suffices) {
        // A release with other columns may have reckoned availability otherwise.
        boolean comparable = counts.isEmpty() || telling(columns).equals(telling(other.columns));
        return other.counts.entrySet().stream().allMatch(entry -> {
            Counts ours = counts.getOrDefault(entry.getKey(), Counts.NONE);
            Counts theirs = entry.getValue();
            return suffices.test(ours, theirs)
                    && (!comparable || ours.availableKwh >= theirs.availableKwh - ROUNDING * (ours.rows + theirs.rows));
        });
    }
}
