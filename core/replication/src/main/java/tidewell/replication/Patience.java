package tidewell.replication;

import java.util.HashMap;
import java.util.Map;

/**
 * How long a silence between leader and follower may last. If the leaders of two terms both fell silent and then spoke
 * again, the cause is the group's load, and a further election would only add to it. A dead leader never speaks again,
 * so deaths do not lengthen the patience.
 */
final class Patience {
    static final long USUAL_MILLIS = 800;

    /** A longer silence was a pause or a partition. */
    private static final long MOST_MILLIS = 3_000;

    private static final long MEMORY_MILLIS = 20_000;

    private record Silence(int term, long endMillis) {}

    private final Map<Integer, Long> heardMillisByTerm = new HashMap<>();
    private Silence last = new Silence(0, 0);
    private long longestMillis;
    private boolean recurring;

    /** The other end spoke in this term, which may be over. */
    void heard(int term, long nowMillis) {
        Long beforeMillis = heardMillisByTerm.put(term, nowMillis);
        if (beforeMillis == null) {
            heardMillisByTerm.values().removeIf(heard -> nowMillis - heard > MOST_MILLIS);
        } else if (nowMillis - beforeMillis >= USUAL_MILLIS && nowMillis - beforeMillis <= MOST_MILLIS) {
            boolean again = remembers(nowMillis);
            recurring = again && (recurring || term != last.term);
            longestMillis = Math.max(again ? longestMillis : 0, nowMillis - beforeMillis);
            last = new Silence(term, nowMillis);
        }
    }

    long millis(long nowMillis) {
        return recurring && remembers(nowMillis) ? Math.min(MOST_MILLIS, longestMillis * 3 / 2) : USUAL_MILLIS;
    }

    private boolean remembers(long nowMillis) {
        return nowMillis - last.endMillis < MEMORY_MILLIS;
    }
}
