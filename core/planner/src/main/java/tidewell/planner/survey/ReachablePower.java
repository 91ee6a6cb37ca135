package tidewell.planner.survey;

import tidewell.planner.estimate.UnitResponse;
import tidewell.planner.model.Aggregate;

/** How far the steerable units' power can get within a time, if each were asked for all as soon as it may be. */
final class ReachablePower {
    /** While an aim is under this share of the available power, what cannot be reached is taken to stay the same so long. */
    private static final double EASY_SHARE = 0.9;

    private static final double GOOD_SECONDS = 2;

    private final UnitTable table;
    private final SetpointLeeway leeway;

    private double surveySeconds = Double.NaN;
    private double withinSeconds;
    private double upWatts;
    private double downWatts;

    // What was available and out of reach, when that was last passed on.
    private double passedOnSeconds = Double.NEGATIVE_INFINITY;
    private long upLateWatts;
    private long downLateWatts;

    ReachablePower(UnitTable table) {
        this.table = table;
        leeway = new SetpointLeeway(table);
    }

    void outdate() {
        surveySeconds = Double.NaN;
    }

    /** The same sums with nothing left to work out, so that they can outlast their survey. */
    Aggregate fixed(Aggregate sums, double aimWatts, double nowSeconds) {
        Aggregate.Side up = sums.up();
        Aggregate.Side down = sums.down();
        if (nowSeconds > passedOnSeconds + GOOD_SECONDS
                || Math.abs(aimWatts) >= EASY_SHARE * (double) (aimWatts < 0 ? down : up).availableWatts()) {
            passedOnSeconds = nowSeconds;
            upLateWatts = up.availableWatts() - up.reachableWatts();
            downLateWatts = down.availableWatts() - down.reachableWatts();
        }
        return sums.withSides(
                up.withReachable(up.availableWatts() - upLateWatts),
                down.withReachable(down.availableWatts() - downLateWatts));
    }

    /** In the direction of the sign. It reads every unit, but only once for a survey. */
    double watts(int sign, Tier[] tiers, double nowSeconds, double seconds) {
        if (nowSeconds != surveySeconds || seconds != withinSeconds) {
            surveySeconds = nowSeconds;
            withinSeconds = seconds;
            upWatts = downWatts = 0;
            for (Tier tier : tiers) {
                for (int slot = tier.slots.nextSetBit(0); slot >= 0; slot = tier.slots.nextSetBit(slot + 1)) {
                    add(slot);
                }
            }
        }
        return sign > 0 ? upWatts : downWatts;
    }

    private void add(int slot) {
        upWatts += furthestWatts(slot, 1);
        downWatts -= furthestWatts(slot, -1);
    }

    /** A rationed unit that has to wait can still be stopped at once. */
    private double furthestWatts(int slot, int sign) {
        double watts = table.value(slot, UnitTable.METERED_WATTS);
        double goalWatts = table.value(slot, UnitTable.GOAL_WATTS);
        double movingSeconds = withinSeconds - CommitTime.USUAL_SECONDS - table.value(slot, UnitTable.DELAY_SECONDS);
        if (sign * (goalWatts + table.value(slot, UnitTable.BASELINE_WATTS)) < 0) {
            movingSeconds -= table.value(slot, UnitTable.REST_SECONDS);
        }
        if (!leeway.isReady(slot, sign)) {
            movingSeconds -= table.value(slot, UnitTable.WAKE_SECONDS);
            if (movingSeconds <= 0) {
                return sign * Math.max(0, sign * watts);
            }
        }
        double waitSeconds =
                Math.clamp(table.seconds(slot, UnitTable.CHANGE_FROM) - surveySeconds, 0, Math.max(0, movingSeconds));
        double waitedWatts = moved(slot, watts, sign * Math.max(0, sign * goalWatts), waitSeconds);
        return moved(slot, waitedWatts, sign * leeway.utmostWatts(slot, sign), movingSeconds - waitSeconds);
    }

    private double moved(int slot, double watts, double goalWatts, double seconds) {
        return seconds <= 0
                ? watts
                : UnitResponse.approach(
                        watts,
                        goalWatts,
                        seconds,
                        table.value(slot, UnitTable.TAU_SECONDS),
                        table.value(slot, UnitTable.RAMP_WATTS_PER_SECOND));
    }
}
