package tidewell.dispatch.overload;

/** What a replica costs its node, counted in units that it only follows. See journal/decisions/triage.md. */
public final class ReplicaCost {
    /** Its ticks, summaries and syncs, which even an empty log has. */
    private static final int FIXED = 200;

    /** Only a leader estimates, plans and proves. */
    private static final int LEADING_TIMES = 5;

    private ReplicaCost() {}

    public static long of(int units, boolean leads) {
        return (long) (FIXED + units) * (leads ? LEADING_TIMES : 1);
    }
}
