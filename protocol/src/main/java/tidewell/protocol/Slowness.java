package tidewell.protocol;

import tidewell.protocol.log.Unit;

/** Which units are slow, for the planner and for their pay alike. */
public final class Slowness {
    /** A unit is slow if its readings or commands take longer than this. */
    public static final int QUICK_MILLIS = 10_000;

    /** An inverter has got going by then. The planner waits a second longer before it gives a unit up. */
    private static final int START_MILLIS = 4_000;

    private Slowness() {}

    public static boolean isSlow(Unit unit) {
        return unit.getWritesPerDay() > 0
                || Math.max(unit.getReadingEveryMs(), unit.getCommandDelayMs()) > QUICK_MILLIS;
    }

    /** How long a load must stand until a reading is sure to be taken while it flows, or 0 if the unit is not slow. */
    public static int readWithinMillis(Unit unit) {
        if (!isSlow(unit)) {
            return 0;
        }
        long delayMillis = Integer.toUnsignedLong(
                Reverts.longer(unit.getCommandDelayMs(), unit.getStated().getCommandDelayMs()));
        return (int) Math.min(Integer.MAX_VALUE, delayMillis + START_MILLIS + unit.getReadingEveryMs());
    }
}
