package tidewell.planner;

import java.util.List;
import tidewell.planner.estimate.TrackedUnit;

/**
 * How far the estimate of a very small pool may be off by its single units. In a larger one their errors cancel, and
 * what is left fits into the band. See journal/decisions/on-track.md.
 */
final class OwnDoubt {
    private static final int AMPLE_UNITS = 40;

    /** Of the way from a unit's newest reading to its setpoint. */
    private static final double UNREAD_SHARE = 0.5;

    private OwnDoubt() {}

    static double watts(List<TrackedUnit> units, double listenedSeconds) {
        if (units.size() >= AMPLE_UNITS) {
            return 0;
        }
        return Math.sqrt(units.stream()
                .mapToDouble(unit -> Math.pow(watts(unit, listenedSeconds), 2))
                .sum());
    }

    /** One that is out of reach may do anything that it was told. */
    private static double watts(TrackedUnit unit, double listenedSeconds) {
        if (!unit.isAnswering(listenedSeconds) || unit.link.isDeaf()) {
            double sinceSeconds = listenedSeconds - unit.response.deadSeconds() - 3 * unit.response.tauSeconds();
            return unit.commands.furthestWatts(1, sinceSeconds) + unit.commands.furthestWatts(-1, sinceSeconds);
        }
        double goalWatts = unit.response.gain() * unit.commands.newestWatts(listenedSeconds);
        return UNREAD_SHARE * Math.abs(goalWatts - unit.delivery.watts());
    }
}
