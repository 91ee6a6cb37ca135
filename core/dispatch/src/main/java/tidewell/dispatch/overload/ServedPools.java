package tidewell.dispatch.overload;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The pools that fit into a node's room, taken in the order of their {@link PoolRank}. One that does not fit is passed
 * over for smaller ones, since keeping it would serve none. Room counts in the pools' weights. One thread at a time changes it.
 */
final class ServedPools {
    private static final long UNLIMITED = Long.MAX_VALUE;

    private record Claim(PoolRank rank, long weight) {}

    private final NavigableMap<PoolRank, Long> weights = new TreeMap<>();
    private final Map<String, Claim> claims = new ConcurrentHashMap<>();
    private final Set<String> withoutRoom = ConcurrentHashMap.newKeySet();
    private volatile long room = UNLIMITED;

    /** Any thread may ask this, and the next two. */
    boolean knows(PoolRank rank, long weight) {
        return new Claim(rank, weight).equals(claims.get(rank.name()));
    }

    boolean has(String pool) {
        return !withoutRoom.contains(pool);
    }

    boolean areAll() {
        return room == UNLIMITED;
    }

    void put(PoolRank rank, long weight) {
        forget(claims.put(rank.name(), new Claim(rank, weight)));
        weights.put(rank, weight);
        refill();
    }

    void remove(String pool) {
        forget(claims.remove(pool));
        withoutRoom.remove(pool);
        refill();
    }

    private void forget(@Nullable Claim former) {
        if (former != null) {
            weights.remove(former.rank());
        }
    }

    private void refill() {
        if (!areAll()) {
            fill(room);
        }
    }

    /** Of those that are served. */
    long weight() {
        return weights.entrySet().stream()
                .filter(pool -> has(pool.getKey().name()))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    void widen(double factor) {
        fill((long) ((double) room * factor) + 1);
    }

    void takeAll() {
        fill(UNLIMITED);
    }

    /** There is always room for the lightest. */
    void fill(long newRoom) {
        var all = weights.values().stream().mapToLong(Long::longValue).summaryStatistics();
        long left = Math.max(newRoom, all.getMin());
        room = left >= all.getSum() ? UNLIMITED : left;
        for (var pool : weights.entrySet()) {
            boolean fits = pool.getValue() <= left;
            left -= fits ? pool.getValue() : 0;
            var _ = fits
                    ? withoutRoom.remove(pool.getKey().name())
                    : withoutRoom.add(pool.getKey().name());
        }
    }
}
