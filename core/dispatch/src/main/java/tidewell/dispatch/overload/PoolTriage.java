package tidewell.dispatch.overload;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Which pools a node serves, once it sheds all else and still loses targets. Shared among all, the processor would bring
 * each target most of its way and none to its units. So it has some {@link ServedPools}, and sets the rest aside. Any
 * thread may use it. See journal/decisions/triage.md.
 */
public final class PoolTriage {
    public static final String REFUSAL =
            "the nodes lack the processor for all their pools, and have set this one aside";

    /** It has a target of each pool. */
    private static final int ROUND_MILLIS = 2_000;
    /** A pause or a failover costs one round. */
    private static final int BAD_ROUNDS = 2;
    /** After a cut, targets wait at least this long behind the work from before it. */
    private static final int DRAINING_MILLIS = 2_000;
    /** A pool that is served again has its first target after this long. */
    private static final int RETURNING_MILLIS = 3_000;
    /** A target that is committed later moves no unit by the usual deadline. */
    static final int USELESS_MILLIS = 3_000;
    /** A starved node sheds revisions once it commits most targets later than this. A takeover holds up half at most. */
    private static final int LATE_MILLIS = 1_000;
    /** It then tries without after this long. */
    private static final int EXPECTED_LATE_MILLIS = 10_000;
    /** More pools are served while no target and no tick takes this long. */
    private static final int PROMPT_MILLIS = 1_400;
    /** And far more, if none takes this long for two rounds. One round may have no commit at all. */
    private static final int AT_EASE_MILLIS = 200;

    private static final int EASE_LASTS_MILLIS = 2 * ROUND_MILLIS;

    /** A pool that is set aside may wait so many times as long. It must still take orders, but each further cut adds refusals. */
    private static final int SET_ASIDE_PATIENCE = 10;

    private static final double MOST_GROWTH = 2;

    private final CpuStrain strain;
    private final ColdCode coldCode = new ColdCode();
    private final ServedPools served = new ServedPools();
    private final Set<String> setAside = ConcurrentHashMap.newKeySet();
    private final Set<String> dispensable = ConcurrentHashMap.newKeySet();
    /** Those that lost their last target. */
    private final Set<String> failing = ConcurrentHashMap.newKeySet();
    /** The replicas may not know of the last cut yet, since their ticks and summaries wait behind the work before it. */
    private volatile boolean settling;

    private long countsFromMillis = Long.MIN_VALUE;
    private long roundEndsMillis = Long.MIN_VALUE;
    private long slowUntilMillis = Long.MIN_VALUE;
    private long uneasyMillis = Long.MIN_VALUE;
    private int badRounds;
    private int taken;
    private int late;
    private int lost;
    private long slowestMillis;

    PoolTriage(CpuStrain strain) {
        this.strain = strain;
    }

    public ColdCode coldCode() {
        return coldCode;
    }

    /** Whether the pool's coordinator, on this node or another, has set it aside, or is about to. */
    public boolean refuses(String pool) {
        return setAside.contains(pool) || (settling && dispensable.contains(pool) && !hasRoomFor(pool));
    }

    void mayBeSetAside(String pool, boolean may) {
        var _ = may ? dispensable.add(pool) : dispensable.remove(pool);
    }

    void fails(String pool, boolean fails) {
        var _ = fails ? failing.add(pool) : failing.remove(pool);
    }

    /** For a pool that this node coordinates. */
    boolean hasRoomFor(String pool) {
        return served.has(pool);
    }

    synchronized boolean wouldHaveRoomFor(PoolRank rank, long weight) {
        return served.wouldHave(rank, weight);
    }

    /**
     * Before a pool's first tick, and whenever either may have changed.
     *
     * @param weight what the pool costs this node, in any measure that all pools share
     */
    void rank(PoolRank rank, long weight) {
        if (!served.knows(rank, weight)) {
            synchronized (this) {
                served.put(rank, weight);
            }
        }
    }

    public boolean hasSetAnyAside() {
        return !setAside.isEmpty();
    }

    boolean servesAll() {
        return served.areAll();
    }

