package tidewell.protocol;

import java.time.Duration;
import java.time.Instant;
import tidewell.protocol.log.PoolSettings;

/** A pool's leap goes by the time at which its log was found lost, so it also says when that was. */
public final class Leaps {
    /** No pool takes a target, or elects a coordinator, more often than this. */
    public static final Duration FASTEST_STEP = Duration.ofMillis(10);

    /** How far the clocks of the old cluster and the new one may disagree. */
    private static final Duration CLOCK_DOUBT = Duration.ofDays(1);

    /** A timer that only a lost log was told is taken to have run out this long after the leap. */
    private static final int UNKNOWN_TIMER_SECONDS = 300;

    private Leaps() {}

    /** The least leap that is made at this time. */
    public static long at(Instant now) {
        return Duration.between(Instant.EPOCH, now).plus(CLOCK_DOUBT).dividedBy(FASTEST_STEP);
    }

    /** For how much longer an unheard unit with no known time may keep a load of the lost log. It is 0 once that is over. */
    public static double unknownTimerSeconds(PoolSettings pool, double wallSeconds) {
        double leaptSeconds = (double) pool.getLeap() * FASTEST_STEP.toMillis() / 1e3 - CLOCK_DOUBT.toSeconds();
        return Math.clamp(leaptSeconds + UNKNOWN_TIMER_SECONDS - wallSeconds, 0, UNKNOWN_TIMER_SECONDS);
    }
}
