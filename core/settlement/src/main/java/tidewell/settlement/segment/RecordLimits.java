package tidewell.settlement.segment;

import java.util.Optional;
import tidewell.common.Words;
import tidewell.protocol.Commanding;
import tidewell.protocol.Counted;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Counters.Flag;

/** What no unit can have delivered. A record beyond this is kept as it came, and is paid to nobody. */
public final class RecordLimits {
    /** Why a record cannot be true. */
    public enum Impossible {
        /** More than the unit's inverter can move. */
        POWER,
        /** In force for longer than its hold. */
        DURATION;

        public String word() {
            return Words.of(this);
        }
    }

    /** Meters err by a few percent, and inverters overshoot. */
    private static final double MARGIN = 1.25;
    /** One watt-hour: the last digit of an energy counter, which gives a very short record any mean at all. */
    public static final double COUNTER_STEP_WATT_MILLIS = 3.6e6;
    /** An agent notices the end of a hold a little late. */
    private static final long LATE_END_MILLIS = 1_000;
    /** Format 1 has no nameplates. This is that of a large commercial battery. */
    private static final long UNKNOWN_SPAN_WATTS = 400_000;

    private RecordLimits() {}

    /** A delivery is an offset from the baseline, so it can reach from full charge to full discharge. */
    public static int spanWatts(Unit unit) {
        return Math.clamp(
                Integer.toUnsignedLong(unit.getDischargeW()) + Integer.toUnsignedLong(unit.getChargeW()),
                0,
                Integer.MAX_VALUE);
    }

    /**
     * @param spanWatts zero if it is not known
     * @param largestSetpointWatts of the unit about then, which counts in case its nameplate was lowered since
     */
    public static Optional<Impossible> check(
            int spanWatts, long largestSetpointWatts, int holdMillis, int deliveredWatts, int inForceMillis) {
        long millis = Integer.toUnsignedLong(inForceMillis);
        if (millis > Integer.toUnsignedLong(holdMillis) + LATE_END_MILLIS) {
            return Optional.of(Impossible.DURATION);
        }
        return Math.abs((double) deliveredWatts) * millis
                        > mostWattMillis(spanWatts, largestSetpointWatts, (double) millis)
                ? Optional.of(Impossible.POWER)
                : Optional.empty();
    }

    /** The most that a record of this length may hold. The first two are as in {@link #check}. */
    public static double mostWattMillis(int spanWatts, long largestSetpointWatts, double millis) {
        return mostWatts(spanWatts, largestSetpointWatts) * millis + COUNTER_STEP_WATT_MILLIS;
    }

    /** Whether a statement that does not draw this record may still need it. */
    public static boolean bearsOnOtherTimes(int spanWatts, int inForceMillis, Counted counted) {
        return counted.has(Flag.DOUBTS_EARLIER)
                || counted.doubtsGap()
                || counted.has(Flag.UNRELEASED)
                || doubtsBeyondItself(spanWatts, inForceMillis, counted);
    }

    /** Whether a record states more doubt than its unit could have moved in it, beside its fall. A note may also doubt the rest of its hold. */
    public static boolean doubtsBeyondItself(int spanWatts, int inForceMillis, Counted counted) {
        return (double) Integer.toUnsignedLong(counted.doubtJoules()) * 1_000
                > mostWattMillis(
                                spanWatts,
                                0,
                                (double) inForceMillis + (counted.isCutShort() ? Commanding.LONGEST_HOLD_MILLIS : 0))
                        + (double) counted.fall().gross();
    }

    public static double mostWatts(int spanWatts, long largestSetpointWatts) {
        return MARGIN * (double) Math.max(ratedWatts(spanWatts), largestSetpointWatts);
    }

    /** The span, or what stands in for one that is not known. */
    public static long ratedWatts(int spanWatts) {
        return spanWatts == 0 ? UNKNOWN_SPAN_WATTS : spanWatts;
    }
}
