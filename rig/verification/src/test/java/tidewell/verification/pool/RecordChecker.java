package tidewell.verification.pool;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Deliveries;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.verification.world.Check;
import tidewell.verification.world.Timeline;

/** Promise 4. */
final class RecordChecker {
    private record Delivery(int slot, long stamp, int watts, int inForceMillis) {}

    private final Timeline timeline;
    private final PoolRecord record;
    private final Consumer<String> count;
    private final Set<Delivery> made = new LinkedHashSet<>();

    RecordChecker(Timeline timeline, PoolRecord record, Consumer<String> count) {
        this.timeline = timeline;
        this.record = record;
        this.count = count;
    }

    /** A command must be in the record before it leaves. */
    void sent(Commands commands) {
        Setpoints recorded = record.revision(commands.getEpoch(), commands.getRevision())
                .filter(entry -> entry.getToken() == commands.getToken())
                .map(entry -> entry.getAllocation().getSetpoints())
                .orElse(Setpoints.getDefaultInstance());
        for (Command command : commands.getCommandsList()) {
            int at = recorded.getSlotsList().indexOf(command.getSlot());
            timeline.require(
                    at >= 0 && recorded.getWatts(at) == command.getSetpointW(),
                    Check.RECORDED,
                    "unit %d was sent epoch %d revision %d, which is not in the record",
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

    void finish() {
        var stored = new HashSet<Delivery>();
        for (Deliveries batch : record.deliveries()) {
            for (int i = 0; i < batch.getSlotsCount(); i++) {
                var delivery = new Delivery(
                        batch.getSlots(i), batch.getStamps(i), batch.getDeliveredW(i), batch.getInForceMs(i));
                timeline.require(made.contains(delivery), Check.RECORDED, "%s is invented", delivery);
                timeline.require(stored.add(delivery), Check.RECORDED, "%s is there twice", delivery);
            }
        }
        made.forEach(delivery -> timeline.require(stored.contains(delivery), Check.RECORDED, "%s is lost", delivery));
    }
}
