package tidewell.catalog.placement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.directory.ShardTree;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.ReplicaReport;
import tidewell.protocol.Shards;
import tidewell.protocol.log.LastingLoads;
import tidewell.protocol.log.Shard;

/** Splits a pool's logs as it grows, and takes the new shards through their {@link ShardHandover}. */
public final class ShardSplitter {
    /** A pool that is split while it runs is without one new shard's units at a time, and must be able to spare them. */
    private static final int LEAST_WHILE_RUNNING = 11;

    /** A shard that outgrows one log is split into this many. */
    private static final int CHILDREN_OF_A_SHARD = 3;

    private final Map<String, ShardHandover> handoverByPool = new HashMap<>();

    public void step(CatalogDraft draft, NodeCensus census) {
        var logs = draft.base().directory().poolRows();
        for (var pool : logs) {
            if (pool.getSettings().hasShard()) {
                continue;
            }
            BucketAssigner.step(draft, census, pool, logs.size());
            var tree = new ShardTree(pool);
            if (ShardHandover.isUnderWay(tree)) {
                handOver(draft, census, tree);
            } else {
                handoverByPool.remove(pool.getSettings().getName());
                splitIfDue(draft, census, tree);
            }
        }
    }

    private static void splitIfDue(CatalogDraft draft, NodeCensus census, ShardTree tree) {
        int children = childrenDue(tree);
        if (children == 1 || !census.allowsSplit(tree.pool(), draft.base().directory())) {
            return;
        }
        // The handover would wait for the same, and a pool that is being split can do less.
        if (draft.base()
                .directory()
                .logsOf(tree.pool())
                .anyMatch(log -> census.loads(log, 0)
                        .filter(loads -> loads.getUnevenSplitsList().contains(children))
                        .isPresent())) {
            return;
        }
        var directory = draft.directory();
        var rows = split(draft, tree.pool().getSettings().getName(), children);
        // The parents will soon have no units, so their nodes take their part of the children.
        var loads = new NodeLoads(draft.directory());
        rows.forEach(row -> FounderChooser.place(draft, row, directory, loads, census));
    }

    /** Into how many each of the pool's logs should be split now. */
    public static int childrenDue(ShardTree tree) {
        PoolRow pool = tree.pool();
        int present = tree.buckets();
        int most = Shards.MAX_AT_ONCE / present;
        if (pool.getWantedShards() > present) {
            return Math.min(most, Math.ceilDiv(pool.getWantedShards(), present));
        }
        if (present == 1) {
            int needed = Shards.countFor(pool.getUnits());
            return needed == 1 ? 1 : Math.max(needed, LEAST_WHILE_RUNNING);
        }
        return pool.getUnits() / present > Shards.MAX_UNITS_IN_ONE_LOG ? Math.min(most, CHILDREN_OF_A_SHARD) : 1;
    }

    /** Into how many the log with this number is to be split, if any of those has yet to be closed. Otherwise 1. */
    public static int heirsAwaited(ShardTree tree, int number) {
        List<Shard> heirs = tree.shards().stream()
                .filter(shard -> shard.getParent() == number)
                .toList();
        if (heirs.isEmpty()) {
            return ShardHandover.isUnderWay(tree) ? 1 : childrenDue(tree);
        }
        return heirs.stream().allMatch(Shards::isClosed) ? 1 : heirs.size();
    }

    /**
     * A handover neither begins nor ends while an heir would inherit more load than its share of a limit. By its end every agent
     * that died under the parent's commands has been missed. Nor does it end before the heir has logged what it inherits.
     *
     * @param parents what the shard's parent says, if it is known
     */
    public static boolean mayReach(Shard next, ShardTree tree, Optional<LastingLoads> parents) {
        boolean begins = tree.shards().get(next.getNumber()).getStage() == Shard.Stage.WAITING;
        return !(begins || next.getStage() == Shard.Stage.CLOSED)
                || parents.filter(loads -> begins || !loads.getAwaitsHeir())
                        .filter(loads -> !loads.getUnevenSplitsList().contains(heirsAwaited(tree, next.getParent())))
                        .isPresent();
    }

    private static Optional<LastingLoads> parentsLoads(
            Shard heir, ShardTree tree, Directory directory, NodeCensus census) {
        return directory
                .poolRow(Shards.group(tree.pool().getSettings().getName(), heir.getParent()))
                .flatMap(parent -> census.loads(parent, tree.pool().getSplitVersion()));
    }

    /** Gives each of the pool's logs that has no children this many, and returns their rows, still to be placed. */
    public static List<PoolRow.Builder> split(CatalogDraft draft, String name, int children) {
        var pool = redefine(draft, name);
        var tree = new ShardTree(pool.build()).split(children);
        pool.setSettings(tree.pool().getSettings());
        var rows = new ArrayList<PoolRow.Builder>();
        for (Shard shard : tree.leaves()) {
            rows.add(tree.describe(shard, draft.pool(tree.group(shard))).setLayoutVersion(draft.version()));
        }
        return rows;
    }

    private void handOver(CatalogDraft draft, NodeCensus census, ShardTree tree) {
        String pool = tree.pool().getSettings().getName();
        IntFunction<Optional<Long>> epochs = number -> draft.base()
                .directory()
                .poolRow(Shards.group(pool, number))
                .flatMap(census::coordinator)
                .filter(leader -> leader.getEnrolmentVersion() >= tree.pool().getSplitVersion())
                .filter(leader -> !leader.getLost())
                .map(ReplicaReport::getEpoch);
        closedUnaided(draft.base().directory(), census, tree)
                .or(() -> handoverByPool
                        .computeIfAbsent(pool, _ -> new ShardHandover())
                        .next(tree, epochs, census.nowMillis())
                        .filter(next -> mayReach(
                                next,
                                tree,
                                parentsLoads(next, tree, draft.base().directory(), census))))
                .ifPresent(shard -> {
                    redefine(draft, pool).getSettingsBuilder().setShards(shard.getNumber(), shard);
                    if (shard.getStage() == Shard.Stage.OWNING) {
                        draft.pool(tree.group(shard)).setLayoutVersion(draft.version());
                    }
                });
    }

    /** See {@code UnaidedHandovers}. The report that shows the parent to have this version also shows its epoch. */
    private static Optional<Shard> closedUnaided(Directory directory, NodeCensus census, ShardTree tree) {
        return ShardHandover.begun(tree)
                .flatMap(listed -> directory
                        .logsOf(tree.pool())
                        .flatMap(census::latest)
                        .filter(report -> !report.getLost() && !report.getDisputesDefinition())
                        .map(ReplicaReport::getSettledShard)
                        .filter(settled -> Shards.areSame(settled, listed))
                        .map(settled ->
                                settled.toBuilder().setStage(Shard.Stage.CLOSED).build())
                        .filter(closed -> !closed.equals(listed))
                        .findFirst());
    }

    private static PoolRow.Builder redefine(CatalogDraft draft, String name) {
        return draft.pool(name).setDefinitionVersion(draft.version()).setSplitVersion(draft.version());
    }
}
