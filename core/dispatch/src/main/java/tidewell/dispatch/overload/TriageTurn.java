package tidewell.dispatch.overload;

import java.util.function.Supplier;

/** One replica's part in its node's {@link PoolTriage}: what became of its targets, and whether its pool is set aside. */
public final class TriageTurn {
    /** Three of a starved coordinator's summaries. */
    private static final int WORD_HOLDS_MILLIS = 3_500;
    /** If this node has no room for the pool either, the next word is more likely late than never coming. */
    private static final int SHARED_WORD_HOLDS_MILLIS = 15_000;
    /** Units have reported by then, so that there is something to plan on. */
    private static final int LISTENING_MILLIS = 2_500;
    /** A replica that has just started reads its log back, in cold code. Setting pools aside would not shorten that. */
    private static final int LONGEST_START_MILLIS = 10_000;

    private static final long NEVER = Long.MIN_VALUE / 2;
    private static final long NO_SEQ = -1;

    private final Supplier<PoolTriage> triage;
    private String pool = "";
    private long wordMillis = NEVER;
    private long setAsideMillis = NEVER;
    private volatile boolean setAside;
    private boolean offersToLead;
    /** Only then do its targets count. A node would otherwise give up its sound pools for one that another cannot serve. */
    private boolean leads;

    private long takenSeq = NO_SEQ;
    private long awaitedSeq = NO_SEQ;
    private long awaitedMillis;
    /** Targets that came before this were lost to the start, and not to an overload. */
    private long startedMillis = Long.MAX_VALUE;

    public TriageTurn(Supplier<PoolTriage> triage) {
        this.triage = triage;
    }

    /** @param dispensable the pool follows nothing but its operator */
    public void tick(PoolRank rank, int units, boolean leads, boolean dispensable, long plannedMillis, long nowMillis) {
        pool = rank.name();
        this.leads = leads;
        startedMillis = Math.min(startedMillis, nowMillis + LONGEST_START_MILLIS);
        triage.get().rank(rank, ReplicaCost.of(units, leads));
        triage.get().mayBeSetAside(pool, dispensable);
        boolean noRoom = dispensable && !triage.get().hasRoomFor(pool);
        setAside = leads ? noRoom : nowMillis < wordMillis + (noRoom ? SHARED_WORD_HOLDS_MILLIS : WORD_HOLDS_MILLIS);
        setAsideMillis = setAside ? nowMillis : setAsideMillis;
        offersToLead = setAside
                && !leads
                && rank.priority() > 0
                && triage.get().wouldHaveRoomFor(rank, ReplicaCost.of(units, true));
        triage.get().ticked(pool, takesNoTarget(nowMillis), leads ? nowMillis - plannedMillis : 0, nowMillis);
    }

    public void stop() {
        triage.get().left(pool);
    }

    public void coordinatorSays(boolean isSetAside, long nowMillis) {
        wordMillis = isSetAside ? nowMillis : NEVER;
    }

    /** Its reports are not read. Units repeat their records until those are stored. Any thread may ask. */
    public boolean isSetAside() {
        return setAside;
    }

    /**
     * Its coordinator has set the pool aside in spite of its priority, and this node would serve it, at the cost of lower
     * ones if need be. Pools without one are not worth a takeover on a starved node.
     */
    public boolean offersToLead() {
        return offersToLead;
    }

    boolean wasSetAsideWithin(int millis, long nowMillis) {
        return setAside || nowMillis < setAsideMillis + millis;
    }

    public boolean takesNoTarget(long nowMillis) {
        return wasSetAsideWithin(LISTENING_MILLIS, nowMillis);
    }

    boolean othersAreSetAside() {
        return !triage.get().servesAll();
    }

    void offered(long seq, long nowMillis) {
        triage.get().coldCode().offered(nowMillis);
        if (takesNoTarget(nowMillis)) {
            awaitedSeq = NO_SEQ;
        } else if (seq > Math.max(takenSeq, awaitedSeq)) {
            if (leads && awaitedSeq > takenSeq && awaitedMillis >= startedMillis) {
                triage.get().lost(awaitedMillis);
                triage.get().fails(pool, true);
            }
            awaitedSeq = seq;
            awaitedMillis = nowMillis;
        }
    }

    public void taken(long seq, long ageMillis, long nowMillis) {
        boolean newest = seq > takenSeq && seq >= awaitedSeq;
        if (newest && awaitedSeq != NO_SEQ) {
            startedMillis = Math.min(startedMillis, nowMillis);
        }
        if (newest) {
            triage.get().fails(pool, leads && ageMillis > PoolTriage.USELESS_MILLIS);
        }
        if (leads && newest) {
            triage.get().taken(ageMillis, nowMillis);
        } else if (leads && seq > takenSeq) {
            triage.get().took(ageMillis, nowMillis);
        }
        takenSeq = seq;
    }
}
