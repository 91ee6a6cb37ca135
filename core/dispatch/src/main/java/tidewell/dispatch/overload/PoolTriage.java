package tidewell.dispatch.overload;

import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Which pools a node serves, once it sheds all else and still loses targets. Shared among all, the processor would bring
 * each target most of its way and none to its units. So it serves the first pools by {@link PoolRank}, and sets the rest aside. Any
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
    private static final int USELESS_MILLIS = 3_000;
    /** More pools are served while no target and no tick takes this long. */
    private static final int PROMPT_MILLIS = 1_400;
    /** And all of them, if none takes this long. */
    private static final int AT_EASE_MILLIS = 200;

    /** A pool that is set aside may wait so many times as long. It must still take orders, but each further cut adds refusals. */
    private static final int SET_ASIDE_PATIENCE = 10;

    private static final double MOST_GROWTH = 2;

    private final CpuStrain strain;
    private final NavigableSet<PoolRank> pools = new TreeSet<>();
    private final Map<String, PoolRank> ranks = new ConcurrentHashMap<>();
    private final Set<String> setAside = ConcurrentHashMap.newKeySet();
    private final Set<String> dispensable = ConcurrentHashMap.newKeySet();
    /** The replicas may not know of the last cut yet, since their ticks and summaries wait behind the work before it. */
    private volatile boolean settling;
    /** Null while all are served. */
    private volatile @Nullable PoolRank lastServed;

    private long countsFromMillis = Long.MIN_VALUE;
    private long roundEndsMillis = Long.MIN_VALUE;
    private long slowUntilMillis = Long.MIN_VALUE;
    private long uneasyMillis = Long.MIN_VALUE;
    private int badRounds;
    private int taken;
    private int lost;
    private long slowestMillis;

    PoolTriage(CpuStrain strain) {
        this.strain = strain;
    }

    /** Whether the pool's coordinator, on this node or another, has set it aside, or is about to. */
    public boolean refuses(String pool) {
        return setAside.contains(pool) || (settling && dispensable.contains(pool) && !hasRoomFor(pool));
    }

    void mayBeSetAside(String pool, boolean may) {
        var _ = may ? dispensable.add(pool) : dispensable.remove(pool);
    }

    /** For a pool that this node coordinates. */
    boolean hasRoomFor(String pool) {
        PoolRank last = lastServed;
        return last == null || ranks.getOrDefault(pool, last).compareTo(last) <= 0;
    }

    /** Before a pool's first tick, and whenever its settings may have changed. */
    void rank(PoolRank rank) {
        if (!rank.equals(ranks.get(rank.name()))) {
            synchronized (this) {
                unrank(rank.name());
                ranks.put(rank.name(), rank);
                pools.add(rank);
            }
        }
    }

    private void unrank(String pool) {
        PoolRank former = ranks.remove(pool);
        if (former != null) {
            pools.remove(former);
        }
    }

    boolean hasSetAnyAside() {
        return !setAside.isEmpty();
    }

    boolean servesAll() {
        return lastServed == null;
    }

    public synchronized void ticked(String pool, boolean isSetAside, long lateMillis, long nowMillis) {
        var _ = isSetAside ? setAside.add(pool) : setAside.remove(pool);
        took(isSetAside ? lateMillis / SET_ASIDE_PATIENCE : lateMillis, nowMillis);
        if (lastServed != null && nowMillis > uneasyMillis + 2L * ROUND_MILLIS) {
            serve(pools.size(), nowMillis);
        } else if (nowMillis >= roundEndsMillis) {
            endRound(nowMillis);
        }
    }

    synchronized void left(String pool) {
        unrank(pool);
        setAside.remove(pool);
        dispensable.remove(pool);
    }

    /** A target of a pool that is served was committed, so long after it was due. */
    synchronized void taken(long ageMillis, long nowMillis) {
        if (nowMillis - ageMillis >= countsFromMillis) {
            lost += ageMillis > USELESS_MILLIS ? 1 : 0;
            taken += ageMillis > USELESS_MILLIS ? 0 : 1;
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
        PoolRank last = lastServed;
        int served = last == null ? pools.size() : pools.headSet(last, true).size();
        boolean starved = strain.sheds(CpuStrain.Work.REVISIONS, nowMillis);
        slowUntilMillis = slowestMillis > PROMPT_MILLIS / 2 ? nowMillis + 3L * ROUND_MILLIS : slowUntilMillis;
        // A node that is prompt has lost them for another cause.
        badRounds = starved && 2 * lost > taken && nowMillis < slowUntilMillis ? badRounds + 1 : 0;
        roundEndsMillis = nowMillis + ROUND_MILLIS;
        settling = false;
        if (badRounds >= BAD_ROUNDS) {
            cutTo(Math.max(served / 3, served * taken / (taken + lost)), nowMillis);
        } else if (last != null && !starved) {
            serve(pools.size(), nowMillis);
        } else if (last != null && badRounds == 0 && slowestMillis > ROUND_MILLIS) {
            // Those that are served are to be served in full.
            cutTo(served * 3 / 4, nowMillis);
        } else if (last != null && badRounds + lost == 0 && slowestMillis < PROMPT_MILLIS) {
            double growth = Math.min((double) PROMPT_MILLIS / Math.max(1, slowestMillis), MOST_GROWTH);
            serve((int) (served * growth) + 1, nowMillis + RETURNING_MILLIS);
        }
        taken = lost = 0;
        slowestMillis = 0;
    }

    private void cutTo(int count, long nowMillis) {
        serve(count, nowMillis + Math.clamp(slowestMillis, DRAINING_MILLIS, 3L * DRAINING_MILLIS));
        settling = true;
    }

    private void serve(int count, long settledMillis) {
        int least = Math.max(1, count);
        lastServed = least >= pools.size()
                ? null
                : pools.stream().skip(least - 1).findFirst().orElseThrow();
        badRounds = 0;
        countsFromMillis = settledMillis;
        // The first targets that count come within a round, and may take another.
        roundEndsMillis = settledMillis + 2L * ROUND_MILLIS;
    }
}
