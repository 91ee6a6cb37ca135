package tidewell.modbus;

import java.util.Arrays;

/**
 * Counts for how long a register has stood under each kind of load: small, large upward, and large downward. A battery
 * that is full, empty, asleep or under its minimum power rightly answers some of them. But on a frozen register each
 * replaces what the battery did for its house, unseen. So a kind that has had its time is not written any more.
 */
final class Unanswered {
    /** Longer than a battery takes to wake or to reverse. */
    private static final long PATIENCE_MILLIS = 45_000;

    /** Beyond any battery's minimum power, like the loads of the pool's exams. */
    private static final double LARGE_WATTS = 1_200;

    /** A battery with no control of its own never moves by itself, so it gets another chance. */
    private static final long FORGET_MILLIS = 3_600_000;

    private static final int DOWN = 0;
    private static final int SMALL = 1;
    private static final int UP = 2;

    private final long[] stoodMillis = new long[UP + 1];
    private long loadedMillis;

    /** @param loadWatts what is asked, less what the register shows */
    void stood(double loadWatts, long millis, long nowMillis) {
        stoodMillis[kind(loadWatts)] += millis;
        loadedMillis = nowMillis;
    }

    void rested(long nowMillis) {
        if (nowMillis - loadedMillis > FORGET_MILLIS) {
            moved();
        }
    }

    void moved() {
        Arrays.fill(stoodMillis, 0);
    }

    boolean isInVain(double loadWatts) {
        return stoodMillis[kind(loadWatts)] >= PATIENCE_MILLIS;
    }

    boolean isFrozen() {
        return isInVain(LARGE_WATTS) && isInVain(-LARGE_WATTS);
    }

    private static int kind(double loadWatts) {
        return Math.abs(loadWatts) < LARGE_WATTS ? SMALL : loadWatts > 0 ? UP : DOWN;
    }
}
