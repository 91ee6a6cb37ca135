package tidewell.dispatch.overload;

/**
 * How long a tick is, for all the replicas of one node. Most of a small pool's cost comes with each tick: its summaries, a
 * survey, a revision and a sync. So a node with many ticks them less often, and a node that is short of processor does so
 * for every pool. Targets never wait for a tick. Any thread may use it. See journal/decisions/one-tick.md.
 */
public final class TickLength {
    public static final int USUAL_MILLIS = 100;
    /** Half of the silence after which a replica is out of reach. */
    public static final int LONGEST_MILLIS = 400;
    /** For a small pool on a crowded node, if it is idle or the node sheds all it can. */
    static final int SPARSE_MILLIS = 1_000;

    /** From here on, a pool's reports cost more than its ticks. */
    public static final int LARGE_POOL_UNITS = 2_000;

    /** Quicker ticks cost such a pool up to a fifth more, and it delivers no better. See journal/decisions/when-a-replica-works.md. */
    static final int LARGE_POOL_MILLIS = 200;

    private static final int TICKS_PER_SECOND = 500;

    private final CpuStrain strain = new CpuStrain();
    private final PoolTriage triage = new PoolTriage(strain);
    private final int ticksPerSecond;
    private int replicas;

    /** @param ticksPerSecond of all replicas together, beyond which small pools tick less often */
    public TickLength(int ticksPerSecond) {
        this.ticksPerSecond = ticksPerSecond;
    }

    public TickLength() {
        this(TICKS_PER_SECOND);
    }

    synchronized void join() {
        replicas++;
    }

    synchronized void leave() {
        replicas--;
    }

    public synchronized int replicas() {
        return replicas;
    }

    /**
     * Takes note of a replica's tick, and says how long its next is.
     *
     * @param units of its own log
     * @param urgent it has the shortest tick unless the node is strained, however many replicas that has
     */
    synchronized int ticked(long plannedMillis, long nowMillis, int units, boolean urgent) {
        strain.ticked(plannedMillis, nowMillis, replicas);
        if (strain.sheds(CpuStrain.Work.REPORTS, nowMillis) || !triage.servesAll()) {
            return LONGEST_MILLIS;
        }
        if (urgent) {
            return USUAL_MILLIS;
        }
        return units < LARGE_POOL_UNITS ? smallPoolsMillis() : LARGE_POOL_MILLIS;
    }

    /** Whether a pool of so many units ticks less often for the sake of the node's many others. */
    synchronized boolean isCrowdedFor(int units) {
        return units < LARGE_POOL_UNITS && smallPoolsMillis() > USUAL_MILLIS;
    }

    /** Whether such a pool should tick at {@link #SPARSE_MILLIS} even while it has a target. */
    boolean starves(long nowMillis) {
        return strain.sheds(CpuStrain.Work.REVISIONS, nowMillis) || !triage.servesAll();
    }

    public PoolTriage triage() {
        return triage;
    }

    public CpuStrain strain() {
        return strain;
    }

    /** Only doublings, so that ticks keep in step with targets. */
    private int smallPoolsMillis() {
        int millis = USUAL_MILLIS;
        while (millis < LONGEST_MILLIS && replicas * 1_000L > (long) ticksPerSecond * millis) {
            millis *= 2;
        }
        return millis;
    }
}
