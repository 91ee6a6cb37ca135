package tidewell.replication.liveness;

import java.util.HashMap;
import java.util.Map;

/**
 * How long a silence between leader and follower may last. It is short while messages have come on time, and twice that
 * once one was late. If the leaders of two terms both fell silent and then spoke again, the cause is the group's load,
 * and a further election would only add to it. A dead leader never speaks again, so deaths do not lengthen the patience.
 */
public final class SilenceLimit {
    /** Two heartbeats. */
    public static final long SHORT_MILLIS = 400;

    public static final long WARY_MILLIS = 800;

    /** A longer silence was a pause or a partition, and says nothing of the load. */
    static final long MOST_MILLIS = 3_000;

    /** A heartbeat that is a tick late. */
    private static final long LATE_GAP_MILLIS = 300;

    /** A process that has just started runs cold code, and so may its peers. */
    private static final long COLD_MILLIS = 8_000;

    private static final long MEMORY_MILLIS = 20_000;

    private record Silence(int term, long endMillis) {}

    private final Map<Integer, Long> heardMillisByTerm = new HashMap<>();
    private Silence last = new Silence(0, 0);
    private long longestMillis;
    private boolean recurring;
    private long waryUntilMillis;

    public SilenceLimit(long nowMillis) {
        waryUntilMillis = nowMillis + COLD_MILLIS;
    }

    /** The other end spoke in this term, which may be over. Since the last call it was never silent for over {@code mostMillis}. */
    public void heard(int term, long nowMillis, long mostMillis) {
        Long beforeMillis = heardMillisByTerm.get(term);
        heardMillisByTerm.merge(term, nowMillis, Math::max);
        if (beforeMillis == null) {
            heardMillisByTerm.values().removeIf(heard -> nowMillis - heard > MOST_MILLIS);
            return;
        }
        long gapMillis = Math.min(nowMillis - beforeMillis, mostMillis);
        if (gapMillis > LATE_GAP_MILLIS && gapMillis <= MOST_MILLIS) {
            waryUntilMillis = nowMillis + MEMORY_MILLIS;
        }
        if (gapMillis >= WARY_MILLIS && gapMillis <= MOST_MILLIS) {
            boolean again = remembers(nowMillis);
            recurring = again && (recurring || term != last.term);
            longestMillis = Math.max(again ? longestMillis : 0, gapMillis);
            last = new Silence(term, nowMillis);
        }
    }

    /** One of this replica's own timers has fired. */
    public void woke(long lateMillis, long nowMillis) {
        if (lateMillis > MOST_MILLIS) {
            heardMillisByTerm.clear();
            waryUntilMillis = nowMillis + WARY_MILLIS;
        } else if (lateMillis > NodeTime.LATE_MILLIS) {
            waryUntilMillis = Math.max(waryUntilMillis, nowMillis + WARY_MILLIS);
        }
    }

    public long millis(long nowMillis) {
        if (recurring && remembers(nowMillis)) {
            return Math.min(MOST_MILLIS, longestMillis * 3 / 2);
        }
        return nowMillis < waryUntilMillis ? WARY_MILLIS : SHORT_MILLIS;
    }

    private boolean remembers(long nowMillis) {
        return nowMillis - last.endMillis < MEMORY_MILLIS;
    }
}
