package tidewell.dispatch.overload;

import java.util.Comparator;
import tidewell.protocol.log.PoolSettings;

/** A pool's place in the order in which an overloaded node serves its pools. All nodes share that order. */
public record PoolRank(int priority, long soldWatts, String name) implements Comparable<PoolRank> {
    private static final Comparator<PoolRank> FIRST_SERVED_FIRST = Comparator.comparingInt(PoolRank::priority)
            .thenComparingLong(PoolRank::soldWatts)
            .reversed()
            .thenComparing(PoolRank::name);

    public static PoolRank of(PoolSettings pool) {
        return new PoolRank(pool.getPriority(), pool.getSoldW(), pool.getName());
    }

    @Override
    public int compareTo(PoolRank other) {
        return FIRST_SERVED_FIRST.compare(this, other);
    }
}
