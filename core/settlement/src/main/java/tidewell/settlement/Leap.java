package tidewell.settlement;

import java.time.Duration;
import java.time.Instant;

/**
 * Units remember tokens and epochs from after a backup, and refuse lower ones. After a restore both therefore leap
 * further than they can have counted.
 */
public final class Leap {
    /** No pool takes a target, or elects a coordinator, more often than this. */
    private static final Duration FASTEST_STEP = Duration.ofMillis(10);
    /** How far the clocks of the old cluster and the new one may disagree. */
    private static final Duration CLOCK_DOUBT = Duration.ofDays(1);

    private Leap() {}

    /** For a pool of which nothing is known. */
    public static long until(Instant now) {
        return between(Instant.EPOCH, now);
    }

    public static long between(Instant lastKnown, Instant now) {
        Duration since = Duration.between(lastKnown, now);
        return (since.isNegative() ? Duration.ZERO : since).plus(CLOCK_DOUBT).dividedBy(FASTEST_STEP);
    }
}
