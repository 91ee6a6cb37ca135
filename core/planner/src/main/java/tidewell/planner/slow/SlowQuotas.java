package tidewell.planner.slow;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import tidewell.protocol.AreaLimits;
import tidewell.protocol.Shards;
import tidewell.protocol.StepFunction;
import tidewell.protocol.log.AreaLimit;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Steps;

/** Gives each slow unit the most that the grid's limits and the pool's unfenced power allow it. */
final class SlowQuotas {
    /** The rest of a limit is left for meters' errors, as in the quick units' quotas. */
    private static final double USED_SHARE = 0.99;

    private final Map<String, AreaLimit> limitsByArea = new HashMap<>();
    private double unfencedWatts;

    /** @param poolsUnfencedWatts the slow units' part. A log has as much of it as it has of the slots */
    void settings(PoolSettings settings, long poolsUnfencedWatts) {
        limitsByArea.clear();
        settings.getLimitsList().forEach(limit -> limitsByArea.put(limit.getArea(), limit));
        unfencedWatts = Shards.ownedShare(settings) * (double) poolsUnfencedWatts;
    }

    /** @param wallSeconds of UTC */
    void allow(Collection<SlowUnit> units, int sign, double wallSeconds) {
        double freeWatts = unfencedWatts;
        for (SlowUnit unit : units) {
            freeWatts -= unit.isUnfenced() ? usedWatts(unit, sign) : 0;
        }
        for (SlowUnit unit : units) {
            double watts = gridWatts(unit, sign, wallSeconds);
            if (unit.isUnfenced()) {
                // Whole units get it, by their slots. Where too much is in use, the first give way.
                double moreWatts = Math.clamp(
                        freeWatts,
                        -usedWatts(unit, sign),
                        Math.max(0, unit.charge.roomWatts(sign) - usedWatts(unit, sign)));
                freeWatts -= moreWatts;
                watts = Math.min(watts, usedWatts(unit, sign) + moreWatts);
            }
            unit.allow(sign, watts);
        }
    }

    private static double usedWatts(SlowUnit unit, int sign) {
        return Math.max(unit.possible.watts(sign), sign * unit.wantedWatts());
    }

    /** Its part by its rating, of the lowest limit that begins before a setpoint would be sure to have ended. */
    private double gridWatts(SlowUnit unit, int sign, double wallSeconds) {
        AreaLimit limit = limitsByArea.get(unit.enrolled().getArea());
        double watts = Double.POSITIVE_INFINITY;
        if (limit == null) {
            return watts;
        }
        AreaLimit.Side side = AreaLimits.side(limit, sign);
        Steps steps = side.getLimit();
        double share = side.getPart() * Math.min(1, unit.ratingWatts(sign) / (double) Math.max(1, side.getRatedW()));
        double untilSeconds = wallSeconds
                + AreaLimits.LEAD_SECONDS
                + (unit.isUnfenced() ? unit.landingSeconds() : unit.outlastSeconds());
        for (int step = Math.max(0, StepFunction.stepAt(steps, (long) wallSeconds));
                step < steps.getFromSCount() && (double) steps.getFromS(step) <= untilSeconds;
                step++) {
            if (steps.getWatts(step) != AreaLimits.NONE) {
                watts = Math.min(watts, USED_SHARE * share * (double) steps.getWatts(step));
            }
        }
        return watts;
    }
}
