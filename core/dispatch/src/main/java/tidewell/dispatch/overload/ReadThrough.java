package tidewell.dispatch.overload;

/**
 * The time through which a replica has read its units' reports. A batch that is dropped for its age counts like one that
 * is read so late. See journal/decisions/read-through.md.
 */
public final class ReadThrough {
    /** A replica that leaves reports unread for so much longer than its ticks are meant to is behind. */
    private static final int BEHIND_MILLIS = 500;

    /** A target's work comes round once in this time, and holds reports up the longest. */
    private static final int WAIT_REMEMBERED_MILLIS = 2_500;

    /** What a replica sheds shortens the waits, so it stays behind for some targets after the last long one. */
    private static final int STAYS_BEHIND_MILLIS = 2 * WAIT_REMEMBERED_MILLIS;

    /** Further behind than this, the planner has not seen what became of its last target. */
    static final int STALE_MILLIS = 3_000;

    private static final long NONE = Long.MAX_VALUE;

    // Of the batches since the last tick.
    private long oldestHeardMillis = NONE;
    private long oldestDueMillis = NONE;

    private long tickedMillis = Long.MIN_VALUE;
    private long usualWaitMillis;
    private long waitForgottenMillis = Long.MIN_VALUE;
    private long behindUntilMillis = Long.MIN_VALUE;
    private long millis = Long.MIN_VALUE;

    /**
     * A batch has had its turn, and was read or dropped.
     *
     * @param heardMillis when it reached its holder
     * @param relayMillis how long it takes from there to this replica, if both are punctual
     */
    public void came(long heardMillis, int relayMillis) {
        oldestHeardMillis = Math.min(oldestHeardMillis, heardMillis);
        oldestDueMillis = Math.min(oldestDueMillis, heardMillis + relayMillis);
    }

    /**
     * Once a tick has taken the reports that waited. A batch that the tick before had left shows a queue, in which others
     * are taken to wait as long.
     *
     * @param nodeIsSlow there may then be a queue at any time
     */
    void tick(boolean nodeIsSlow, long nowMillis) {
        long leftMillis = oldestDueMillis < tickedMillis ? tickedMillis - oldestDueMillis : 0;
        long waitMillis = leftMillis > 0 || nodeIsSlow ? nowMillis - Math.min(oldestHeardMillis, nowMillis) : 0;
        if (leftMillis > BEHIND_MILLIS) {
            behindUntilMillis = nowMillis + STAYS_BEHIND_MILLIS;
        }
        if (waitMillis >= usualWaitMillis || nowMillis >= waitForgottenMillis) {
            usualWaitMillis = Math.clamp(waitMillis, usualWaitMillis / 2, ReportBacklog.STALE_IF_MERGED_MILLIS);
            waitForgottenMillis = nowMillis + WAIT_REMEMBERED_MILLIS;
        }
        // What came while the replica stood still may lie in its sockets, where nothing dates it.
        boolean stoodStill = tickedMillis != Long.MIN_VALUE && tickedMillis < nowMillis - STALE_MILLIS;
        if (!stoodStill) {
            millis = Math.max(millis, nowMillis - Math.max(waitMillis, usualWaitMillis));
        }
        tickedMillis = nowMillis;
        oldestHeardMillis = oldestDueMillis = NONE;
    }

    long millis() {
        return millis;
    }

    boolean isBehind(long nowMillis) {
        return nowMillis < behindUntilMillis;
    }

    /** The planner allows for the usual wait. */
    boolean isStale(long nowMillis) {
        return millis < nowMillis - usualWaitMillis - STALE_MILLIS;
    }
}
