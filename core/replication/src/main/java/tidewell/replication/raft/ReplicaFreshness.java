package tidewell.replication.raft;

/** Whether a replica's log moves with its group's: what it holds gets committed, and it has what its leader has lately. */
public final class ReplicaFreshness {
    /** An index, and since when it has been awaited. */
    private record Awaited(long index, long sinceMillis) {}

    private static final Awaited NEVER = new Awaited(0, Long.MIN_VALUE / 2);

    private Awaited uncommitted = NEVER;
    private Awaited newestWord = NEVER;
    /** Older than the newest, so that a replica which is always a step behind still gets somewhere. */
    private Awaited pursuedWord = NEVER;

    private long currentAtMillis = NEVER.sinceMillis();

    /** The leader, which may be this replica, has committed this much. */
    public void leaderHas(long index, long nowMillis) {
        newestWord = new Awaited(index, nowMillis);
    }

    public void moved(long lastIndex, long appliedIndex, long nowMillis) {
        if (appliedIndex >= uncommitted.index() || lastIndex < uncommitted.index()) {
            uncommitted = new Awaited(lastIndex, nowMillis);
        }
        if (appliedIndex >= pursuedWord.index()) {
            currentAtMillis = (appliedIndex >= newestWord.index() ? newestWord : pursuedWord).sinceMillis();
            pursuedWord = newestWord;
        }
    }

    public boolean holdsSince(long millis) {
        return uncommitted.sinceMillis() >= millis && currentAtMillis >= millis;
    }
}
