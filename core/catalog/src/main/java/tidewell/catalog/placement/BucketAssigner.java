package tidewell.catalog.placement;

import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.PoolRow;

/**
 * Gives each small pool of many one bucket, held by its first coordinator among others. A cloud then sends it a third of
 * the batches, and no report or command waits for another replica. See journal/decisions/one-bucket.md.
 */
final class BucketAssigner {
    /** With fewer, whole pools would not spread the links evenly over the nodes. */
    static final int MANY_LOGS = 50;

    // A pool is gathered below these, and spread again at twice as many.
    static final int FEW_UNITS = 1_000;
    static final int FEW_DIRECT_UNITS = 25;

    private BucketAssigner() {}

    /** Units relink meanwhile. Any two majorities share a holder, which serves them if all replicas are ready. */
    static void step(CatalogDraft draft, NodeCensus census, PoolRow pool, int logs) {
        Directory directory = draft.base().directory();
        boolean wanted =
                pool.getOneBucket() ? isSmall(pool, 2) : isSmall(pool, 1) && pool.getUnits() > 0 && logs > MANY_LOGS;
        if (wanted != pool.getOneBucket()
                && !pool.hasMove()
                && pool.getReplicasList().stream().allMatch(new GroupHealth(directory, census, pool)::ready)) {
            Mover.row(draft, pool).setOneBucket(wanted).setLayoutVersion(draft.version());
        }
    }

    private static boolean isSmall(PoolRow pool, int times) {
        return pool.getSettings().getShardsCount() == 0
                && pool.getUnits() < times * FEW_UNITS
                && pool.getDirectUnits() < times * FEW_DIRECT_UNITS;
    }
}
