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

    /** Time for the parent to take the units to zero in step with their substitutes. Nothing but delivery rests on it. */
    private static final long DRAINING_MILLIS = 2_000;

    private record Step(String group, Shard.Stage stage) {}

    /** When each step under way was first seen to be in its log. */
    private final Map<Step, Long> committedAtMillis = new HashMap<>();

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
    static int childrenDue(ShardTree tree) {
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
        var pool = redefine(draft, name);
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

    /** Each step waits until the log that it concerns has committed the one before. */
    private void handOver(Draft draft, Census census, ShardTree tree, Shard shard) {
        var directory = draft.base().directory();
        String pool = tree.pool().getSettings().getName();
        String group = tree.group(shard);
        String awaited = shard.getStage() == Shard.Stage.WAITING ? group : Shards.group(pool, shard.getParent());
        Optional<ReplicaReport> current = leaderOf(awaited, directory, census)
                .filter(leader -> leader.getEnrolmentVersion() >= tree.pool().getSplitVersion());
        if (current.isEmpty()) {
            return;
        }
        var next = shard.toBuilder();
        long waitedMillis = census.nowMillis()
                - committedAtMillis.computeIfAbsent(new Step(group, shard.getStage()), _ -> census.nowMillis());
        switch (shard.getStage()) {
            case WAITING -> advance(draft, pool, next.setStage(Shard.Stage.DRAINING));
            case DRAINING -> {
                if (waitedMillis >= DRAINING_MILLIS) {
                    advance(draft, pool, next.setStage(Shard.Stage.RELEASED));
                }
            }
            case RELEASED -> {
                // A parent that has had no target since its own split still has its parent's epochs behind it.
                long afterEpoch = tree.shards().stream()
                        .mapToLong(Shard::getAfterEpoch)
                        .reduce(current.get().getEpoch(), Math::max);
                if (waitedMillis >= Transfers.QUIET_AFTER_MILLIS) {
                    advance(draft, pool, next.setStage(Shard.Stage.CLOSED).setAfterEpoch(afterEpoch));
                }
            }
            case CLOSED -> {
                advance(draft, pool, next.setStage(Shard.Stage.OWNING));
                draft.pool(group).setLayoutVersion(draft.version());
                committedAtMillis.keySet().removeIf(step -> step.group().equals(group));
            }
            case OWNING, UNRECOGNIZED -> {}
        }
    }

    private static Optional<ReplicaReport> leaderOf(String group, Directory directory, Census census) {
        return directory.poolRow(group).flatMap(census::coordinator);
    }

    private static void advance(Draft draft, String name, Shard.Builder shard) {
        redefine(draft, name).getSettingsBuilder().setShards(shard.getNumber(), shard);
    }

    private static PoolRow.Builder redefine(Draft draft, String name) {
        return draft.pool(name).setDefinitionVersion(draft.version()).setSplitVersion(draft.version());
    }
}
