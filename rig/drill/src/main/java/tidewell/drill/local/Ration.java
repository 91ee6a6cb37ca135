package tidewell.drill.local;

import java.util.concurrent.TimeUnit;

/**
 * Processor time as a container's limit deals it out: so much for each tenth of a second, after which the process stands
 * still until the next. What it leaves is lost, and what it overdraws is owed.
 */
final class Ration {
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final long nanosPerPeriod;
    private long periodEndsNanos;
    private long leftNanos;

    Ration(double cores, long nowNanos) {
        nanosPerPeriod = (long) (cores * PERIOD_NANOS);
        periodEndsNanos = nowNanos;
    }

    /** Takes what the process has used since the last call, and says how long it must stand still before the next. */
    long restNanos(long usedNanos, long nowNanos) {
        leftNanos -= usedNanos;
        for (; periodEndsNanos <= nowNanos; periodEndsNanos += PERIOD_NANOS) {
            leftNanos = Math.min(leftNanos, 0) + nanosPerPeriod;
        }
        return leftNanos > 0 ? 0 : periodEndsNanos - nowNanos;
    }
}
