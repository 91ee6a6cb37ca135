package tidewell.settlement.statement;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import tidewell.protocol.Commanding;
import tidewell.settlement.query.Scanner;
import tidewell.settlement.query.Selection;
import tidewell.settlement.query.Unmatched;

/**
 * What units delivered under commands that a restore has lost. Neither its time nor its target is known, so it is stated
 * apart from any quarter-hour's delivery, in the one where the record goes on.
 */
final class UnmatchedEnergy {
    static final String HEADER = ",unmatched_up_kwh,unmatched_down_kwh";

    private record Gap(String unit, long untilMicros) {}

    private final Map<Gap, Long> claimedMillis = new HashMap<>();
    private final Map<Integer, Map<String, Energy>> byQuarter = new HashMap<>();

    UnmatchedEnergy(Scanner scanner, Quarters day) throws IOException {
        long fromMicros = day.fromMicros();
        scanner.scan(Selection.period(fromMicros, day.toMicros()))
                .unmatched(
                        Unmatched.Kind.OF_LOST_REVISIONS,
                        row -> byQuarter
                                .computeIfAbsent(
                                        (int) ((row.placedMicros() - fromMicros) / Quarters.MICROS),
                                        _ -> new HashMap<>())
                                .computeIfAbsent(row.owner(), _ -> new Energy())
                                .add(fitsTheLostTime(row) ? row.possibleWattMillis() : 0));
    }

    /** A unit follows one command at a time, by a clock that may drift. */
    private boolean fitsTheLostTime(Unmatched.Row row) {
        if (row.possibleWattMillis() == 0) {
            return false;
        }
        long millis =
                claimedMillis.merge(new Gap(row.unit(), row.placedMicros()), (long) row.inForceMillis(), Long::sum);
        return millis * (1 - Commanding.CLOCK_DRIFT)
                <= row.lostMillis() + Arrivals.LATEST_ARRIVAL_MILLIS + Commanding.LONGEST_HOLD_MILLIS;
    }

    /** Quarter 0 is the day's first. */
    Map<String, Energy> byOwner(int quarter) {
        return byQuarter.getOrDefault(quarter, Map.of());
    }

    Energy ofPool(int quarter) {
        var all = new Energy();
        byOwner(quarter).values().forEach(all::add);
        return all;
    }
}
