package tidewell.planner.control;

/**
 * How often units are asked to report. An idle one need not do so twice a second, since it acknowledges a new setpoint at
 * once anyway. A loaded one must, or lost commands and sudden losses are covered later.
 */
final class Pace {
    /** As often as the unit can. */
    private static final int QUICKEST_MILLIS = 0;

    private static final int IDLE_MILLIS = 2_000;

    /** A smaller pool costs little anyway. */
    static final int FEWEST_UNITS = 2_500;

    /** Larger units are the first to be called on, so it must be known at once if one is gone. */
    private static final double LARGE_WATTS = 25_000;

    private Pace() {}

    static int millis(UnitTable table, int slot, int setpointWatts) {
        return setpointWatts == 0 && table.value(slot, UnitTable.NAMEPLATE_WATTS) < LARGE_WATTS
                ? IDLE_MILLIS
                : QUICKEST_MILLIS;
    }
}
