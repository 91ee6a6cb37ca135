package tidewell.settlement;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import tidewell.protocol.Leaps;
import tidewell.protocol.Stamp;
import tidewell.settlement.query.Times;
import tidewell.settlement.segment.Chain;

/**
 * Units remember tokens and epochs from after a backup, and refuse lower ones. After a restore both therefore leap
 * further than they can have counted.
 */
public final class Leap {

    /** Where the clocks cannot tell how long a pool has run on. Its steps last a week at a target every 2 s. */
    private static final Duration UNKNOWN_WHILE = Duration.ofHours(1);

    /** A token or an epoch, and a time by which it had been reached. */
    public record Reached(long count, Instant at) {
        /** The last of a chain. */
        public static Reached in(Chain chain) throws IOException {
            long lastToken = chain.lastRevision().getToken();
            return new Reached(
                    Math.max(lastToken, Stamp.epoch(chain.head().throughStamp())),
                    Times.instant(chain.head().lastMicros()));
        }
    }

    private Leap() {}

    /** For a pool of which nothing is known. */
    public static long until(Instant now) {
        return Leaps.at(now);
    }

    /**
     * The doubt is not added to what was reached, which may hold it already. So a leap goes by the time alone, and a
     * later restore leaps further than an earlier one, whichever backup each is from.
     */
    public static long after(Reached reached, Instant now) {
        Duration since = now.isBefore(reached.at()) ? UNKNOWN_WHILE : Duration.between(reached.at(), now);
        return Math.max(until(now), reached.count() + 1 + since.dividedBy(Leaps.FASTEST_STEP));
    }

    /** Beyond a leap that was made at an unknown time. Only releases up to 0.4.0 made any that is ahead of the clock's. */
    public static long beyond(long leap, Instant now) {
        return leap < until(now) ? until(now) : leap + UNKNOWN_WHILE.dividedBy(Leaps.FASTEST_STEP);
    }
}
