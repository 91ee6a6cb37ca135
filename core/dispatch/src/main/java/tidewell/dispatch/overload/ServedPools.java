package tidewell.dispatch.overload;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The pools that fit into a node's room, taken in the order of their {@link PoolRank}. One that does not fit is passed
 * over for smaller ones of its own priority, since keeping it would serve none. Room counts in the pools' weights. One thread at a time changes it.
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

    /** There is always room for the lightest of the highest priority. */
    void fill(long newRoom) {
        long least = weights.entrySet().stream()
                .takeWhile(
                        pool -> pool.getKey().priority() == weights.firstKey().priority())
                .mapToLong(Map.Entry::getValue)
                .min()
                .orElse(UNLIMITED);
        long all = weights.values().stream().mapToLong(Long::longValue).sum();
        room = Math.max(newRoom, least) >= all ? UNLIMITED : Math.max(newRoom, least);
        var filling = new Filling(room);
        weights.forEach((rank, weight) -> {
            var _ = filling.takes(rank, weight) ? withoutRoom.remove(rank.name()) : withoutRoom.add(rank.name());
        });
    }

    /** Whether the pool would be served if it weighed so much. */
    boolean wouldHave(PoolRank rank, long weight) {
        var filling = new Filling(room);
        weights.headMap(rank).forEach(filling::takes);
        return filling.takes(rank, weight);
    }

    /** Is offered pools in their order. */
    private static final class Filling {
        private long left;
        private int leastPriority = Integer.MIN_VALUE;

        Filling(long room) {
            left = room;
        }

        boolean takes(PoolRank rank, long weight) {
            if (weight > left || rank.priority() < leastPriority) {
                leastPriority = Math.max(leastPriority, rank.priority());
                return false;
            }
            left -= weight;
            return true;
        }
    }
}
