package tidewell.catalog.edit;

import java.util.Optional;
import tidewell.common.Numbers;
import tidewell.common.RevertTimes;
import tidewell.common.SlowLimits;
import tidewell.protocol.log.Unit;

/**
 * Tells a data sheet that was copied in the wrong unit from a real one. Real batteries last from a quarter of an hour
 * to half a day at full power, and a wrong unit moves that a thousandfold.
 */
final class RatingCheck {
    private static final double SHORTEST_SECONDS = 60;
    private static final double LONGEST_HOURS = 200;
    private static final double SECONDS_PER_HOUR = 3_600;
    private static final int LARGEST_USUAL_WATTS = 1_000_000;
    private static final int SMALLEST_USUAL_WATTS = 300;

    /** No meter or maker is this quick, but many take as many seconds. */
    private static final int SHORTEST_LAG_MILLIS = 10;

    private static final int SHORTEST_GAP_MILLIS = 61;
    private static final int SHORTEST_REVERT_MILLIS = 1_000;

    private RatingCheck() {}

    /** Why no battery has these figures, and their likely cause. */
    static Optional<String> mistake(Unit unit) {
        return duration("discharge_kw", unit.getDischargeW(), unit.getCapacityWh())
                .or(() -> duration("charge_kw", unit.getChargeW(), unit.getCapacityWh()))
                .or(() -> seconds("meter_lag_ms", unit.getMeterLagMs(), SHORTEST_LAG_MILLIS))
                .or(() -> seconds("command_gap_ms", unit.getCommandGapMs(), SHORTEST_GAP_MILLIS))
                .or(() -> seconds(RevertTimes.REVERT, unit.getRevertMs(), SHORTEST_REVERT_MILLIS))
                .or(() -> seconds(RevertTimes.COMMAND_DELAY, unit.getCommandDelayMs(), SHORTEST_GAP_MILLIS))
                .or(() -> seconds(SlowLimits.READING_EVERY, unit.getReadingEveryMs(), SHORTEST_REVERT_MILLIS));
    }

    /** With all its ratings in the wrong unit, a home battery looks like a large plant. Those exist too. */
    static Optional<String> doubt(Unit unit) {
        int watts = Math.max(unit.getDischargeW(), unit.getChargeW());
        if (watts >= SMALLEST_USUAL_WATTS && watts <= LARGEST_USUAL_WATTS) {
            return Optional.empty();
        }
        return Optional.of("has %s kW and %s kWh. If those are %s, correct them."
                .formatted(
                        kilo(watts),
                        kilo(unit.getCapacityWh()),
                        watts > LARGEST_USUAL_WATTS ? "W and Wh" : "MW and MWh"));
    }

    static boolean differ(Unit old, Unit unit) {
        return old.getDischargeW() != unit.getDischargeW()
                || old.getChargeW() != unit.getChargeW()
                || old.getCapacityWh() != unit.getCapacityWh()
                || old.getMeterLagMs() != unit.getMeterLagMs()
                || old.getCommandGapMs() != unit.getCommandGapMs()
                || old.getRevertMs() != unit.getRevertMs()
                || old.getCommandDelayMs() != unit.getCommandDelayMs()
                || old.getReadingEveryMs() != unit.getReadingEveryMs();
    }

    private static Optional<String> duration(String column, int watts, int wattHours) {
        double hours = (double) wattHours / watts;
        if (hours * SECONDS_PER_HOUR >= SHORTEST_SECONDS && hours <= LONGEST_HOURS) {
            return Optional.empty();
        }
        String cause = hours > LONGEST_HOURS
                ? "%d hours. Probably capacity_kwh is in Wh, or %s in MW.".formatted(Math.round(hours), column)
                : "%d s. Probably %s is in W, or capacity_kwh in MWh."
                        .formatted(Math.round(hours * SECONDS_PER_HOUR), column);
        return Optional.of("has %s %s and capacity_kwh %s, so it would last %s"
                .formatted(column, kilo(watts), kilo(wattHours), cause));
    }

    private static Optional<String> seconds(String column, int millis, int shortestMillis) {
        return millis == 0 || Integer.toUnsignedLong(millis) >= shortestMillis
                ? Optional.empty()
                : Optional.of("has a %s of only %d. Probably it is in seconds.".formatted(column, millis));
    }

    private static String kilo(int value) {
        return Numbers.plain(value / 1e3);
    }
}
