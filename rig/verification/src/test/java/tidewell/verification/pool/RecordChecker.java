package tidewell.verification.pool;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import tidewell.protocol.Commanding;
import tidewell.protocol.Counted;
import tidewell.protocol.Shards;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Shard;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.verification.world.Check;
import tidewell.verification.world.Timeline;

/** Promise 4. */
final class RecordChecker {
    private record Delivery(int slot, long stamp, int watts, int inForceMillis) {}

    private record Sent(int slot, long stamp) {}

    private record Log(Shard slots, PoolRecord record) {}

    private final Timeline timeline;
    private final Consumer<String> count;
    private final Map<Integer, Log> logs = new TreeMap<>();
    private final Map<Sent, Integer> senders = new HashMap<>();
    private final Set<Delivery> made = new LinkedHashSet<>();
    private final Set<Delivery> interrupted = new HashSet<>();

    RecordChecker(Timeline timeline, PoolRecord record, Consumer<String> count) {
        this.timeline = timeline;
        this.count = count;
        logs.put(Shards.NONE, new Log(Shard.newBuilder().setModulus(1).build(), record));
    }

    void addShard(Shard shard, PoolRecord record) {
        logs.put(shard.getNumber(), new Log(shard, record));
    }

    /** A command must be in the record before it leaves, and a keep-alive in the log. */
    void sent(Commands commands) {
        int shard = ShardChecker.shardOf(commands);
        Log log = Objects.requireNonNull(logs.get(shard));
        Setpoints recorded = log.record()
                .revision(commands.getEpoch(), commands.getRevision())
                .filter(entry -> entry.getToken() == ShardChecker.termOf(commands))
                .map(entry -> entry.getAllocation().getSetpoints())
                .orElse(Setpoints.getDefaultInstance());
        for (Command command : commands.getCommandsList()) {
            boolean keepAlive = Commanding.isKeepAlive(command);
            Setpoints listed = keepAlive ? recorded.getKeepAlives() : recorded;
            int at = listed.getSlotsList().indexOf(Shards.localSlot(log.slots(), command.getSlot()));
            Integer other = senders.put(
                    new Sent(command.getSlot(), Stamp.of(commands.getEpoch(), commands.getRevision())), shard);
            timeline.require(
                    at >= 0
                            && (keepAlive || listed.getWatts(at) == command.getSetpointW())
                            && (other == null || other == shard),
                    Check.RECORDED,
                    "unit %d was sent epoch %d revision %d, which is not in the record once",
                    command.getSlot(),
                    commands.getEpoch(),
                    commands.getRevision());
        }
    }

    void made(int slot, DeliveryRecord delivery) {
        count.accept("delivery records");
        long stamp = Stamp.of(delivery.getEpoch(), delivery.getRevision());
        made.add(new Delivery(slot, stamp, delivery.getDeliveredW(), delivery.getInForceMs()));
    }

    /** The unit tripped, and had reported its open record as this. */
    void interrupted(int slot, DeliveryRecord open) {
        long stamp = Stamp.of(open.getEpoch(), open.getRevision());
        interrupted.add(new Delivery(slot, stamp, open.getDeliveredW(), open.getInForceMs()));
    }

    void finish() {
        var stored = new HashSet<Delivery>();
        var answered = new HashSet<Sent>();
        logs.forEach((shard, log) -> log.record().deliveries().forEach(batch -> {
            batch.getInheritedSlotsList().forEach(_ -> count.accept("records that were passed back"));
            for (int i = 0; i < batch.getSlotsCount(); i++) {
                int slot = Shards.poolSlot(log.slots(), batch.getSlots(i));
                var delivery = new Delivery(slot, batch.getStamps(i), batch.getDeliveredW(i), batch.getInForceMs(i));
                Set<Delivery> known = Counted.of(batch, i).isCutShort() ? interrupted : made;
                timeline.require(known.contains(delivery), Check.RECORDED, "%s is invented", delivery);
                stored.add(delivery);
                timeline.require(
                        answered.add(new Sent(slot, delivery.stamp())), Check.RECORDED, "%s is there twice", delivery);
                timeline.require(
                        shard.equals(senders.get(new Sent(slot, delivery.stamp()))),
                        Check.RECORDED,
                        "%s is not with its command",
                        delivery);
            }
        }));
        made.forEach(delivery -> timeline.require(stored.contains(delivery), Check.RECORDED, "%s is lost", delivery));
    }
}
