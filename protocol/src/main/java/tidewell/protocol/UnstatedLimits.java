package tidewell.protocol;

import tidewell.protocol.log.Unit;

/** What stands for a limit that a unit does not state, for the planner and for its pay alike. */
public final class UnstatedLimits {
    /** Of its rating. A quick unit's power must come within the deadline, so it is not all counted on. */
    public static final float QUICK_SHARE = 0.5f;

    private UnstatedLimits() {}

    /** In the direction of the sign. */
    public static int watts(Unit unit, int sign) {
        int ratingWatts = sign > 0 ? unit.getDischargeW() : unit.getChargeW();
        return Slowness.isSlow(unit) ? ratingWatts : (int) (QUICK_SHARE * ratingWatts);
    }
}
