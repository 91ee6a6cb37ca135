package tidewell.settlement.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidewell.settlement.Document;

/** How much of a day's record an issue rests on. Late evidence only adds to it, and a restore can take from it. */
final class Grounds {
    /** Of a figure in the tables. */
    private static final double ROUNDING = 1e-6;

    private final Map<String, Long> commandsByQuarter = new HashMap<>();
    private final Map<String, Long> recordsByQuarter = new HashMap<>();
    private List<String> ownersColumns = List.of();
    private double availableKwh;
    private long ownersRows;

    private Grounds() {}

    static Grounds of(Path issue) throws IOException {
        var grounds = new Grounds();
        IssuedRow.forEachIn(issue.resolve(Document.STATEMENT.path()), row -> {
            long commands = row.figure("commands").longValue();
            grounds.commandsByQuarter.put(row.quarter(), commands);
            grounds.recordsByQuarter.put(
                    row.quarter(), commands - row.figure("without_record").longValue());
        });
        IssuedRow.forEachIn(issue.resolve(Document.OWNERS.path()), row -> {
            grounds.ownersColumns = row.header();
            grounds.availableKwh += row.figure("available_kw_h").doubleValue();
            grounds.ownersRows++;
        });
        return grounds;
    }

    boolean lackAnyOf(Grounds earlier) {
        // A release with other columns may have reckoned availability otherwise.
        boolean comparable = ownersRows == 0 || ownersColumns.equals(earlier.ownersColumns);
        return fewer(commandsByQuarter, earlier.commandsByQuarter)
                || fewer(recordsByQuarter, earlier.recordsByQuarter)
                || (comparable && availableKwh < earlier.availableKwh - ROUNDING * (ownersRows + earlier.ownersRows));
    }

    private static boolean fewer(Map<String, Long> counts, Map<String, Long> earlier) {
        return earlier.entrySet().stream()
                .anyMatch(count -> counts.getOrDefault(count.getKey(), 0L) < count.getValue());
    }
}
