package tidewell.dispatch;

import java.util.LinkedHashMap;
import java.util.Map;
import tidewell.dispatch.wire.GroupMessage;
import tidewell.dispatch.wire.LateRecords;
import tidewell.protocol.Shards;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;
import tidewell.protocol.unit.Receipt;
import tidewell.protocol.unit.Receipts;
import tidewell.protocol.unit.Report;

/**
 * Gets each delivery record into the log that sent its command, for one term. That is this log, unless the unit has
 * moved to a new shard with records unstored. A receipt covers all earlier records, so the new shard then stores none of
 * the unit's until its parent has the old ones. Whatever is lost on the way, the unit repeats.
 */
final class RecordRouter {
    private static final int MAX_LATE_REPORTS_A_TICK = 256;

    private final Parts parts;
    private final PoolState state;
    private final RecordQueue queue;
    private final Map<Integer, Report> lateBySlot = new LinkedHashMap<>();

    RecordRouter(Parts parts, RecordQueue queue) {
        this.parts = parts;
        this.state = parts.state();
        this.queue = queue;
    }

    void take(Report report) {
        PoolSettings settings = state.settings();
        Shard own = Shards.slotsOf(settings);
        int poolSlot = Shards.poolSlot(own, report.getSlot());
        if (poolSlot >= own.getInheritedSlots() || !hasRecordsOfParent(report)) {
            queue.take(report, state.heirs().lastEpochOf(report.getSlot()));
        } else if (own.getStage() == Shard.Stage.OWNING && lateBySlot.size() < MAX_LATE_REPORTS_A_TICK) {
            lateBySlot.put(
                    poolSlot,
                    Report.newBuilder()
                            .setSlot(poolSlot)
                            .addAllRecords(report.getRecordsList())
                            .build());
        }
    }

    private boolean hasRecordsOfParent(Report report) {
        long mark = queue.mark(report.getSlot());
        long afterEpoch = state.afterEpoch();
        return Stamp.epoch(mark) <= afterEpoch
                && report.getRecordsList().stream()
                        .anyMatch(record -> record.getEpoch() <= afterEpoch
                                && Stamp.of(record.getEpoch(), record.getRevision()) > mark);
    }

    void tick() {
        if (!lateBySlot.isEmpty()) {
            var message = GroupMessage.newBuilder()
                    .setLateRecords(LateRecords.newBuilder()
                            .setShard(parts.groups().shard())
                            .setParent(state.settings().getShard().getParent())
                            .setLeaderNode(parts.world().node())
                            .addAllReports(lateBySlot.values()));
            parts.groups().poolReplicas().forEach(replica -> parts.groups().send(replica.node(), Shards.NONE, message));
            lateBySlot.clear();
        }
    }

    /** On the coordinator, and then on the parent's leader if that is another. */
    void take(LateRecords late) {
        if (late.getParent() != parts.groups().shard()) {
            parts.planner()
                    .shards()
                    .leaderOf(late.getParent())
                    .ifPresent(node -> parts.groups()
                            .send(
                                    node,
                                    late.getParent(),
                                    GroupMessage.newBuilder().setLateRecords(late)));
            return;
        }
        Shard own = Shards.slotsOf(state.settings());
        var receipts = Receipts.newBuilder();
        for (Report report : late.getReportsList()) {
            int slot = Shards.localSlot(own, report.getSlot());
            if (state.roster().has(slot)) {
                take(report.toBuilder().setSlot(slot).build());
                long stored = state.storedThrough(slot);
                receipts.addReceiptsBuilder()
                        .setSlot(report.getSlot())
                        .setEpoch(Stamp.epoch(stored))
                        .setRevision(Stamp.revision(stored));
            }
        }
        parts.groups()
                .send(
                        late.getLeaderNode(),
                        late.getShard(),
                        GroupMessage.newBuilder().setReceipts(receipts));
    }

    /** The parent's answer. */
    void stored(Receipts receipts) {
        for (Receipt receipt : receipts.getReceiptsList()) {
            int slot = Shards.localSlot(Shards.slotsOf(state.settings()), receipt.getSlot());
            if (state.roster().has(slot)) {
                queue.inherit(slot, Stamp.of(receipt.getEpoch(), receipt.getRevision()));
            }
        }
    }
}
