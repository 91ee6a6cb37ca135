package tidewell.planner.survey;

import tidewell.planner.estimate.Stagger;

/**
 * How often units are asked to report. An idle one need not do so twice a second, since it acknowledges a new setpoint at
 * once anyway. A loaded one should, or lost commands and sudden losses are covered later. But reports are half of what a
 * huge pool costs, and a full machine misses far more targets than that does. So there only a sample stays quick, which
 * shows a common failure just as soon. A home on a link of its own pays for each report, and is spared while few are such.
 */
final class ReportPace {
    /** As often as the unit can. */
    private static final int QUICKEST_MILLIS = 0;

    private static final int SAMPLED_MILLIS = 1_000;

    /** Also for all units of a pool with a long deadline. */
    static final int IDLE_MILLIS = 2_000;

    /** A smaller pool costs little anyway. */
    static final int FEWEST_UNITS = 2_500;

    /** In the whole pool, over all its shards. */
    private static final int FEWEST_UNITS_TO_SAMPLE = 150_000;

    private static final double SAMPLE_SHARE = 0.125;

    /** Larger units are the first to be called on, so it must be known at once if one is gone. */
    private static final double LARGE_WATTS = 25_000;

    private ReportPace() {}

    static int millis(int slot, double nameplateWatts, boolean amongFewDirect, int setpointWatts, long poolUnits) {
        if (nameplateWatts >= LARGE_WATTS) {
            return QUICKEST_MILLIS;
        }
        if (setpointWatts == 0 || amongFewDirect) {
            return IDLE_MILLIS;
        }
        return poolUnits < FEWEST_UNITS_TO_SAMPLE || Stagger.phase(slot) < SAMPLE_SHARE
                ? QUICKEST_MILLIS
                : SAMPLED_MILLIS;
    }
}
