package tidewell.verification.pool;

import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tidewell.catalog.directory.ShardTree;
import tidewell.catalog.placement.ShardHandover;
import tidewell.catalog.wire.PoolRow;
import tidewell.dispatch.status.PoolStatus;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;
import tidewell.verification.world.Timeline;

/** The catalog's own tree of shards and its steps of a handover, without its log. */
final class Handovers {
    static final int UNITS = 8;

    enum Story {
        THREE_SHARDS_FROM_THE_START,
        THE_POOLS_LOG_IS_SPLIT,
        A_SHARD_IS_SPLIT
    }

    private final Timeline timeline;
    private final ShardHandover handover = new ShardHandover();
    private ShardTree tree;
    private long version = 1;

    Handovers(Timeline timeline, Story story) {
        this.timeline = timeline;
        int fenceMillis = timeline.anyOf(List.of(500, 1_500, 1_500, 3_000));
        timeline.tell(story + ", with a fence of " + fenceMillis + " ms");
        var empty = new ShardTree(PoolRow.newBuilder()
                .setSettings(PoolWorld.POOL.toBuilder().setFenceMs(fenceMillis))
                .build());
        tree = switch (story) {
            case THREE_SHARDS_FROM_THE_START -> enrolled(empty.split(3));
            case THE_POOLS_LOG_IS_SPLIT -> enrolled(empty).split(2);
            case A_SHARD_IS_SPLIT ->
                withoutChildrenOfTheFirst(enrolled(empty.split(2)).split(2));
        };
    }

    private static ShardTree enrolled(ShardTree tree) {
        return new ShardTree(tree.pool().toBuilder().setSlots(UNITS).build());
    }

    /** Two handovers fit into the time of the faults, and four would not. */
    private static ShardTree withoutChildrenOfTheFirst(ShardTree tree) {
        var pool = tree.pool().toBuilder();
        PoolSettings.Builder settings = pool.getSettingsBuilder().clearShards();
        tree.shards().stream()
                .filter(shard -> shard.getParent() != 0)
                .forEach(shard -> settings.addShards(shard.toBuilder().setNumber(settings.getShardsCount())));
        return new ShardTree(pool.build());
    }

    List<Shard> shards() {
        return tree.shards();
    }

    long version() {
        return version;
    }

    int buckets() {
        return tree.buckets();
    }

    boolean finished() {
        return !ShardHandover.isUnderWay(tree);
    }

    int ownerOf(int slot) {
        return tree.ownerOf(slot).map(Shard::getNumber).orElse(Shards.NONE);
    }

    int firstOwnerOf(int slot) {
        return tree.ownerOf(slot)
                .map(owner -> owner.getInheritedSlots() > 0 ? owner.getParent() : owner.getNumber())
                .orElse(Shards.NONE);
    }

    /**
     * Gives the shard that has moved on.
     *
     * @param leaders the status of a log's leader
     */
    Optional<Shard> step(IntFunction<Optional<PoolStatus>> leaders) {
        IntFunction<Optional<Long>> epochs = log -> leaders.apply(log)
                .filter(leader -> leader.enrolmentVersion() >= version)
                .map(PoolStatus::epoch);
        Optional<Shard> next = handover.next(tree, epochs, timeline.nowMillis());
        next.ifPresent(shard -> {
            timeline.tell("shard " + shard.getNumber() + " is " + shard.getStage());
            tree = tree.with(shard);
            version++;
        });
        return next;
    }

    PoolSettings settingsOf(int number) {
        return number == Shards.NONE ? tree.pool().getSettings() : tree.settingsOf(shards().get(number));
    }

    List<Unit> unitsOf(int number) {
        return tree.unitsOf(
                settingsOf(number),
                IntStream.range(0, UNITS).mapToObj(PoolWorld::unit).toList());
    }
}
