package tidewell.dispatch.overload;

import java.util.function.BooleanSupplier;

/**
 * Decides which reports of one queue are dropped unread. Their units repeat their records until those are stored.
 *
 * <p>After a stall it pays to catch up. Under lasting overload it does not: as many reports are lost either way, and if
 * the rest are all late, every unit seems silent.
 */
public final class ReportBacklog {
    /** Two newer reports of the unit are behind it. */
    static final int STALE_MILLIS = 1_000;

    static final int STALE_UNDER_OVERLOAD_MILLIS = 300;
    /** Such reports cost little, and the planner allows for their being late. */
    static final int STALE_IF_MERGED_MILLIS = 2_000;

    /** A report waits for the next tick anyway. */
    private static final int USUAL_WAIT_MILLIS = 150;

    private static final int CATCHING_UP_MILLIS = 1_000;
    private static final long NOT_BEHIND = Long.MAX_VALUE;

    private final BooleanSupplier merged;
    private long behindSinceMillis = NOT_BEHIND;

    /** @param merged whether {@link ReportThinning} is at work */
    public ReportBacklog(BooleanSupplier merged) {
        this.merged = merged;
    }

    /** Whatever its queue has been through. */
    public static boolean isAlwaysStale(long cameMillis, long nowMillis) {
        return nowMillis - cameMillis > STALE_IF_MERGED_MILLIS;
    }

    /** Asked of each batch as its turn comes. */
    public boolean isStale(long cameMillis, long nowMillis) {
        long waitedMillis = nowMillis - cameMillis;
        behindSinceMillis = waitedMillis <= USUAL_WAIT_MILLIS ? NOT_BEHIND : Math.min(behindSinceMillis, nowMillis);
        boolean overloaded = behindSinceMillis < nowMillis - CATCHING_UP_MILLIS;
        if (merged.getAsBoolean()) {
            return waitedMillis > STALE_IF_MERGED_MILLIS;
        }
        return waitedMillis > (overloaded ? STALE_UNDER_OVERLOAD_MILLIS : STALE_MILLIS);
    }
}
