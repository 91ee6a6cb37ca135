package tidewell.dispatch.fence;

import org.jspecify.annotations.Nullable;

/**
 * What the readings of one other process's clock mean on ours. Every message orders one reading of each clock, and from
 * there the two run alike but for drift. The tightest such pair is kept, so a slow message costs no precision.
 */
public final class PeerClock {
    /** Beyond any reading of a clock, and far enough inside a long to be added to. */
    public static final long UNBOUNDED_MILLIS = Long.MAX_VALUE / 4;

    /** Readings are whole milliseconds. */
    private static final int ROUNDING_MILLIS = 1;

    private record Pair(long oursMillis, long theirsMillis) {
        long ours(long atTheirsMillis, int side) {
            long apartMillis = atTheirsMillis - theirsMillis;
            long doubtMillis = (long) Math.ceil(Math.abs(apartMillis) * ClockPairs.DRIFT) + ROUNDING_MILLIS;
            return oursMillis + apartMillis + side * doubtMillis;
        }
    }

    private @Nullable Pair floor;
    private @Nullable Pair ceiling;

    /** They had heard of our reading when they made theirs. */
    public void oursCameFirst(long oursMillis, long theirsMillis) {
        var pair = new Pair(oursMillis, theirsMillis);
        if (pair.ours(theirsMillis, -1) >= earliestMillis(theirsMillis)) {
            floor = pair;
        }
        // Bounds cross only if a clock has stood still, as in a suspended machine. The newer one holds.
        if (pair.ours(theirsMillis, -1) > latestMillis(theirsMillis)) {
            ceiling = null;
        }
    }

    /** We had heard of their reading when we made ours. */
    public void theirsCameFirst(long theirsMillis, long oursMillis) {
        var pair = new Pair(oursMillis, theirsMillis);
        if (pair.ours(theirsMillis, 1) <= latestMillis(theirsMillis)) {
            ceiling = pair;
        }
        if (pair.ours(theirsMillis, 1) < earliestMillis(theirsMillis)) {
            floor = null;
        }
    }

    /** Our clock showed at least this when theirs showed that. */
    public long earliestMillis(long theirsMillis) {
        return floor == null ? -UNBOUNDED_MILLIS : floor.ours(theirsMillis, -1);
    }

    /** Our clock showed at most this when theirs showed that. */
    public long latestMillis(long theirsMillis) {
        return ceiling == null ? UNBOUNDED_MILLIS : ceiling.ours(theirsMillis, 1);
    }
}
