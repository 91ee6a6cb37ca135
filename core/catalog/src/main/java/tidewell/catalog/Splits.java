package tidewell.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.ReplicaReport;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Shard;

/**
 * Splits a pool's logs as it grows. One new shard at a time takes its units over, while the rest of the pool covers for
 * them: its parent retires them, their last commands run out, and only then are they the new shard's to steer.
 */
final class Splits {
    /** A pool that is split while it runs is without one new shard's units at a time, and must be able to spare them. */
    private static final int LEAST_WHILE_RUNNING = 11;

    /** A shard is split once it has this many units, into this many. */
    private static final int MAX_UNITS_IN_A_SHARD = 75_000;

    private static final int CHILDREN_OF_A_SHARD = 3;

    /** When the parent's log was first seen to hold the release, by the name of the shard that waits for it. */
    private final Map<String, Long> releasedAtMillis = new HashMap<>();

    void step(Draft draft, Census census) {
        for (var pool : draft.base().directory().poolRows()) {
            if (!pool.getSettings().hasShard()) {
                var tree = new ShardTree(pool);
                tree.shards().stream()
                        .filter(shard -> shard.getStage() != Shard.Stage.OWNING)
                        .findFirst()
                        .ifPresentOrElse(
                                shard -> handOver(draft, census, tree, shard), () -> splitIfDue(draft, census, tree));
            }
        }
    }

    private static void splitIfDue(Draft draft, Census census, ShardTree tree) {
        int children = childrenDue(tree);
        if (children == 1 || !census.allKnowShards(draft.base().directory())) {
            return;
        }
        var directory = draft.directory();
        var homes = directory.nodeRows().stream()
                .filter(Directory::stays)
                .map(NodeRow::getId)
                .collect(Collectors.toSet());
        var loads = new Loads(directory);
        for (var row : split(draft, tree.pool().getSettings().getName(), children)) {
            var nodes = loads.place(row, homes);
            row.addAllFounders(nodes).addAllReplicas(nodes);
        }
    }

    /** Into how many each of the pool's logs should be split now. */
    private static int childrenDue(ShardTree tree) {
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
        return pool.getUnits() / present > MAX_UNITS_IN_A_SHARD ? Math.min(most, CHILDREN_OF_A_SHARD) : 1;
    }

    /** Gives each of the pool's logs that has no children this many, and returns their rows, still to be placed. */
    static List<PoolRow.Builder> split(Draft draft, String name, int children) {
        var pool = draft.pool(name).setDefinitionVersion(draft.version());
        var before = new ShardTree(pool.build());
        List<Shard> parents = before.shards().isEmpty()
                ? List.of(
                        Shard.newBuilder().setNumber(Shards.NONE).setModulus(1).build())
                : before.leaves();
        for (int child = 0; child < children; child++) {
            for (Shard parent : parents) {
                pool.getSettingsBuilder()
                        .addShards(Shard.newBuilder()
                                .setNumber(pool.getSettings().getShardsCount())
                                .setModulus(parent.getModulus() * children)
                                .setResidue(parent.getResidue() + child * parent.getModulus())
                                .setParent(parent.getNumber())
                                .setInheritedSlots(pool.getSlots())
                                .setStage(pool.getSlots() == 0 ? Shard.Stage.OWNING : Shard.Stage.WAITING));
            }
        }
        var tree = new ShardTree(pool.build());
        var rows = new ArrayList<PoolRow.Builder>();
        for (Shard shard : tree.leaves()) {
            rows.add(tree.describe(shard, draft.pool(tree.group(shard))).setLayoutVersion(draft.version()));
        }
        return rows;
    }

    private void handOver(Draft draft, Census census, ShardTree tree, Shard shard) {
        var directory = draft.base().directory();
        String pool = tree.pool().getSettings().getName();
        String group = tree.group(shard);
        if (shard.getStage() == Shard.Stage.WAITING) {
            boolean ready = leaderOf(group, directory, census)
                    .filter(report -> report.getEnrolmentVersion() > 0)
                    .isPresent();
            if (ready) {
                // The release is a retirement, and the parent's log is watched for it as for any other.
                advance(draft, pool, shard.toBuilder().setStage(Shard.Stage.RELEASED))
                        .setRetirementVersion(draft.version());
            }
            return;
        }
        leaderOf(Shards.group(pool, shard.getParent()), directory, census)
                .filter(parent -> parent.getEnrolmentVersion() >= tree.pool().getRetirementVersion())
                .ifPresent(parent -> {
                    long sinceMillis = releasedAtMillis.computeIfAbsent(group, _ -> census.nowMillis());
                    if (census.nowMillis() - sinceMillis >= Transfers.QUIET_AFTER_MILLIS) {
                        var owning = shard.toBuilder().setStage(Shard.Stage.OWNING);
                        advance(draft, pool, owning.setAfterEpoch(parent.getEpoch()));
                        draft.pool(group).setLayoutVersion(draft.version());
                    }
                });
    }

    private static Optional<ReplicaReport> leaderOf(String group, Directory directory, Census census) {
        return directory.poolRow(group).flatMap(census::coordinator);
    }

    private static PoolRow.Builder advance(Draft draft, String name, Shard.Builder shard) {
        var pool = draft.pool(name).setDefinitionVersion(draft.version());
        pool.getSettingsBuilder().setShards(shard.getNumber(), shard);
        return pool;
    }
}
