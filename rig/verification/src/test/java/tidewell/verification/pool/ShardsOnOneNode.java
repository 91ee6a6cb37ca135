package tidewell.verification.pool;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import tidewell.catalog.directory.ShardTree;
import tidewell.catalog.wire.PoolRow;
import tidewell.dispatch.PoolReplica;
import tidewell.dispatch.host.Offer;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.planner.Planner;
import tidewell.protocol.Layout;
import tidewell.protocol.Pools;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;
import tidewell.testkit.NoLedger;
import tidewell.testkit.SteadyLog;
import tidewell.testkit.VirtualTime;

/** A pool of one unit, whose logs each have one replica that commits at once. A test plays the catalog. */
abstract class ShardsOnOneNode {
    private static final List<Layout.Holder> HOLDERS = List.of(new Layout.Holder(0, "virtual:0"));

    final VirtualTime time = new VirtualTime(0);
    final Map<Integer, PoolReplica> replicas = new TreeMap<>();
    final List<Unit> units = new ArrayList<>(
            List.of(PoolWorld.unit(0).toBuilder().setName("u0").setMaker("acme").build()));
    ShardTree tree = new ShardTree(PoolRow.newBuilder()
            .setSettings(Pools.defaults("p01", 5_000))
            .setSlots(1)
            .build());
    private long version;
    private long seq;
    long epoch;
    long leap;

    /** Told of each entry as it is proposed. */
    abstract void logged(int log, Entry entry);

    int owner() {
        return tree.ownerOf(units.size() - 1).map(Shard::getNumber).orElse(Shards.NONE);
    }

    long target() {
        replica(Shards.NONE).offer(new Offer(++seq, 3_000, 0), _ -> {});
        time.pass(5_000);
        return epoch;
    }

    void split() {
        int before = tree.shards().size();
        tree = tree.split(2);
        List<Shard> added = tree.shards().subList(before, tree.shards().size());
        for (Shard shard : added) {
            tree = tree.with(shard.toBuilder()
                    .setStage(Shard.Stage.OWNING)
                    .setAfterEpoch(epoch)
                    .build());
        }
        added.forEach(shard -> start(shard.getNumber()));
    }

    void start(int log) {
        var replica = new PoolReplica(
                new ReplicaEnvironment(0, ++version, time, time, (_, _) -> {}, _ -> {}),
                Planner::create,
                new NoLedger(() -> leap),
                log,
                (_, to, message) -> time.schedule(
                        () -> Optional.ofNullable(replicas.get(to))
                                .ifPresent(peer -> peer.receiveFromGroup(0, message)),
                        1));
        replicas.put(log, replica);
        replica.start(new SteadyLog(0, List.of(0), entry -> commit(log, replica, entry)));
        define();
    }

    PoolReplica replica(int log) {
        return Objects.requireNonNull(replicas.get(log));
    }

    void define() {
        version++;
        replicas.forEach((log, replica) -> {
            PoolSettings settings = log == Shards.NONE
                    ? tree.pool().getSettings()
                    : tree.settingsOf(tree.shards().get(log));
            replica.layout(tree.layoutOf(log, version, _ -> HOLDERS));
            replica.define(version, settings, tree.unitsOf(settings, units));
        });
        time.pass(5_000);
    }

    private void commit(int log, PoolReplica replica, ByteString bytes) {
        time.execute(() -> replica.appended(SteadyLog.TERM, bytes));
        time.schedule(() -> replica.apply(SteadyLog.TERM, bytes), 5);
        try {
            var entry = Entry.parseFrom(bytes);
            epoch = Math.max(epoch, entry.getAllocation().getEpoch());
            logged(log, entry);
        } catch (InvalidProtocolBufferException problem) {
            throw new AssertionError(problem);
        }
    }
}
