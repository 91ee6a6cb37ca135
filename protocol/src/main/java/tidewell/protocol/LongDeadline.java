package tidewell.protocol;

import tidewell.protocol.log.PoolSettings;

/**
 * A pool that has a minute or more for each target needs no second's notice of anything. So it is renewed, read and ticked
 * less often, and thousands of such pools fit beside the others. See journal/decisions/when-a-replica-works.md.
 */
public final class LongDeadline {
    public static final int LEAST_MILLIS = 60_000;

    private LongDeadline() {}

    public static boolean isOf(PoolSettings pool) {
        return pool.getDeadlineMs() >= LEAST_MILLIS;
    }
}
