package tidewell.catalog.placement;

import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.change.RequestTally;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.wire.PoolRow;
import tidewell.common.Replicas;

/** Keeps every pool at the least number of replicas that the cluster's size allows. Shards follow their pools. */
public final class Redundancy {
    private Redundancy() {}

    /** The nodes that may be given replicas. */
    public static int homes(Directory directory) {
        return (int) directory.nodeRows().stream().filter(Directory::stays).count();
    }

    public static void raise(CatalogDraft draft, RequestTally tally) {
        Directory directory = draft.directory();
        int least = Replicas.leastOn(homes(directory));
        for (PoolRow pool : directory.poolRows()) {
            if (Directory.isPool(pool) && pool.getWantedReplicas() < least) {
                set(draft, pool, least, tally);
            }
        }
    }

    /** After a removal. A pool that was given more than it must have is left for a person to lower. */
    public static void lower(CatalogDraft draft, RequestTally tally) {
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

    private static void set(CatalogDraft draft, PoolRow pool, int replicas, RequestTally tally) {
        String name = pool.getSettings().getName();
        draft.pool(name).setWantedReplicas(replicas);
        tally.changed(
                "resized", () -> "change %s: replicas %d -> %d".formatted(name, pool.getWantedReplicas(), replicas));
    }
}
