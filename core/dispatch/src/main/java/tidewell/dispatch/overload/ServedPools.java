package tidewell.dispatch.overload;

import java.util.Comparator;
import java.util.HashSet;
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
    /** They come after the others of their priority. */
    private final Set<String> last = new HashSet<>();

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
        if (!weights.containsKey(rank)) {
            // Whoever changes the order wants it followed.
            last.clear();
        }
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

    /** Those that are served stay so. A larger pool that took their place would cost them targets, and may well not fit. */
    void widen(double factor, double leastShare) {
        long newRoom = (long) Math.max((double) room * factor, leastShare * (double) weightOfAll()) + 1;
        room = newRoom >= weightOfAll() ? UNLIMITED : newRoom;
        var filling = new Filling(room - weight());
        weights.forEach((rank, weight) -> {
            if (!has(rank.name()) && filling.takes(rank, weight)) {
                withoutRoom.remove(rank.name());
            }
        });
    }

    private long weightOfAll() {
        return weights.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Within a priority, pools that get their targets keep their place. The failing and those set aside before come last. */
    void cut(long newRoom, Set<String> failing) {
        last.clear();
        last.addAll(failing);
        last.addAll(withoutRoom);
        fill(newRoom);
    }

    /** There is always room for the lightest of the highest priority. */
    private void fill(long newRoom) {
        long least = weights.entrySet().stream()
                .takeWhile(
                        pool -> pool.getKey().priority() == weights.firstKey().priority())
                .mapToLong(Map.Entry::getValue)
                .min()
                .orElse(UNLIMITED);
        room = Math.max(newRoom, least) >= weightOfAll() ? UNLIMITED : Math.max(newRoom, least);
        var filling = new Filling(room);
        weights.keySet().stream()
                .sorted(Comparator.comparing(PoolRank::priority, Comparator.reverseOrder())
                        .thenComparing(rank -> last.contains(rank.name())))
                .forEach(rank -> {
                    var _ = filling.takes(rank, weights.getOrDefault(rank, 0L))
                            ? withoutRoom.remove(rank.name())
                            : withoutRoom.add(rank.name());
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
