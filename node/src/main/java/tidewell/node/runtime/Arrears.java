package tidewell.node.runtime;

import java.util.concurrent.TimeUnit;

/**
 * The time that a loop has lost in the queue, by which its next slice of routine work counts as overdue.
 *
 * <p>A large log does its work in many slices, and a small one in a single tick. If each slice went to the back of the queue, the
 * large log would get one slice for each round of the small ones, however much it needed. Any thread may use it.
 * See journal/decisions/large-logs.md.
 */
final class Arrears {
    /** Where other jobs are later than this, the node is overloaded, and slices take turns with them again. */
    static final long MOST_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** Arrears fade by 1 ms in this many. So a loop with endless work waits for a fifth of the time. */
    static final int FADE = 4;

    private volatile long endNanos;

    Arrears(long nowNanos) {
        endNanos = nowNanos;
    }

    void waited(long dueNanos, long nowNanos) {
        endNanos = nowNanos + FADE * Math.clamp(nowNanos - dueNanos, nanos(nowNanos), MOST_NANOS);
    }

    long nanos(long nowNanos) {
        return Math.clamp((endNanos - nowNanos) / FADE, 0, MOST_NANOS);
    }
}
