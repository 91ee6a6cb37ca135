package tidewell.planner.control;

import tidewell.planner.estimate.Stagger;

/**
 * How often units are asked to report. Most need not do so twice a second, since a sample of each maker shows a common
 * failure just as soon, and reports are most of what a unit costs in processor time and mobile data.
 */
final class Pace {
    /** As often as the unit can. */
    private static final int QUICKEST_MILLIS = 0;

    private static final int LOADED_MILLIS = 1_000;
    private static final int IDLE_MILLIS = 2_000;

    /** A smaller pool costs little anyway, and has too few units to sample. */
    static final int FEWEST_UNITS = 2_500;

    /** This share of the loaded units is the sample. */
    private static final double SAMPLE_SHARE = 0.125;

    /** Larger units follow the signal, and each weighs too much to be sampled. */
    private static final double LARGEST_SAMPLED_WATTS = 25_000;

    private Pace() {}

    static int millis(UnitTable table, int slot, int setpointWatts) {
        if (table.value(slot, UnitTable.NAMEPLATE_WATTS) >= LARGEST_SAMPLED_WATTS) {
            return QUICKEST_MILLIS;
        }
        if (setpointWatts == 0) {
            return IDLE_MILLIS;
        }
        return Stagger.phase(slot) < SAMPLE_SHARE ? QUICKEST_MILLIS : LOADED_MILLIS;
    }
}
