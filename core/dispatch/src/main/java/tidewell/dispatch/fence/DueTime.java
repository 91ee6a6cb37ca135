package tidewell.dispatch.fence;

/**
 * When a target was due, on this process's clock. Deadlines count from the earliest time, so that doubt can make a
 * notice early and never late. Power counts as proof only from the latest.
 */
public record DueTime(long earliestMillis, long latestMillis) {
    /** Sound replicas date one target within this of each other. */
    public static final int CLOSE_MILLIS = 500;

    /** False if a replica got the target late, from a process that is gone. It then seems as young as its arrival. */
    public boolean isClose() {
        return latestMillis - earliestMillis <= CLOSE_MILLIS;
    }

    /** False if nothing bounds the target's age, as after a restart of every replica. */
    public boolean isDated() {
        return earliestMillis > -PeerClock.UNBOUNDED_MILLIS / 2;
    }

    public DueTime narrowedBy(DueTime other) {
        long latest = Math.min(latestMillis, other.latestMillis);
        return new DueTime(Math.min(latest, Math.max(earliestMillis, other.earliestMillis)), latest);
    }
}
