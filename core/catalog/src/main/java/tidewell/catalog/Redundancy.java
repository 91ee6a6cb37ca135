package tidewell.catalog;

import tidewell.catalog.wire.PoolRow;
import tidewell.input.Replicas;

/** Keeps every pool at the least number of replicas that the cluster's size allows. Shards follow their pools. */
final class Redundancy {
    private Redundancy() {}

    /** The nodes that may be given replicas. */
    static int homes(Directory directory) {
        return (int) directory.nodeRows().stream().filter(Directory::stays).count();
    }

    static void raise(Draft draft, Tally tally) {
        Directory directory = draft.directory();
        int least = Replicas.leastOn(homes(directory));
        for (PoolRow pool : directory.poolRows()) {
            if (Directory.isPool(pool) && pool.getWantedReplicas() < least) {
                set(draft, pool, least, tally);
            }
        }
    }

    /** After a removal. A pool that was given more than it must have is left for a person to lower. */
    static void lower(Draft draft, Tally tally) {
        Directory directory = draft.directory();
        int homes = homes(directory);
        int leastBefore = Replicas.leastOn(homes(draft.base().directory()));
        for (PoolRow pool : directory.poolRows()) {
            if (Directory.isPool(pool) && homes < pool.getWantedReplicas() && pool.getWantedReplicas() <= leastBefore) {
                set(draft, pool, homes, tally);
                tally.warn("pool %s will stop whenever one of its nodes does. Add nodes to end that"
                        .formatted(pool.getSettings().getName()));
            }
        }
    }

    private static void set(Draft draft, PoolRow pool, int replicas, Tally tally) {
        String name = pool.getSettings().getName();
        draft.pool(name).setWantedReplicas(replicas);
        tally.changed(
                "resized", () -> "change %s: replicas %d -> %d".formatted(name, pool.getWantedReplicas(), replicas));
    }
}
