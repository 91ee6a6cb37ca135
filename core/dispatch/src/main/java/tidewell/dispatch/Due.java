package tidewell.dispatch;

/**
 * When a target was due, on this process's clock. Deadlines count from the earliest time, so that doubt can make a
 * notice early and never late. Power counts as proof only from the latest.
 */
record Due(long earliestMillis, long latestMillis) {
    /** False if nothing bounds the target's age, as after a restart of every replica. */
    boolean isDated() {
        return earliestMillis > -PeerClock.UNBOUNDED_MILLIS / 2;
    }

    Due narrowedBy(Due other) {
        long latest = Math.min(latestMillis, other.latestMillis);
        return new Due(Math.min(latest, Math.max(earliestMillis, other.earliestMillis)), latest);
    }
}