    public synchronized void ticked(String pool, boolean isSetAside, long lateMillis, long nowMillis) {
        var _ = isSetAside ? setAside.add(pool) : setAside.remove(pool);
        took(isSetAside ? lateMillis / SET_ASIDE_PATIENCE : lateMillis, nowMillis);
        if (!served.areAll() && nowMillis > uneasyMillis + EASE_LASTS_MILLIS) {
            takeBack(nowMillis);
        } else if (nowMillis >= roundEndsMillis) {
            endRound(nowMillis);
        }
    }

    synchronized void left(String pool) {
        served.remove(pool);
        setAside.remove(pool);
        dispensable.remove(pool);
        failing.remove(pool);
    }

    /** A target of a pool that is served was committed, so long after it was due. */
    synchronized void taken(long ageMillis, long nowMillis) {
        if (nowMillis - ageMillis >= countsFromMillis) {
            lost += ageMillis > USELESS_MILLIS ? 1 : 0;
            taken += ageMillis > USELESS_MILLIS ? 0 : 1;
            late += ageMillis > LATE_MILLIS && ageMillis <= USELESS_MILLIS ? 1 : 0;
        }
        took(ageMillis, nowMillis);
    }

    /** Of a tick, or of a target, be it one that the next has overtaken. */
    synchronized void took(long millis, long nowMillis) {
        uneasyMillis = millis >= AT_EASE_MILLIS ? Math.max(uneasyMillis, nowMillis) : uneasyMillis;
        if (nowMillis - millis >= countsFromMillis) {
            slowestMillis = Math.max(slowestMillis, millis);
        }
    }

    /** One that came at this time was not committed before the next. */
    synchronized void lost(long cameMillis) {
        uneasyMillis = Math.max(uneasyMillis, cameMillis + ROUND_MILLIS);
        lost += cameMillis >= countsFromMillis ? 1 : 0;
    }

    private void endRound(long nowMillis) {
        boolean cut = !served.areAll();
        boolean starved = strain.isStarved(nowMillis);
        if (starved && 2 * (late + lost) > taken + lost) {
            strain.expectLateTargets(nowMillis + EXPECTED_LATE_MILLIS);
        }
        slowUntilMillis = slowestMillis > PROMPT_MILLIS / 2 ? nowMillis + 3L * ROUND_MILLIS : slowUntilMillis;
        // A node that is prompt has lost them for another cause.
        boolean bad = starved && 2 * lost > taken && nowMillis < slowUntilMillis;
        badRounds = bad && !coldCode.lasts(nowMillis) ? badRounds + 1 : 0;
        roundEndsMillis = nowMillis + ROUND_MILLIS;
        settling = false;
        if (badRounds >= BAD_ROUNDS) {
            cutTo(Math.max(served.weight() / 3, served.weight() * taken / (taken + lost)), nowMillis);
        } else if (cut && !starved) {
            takeBack(nowMillis);
        } else if (cut && badRounds == 0 && slowestMillis > ROUND_MILLIS) {
            // Those that are served are to be served in full.
            cutTo(served.weight() * 3 / 4, nowMillis);
        } else if (cut && badRounds + lost == 0 && slowestMillis < PROMPT_MILLIS) {
            served.widen(Math.min((double) PROMPT_MILLIS / Math.max(1, slowestMillis), MOST_GROWTH), 0);
            countFrom(nowMillis + RETURNING_MILLIS);
        }
        taken = late = lost = 0;
        slowestMillis = 0;
    }

    private void cutTo(long room, long nowMillis) {
        served.cut(room, failing);
        countFrom(nowMillis + Math.clamp(slowestMillis, DRAINING_MILLIS, 3L * DRAINING_MILLIS));
        settling = true;
    }

    /** A node is at ease after any deep cut. So it takes all back only once it has been so with half of them. */
    private void takeBack(long nowMillis) {
        served.widen(MOST_GROWTH, 1 / MOST_GROWTH);
        // The ease need only outlast the return of these, whose reports are read from now on.
        uneasyMillis = nowMillis + RETURNING_MILLIS + AT_EASE_MILLIS - EASE_LASTS_MILLIS;
        countFrom(nowMillis + RETURNING_MILLIS);
    }

    private void countFrom(long settledMillis) {
        badRounds = 0;
        countsFromMillis = settledMillis;
        // The first targets that count come within a round, and may take another.
        roundEndsMillis = settledMillis + 2L * ROUND_MILLIS;
    }
}
