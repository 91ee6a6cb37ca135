package tidewell.dispatch;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tidewell.dispatch.wire.GroupMessage;
import tidewell.dispatch.wire.LateRecords;
import tidewell.dispatch.wire.Reenrolment;
import tidewell.protocol.Shards;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Shard;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Receipt;
import tidewell.protocol.unit.Receipts;
import tidewell.protocol.unit.Report;

/**
 * Gets each delivery record into the log that sent its command, under that command's slot, for one term. That is
 * elsewhere if the unit has moved to a new shard or a new slot with records unstored. A receipt covers all earlier
 * records, so none of the unit's are then stored here until the old ones are. Whatever is lost on the way, the unit
 * repeats.
 */
final class RecordRouter {
    private static final int MAX_LATE_REPORTS_A_TICK = 256;

    /** In place of a log's number: whichever owns the slot, which only the coordinator knows. */
    private static final int OWNER = -2;

    /** The unit in this slot has records of a former one, up to this stamp. */
    private record Debt(int slot, long throughStamp) {}

    private final Parts parts;
    private final PoolState state;
    private final RecordQueue queue;
    /** By log, and then by the pool's slot. */
    private final Map<Integer, Map<Integer, Report>> late = new TreeMap<>();

    private final Map<Integer, Debt> debtByFormerSlot = new HashMap<>();

    RecordRouter(Parts parts, RecordQueue queue) {
        this.parts = parts;
        this.state = parts.state();
        this.queue = queue;
    }

    void take(Report report) {
        Shard own = Shards.slotsOf(state.settings());
        int poolSlot = Shards.poolSlot(own, report.getSlot());
        if (poolSlot >= own.getInheritedSlots() || !hasRecordsOfParent(report)) {
            takeHere(report);
        } else if (own.getStage() == Shard.Stage.OWNING) {
            passOn(own.getParent(), poolSlot, report.getRecordsList());
        }
    }

    private boolean hasRecordsOfParent(Report report) {
        long mark = queue.mark(report.getSlot());
        long afterEpoch = state.afterEpoch();
        return Stamp.epoch(mark) <= afterEpoch
                && report.getRecordsList().stream()
                        .anyMatch(record -> record.getEpoch() <= afterEpoch && stampOf(record) > mark);
    }

    private void takeHere(Report report) {
        int slot = report.getSlot();
        long lastEpoch = state.heirs().lastEpochOf(slot);
        Reenrolment reenrolment = state.reenrolments().of(slot).orElse(null);
        if (reenrolment == null) {
            queue.take(report, lastEpoch);
            return;
        }
        // Which slot had a command from before a restore is not known, so its record stays where it was handed in.
        long restoredEpoch = parts.ledger().epochBase();
        queue.take(report, Math.min(lastEpoch, restoredEpoch));
        List<DeliveryRecord> former = report.getRecordsList().stream()
                .filter(record -> stampOf(record) > queue.mark(slot))
                .takeWhile(record ->
                        reenrolment.getFirstStamp() == Stamp.NONE || stampOf(record) < reenrolment.getFirstStamp())
                .toList();
        if (former.isEmpty()) {
            queue.take(report, lastEpoch);
        } else if (former.getFirst().getEpoch() > restoredEpoch) {
            passBack(slot, reenrolment.getFormerPoolSlot(), former);
        }
    }

    private void passBack(int slot, int formerPoolSlot, List<DeliveryRecord> records) {
        debtByFormerSlot.put(formerPoolSlot, new Debt(slot, stampOf(records.getLast())));
        Shard own = Shards.slotsOf(state.settings());
        if (Shards.owns(own, formerPoolSlot)) {
            int formerSlot = Shards.localSlot(own, formerPoolSlot);
            take(Report.newBuilder().setSlot(formerSlot).addAllRecords(records).build());
            storedUnderFormerSlot(formerPoolSlot, state.storedThrough(formerSlot));
        } else {
            passOn(OWNER, formerPoolSlot, records);
        }
    }

    private void storedUnderFormerSlot(int formerPoolSlot, long stamp) {
        Debt debt = debtByFormerSlot.get(formerPoolSlot);
        if (debt != null) {
            queue.inherit(debt.slot(), Math.min(stamp, debt.throughStamp()));
        }
    }

    private void passOn(int log, int poolSlot, List<DeliveryRecord> records) {
        Map<Integer, Report> reports = late.computeIfAbsent(log, _ -> new LinkedHashMap<>());
        if (reports.size() < MAX_LATE_REPORTS_A_TICK) {
            reports.put(
                    poolSlot,
                    Report.newBuilder().setSlot(poolSlot).addAllRecords(records).build());
        }
    }

    void tick() {
        late.forEach((log, reports) -> {
            var message = GroupMessage.newBuilder()
                    .setLateRecords(LateRecords.newBuilder()
                            .setShard(parts.groups().shard())
                            .setParent(log)
                            .setLeaderNode(parts.world().node())
                            .addAllReports(reports.values()));
            parts.groups().poolReplicas().forEach(replica -> parts.groups().send(replica.node(), Shards.NONE, message));
        });
        late.clear();
    }

    /** On the coordinator, and then on the leader of the log that is to store them if that is another. */
    void take(LateRecords records) {
        if (records.getParent() == OWNER) {
            records.getReportsList().stream()
                    .collect(Collectors.groupingBy(report -> ownerOf(report.getSlot())))
                    .forEach((log, reports) -> take(records.toBuilder()
                            .setParent(log)
                            .clearReports()
                            .addAllReports(reports)
                            .build()));
        } else if (records.getParent() == parts.groups().shard()) {
            store(records);
        } else {
            parts.planner()
                    .shards()
                    .leaderOf(records.getParent())
                    .ifPresent(node -> parts.groups()
                            .send(
                                    node,
                                    records.getParent(),
                                    GroupMessage.newBuilder().setLateRecords(records)));
        }
    }

    /** A shard is listed after the one that it was split from. */
    private int ownerOf(int poolSlot) {
        return state.settings().getShardsList().reversed().stream()
                .filter(shard -> shard.getStage() == Shard.Stage.OWNING && Shards.owns(shard, poolSlot))
                .map(Shard::getNumber)
                .findFirst()
                .orElse(Shards.NONE);
    }

    private void store(LateRecords records) {
        Shard own = Shards.slotsOf(state.settings());
        var receipts = Receipts.newBuilder();
        for (Report report : records.getReportsList()) {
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
                        records.getLeaderNode(),
                        records.getShard(),
                        GroupMessage.newBuilder().setReceipts(receipts));
    }

    /** The other log's answer. */
    void stored(Receipts receipts) {
        Shard own = Shards.slotsOf(state.settings());
        for (Receipt receipt : receipts.getReceiptsList()) {
            int slot = Shards.localSlot(own, receipt.getSlot());
            long stamp = Stamp.of(receipt.getEpoch(), receipt.getRevision());
            if (!Shards.owns(own, receipt.getSlot())) {
                storedUnderFormerSlot(receipt.getSlot(), stamp);
            } else if (state.roster().has(slot)) {
                queue.inherit(slot, stamp);
            }
        }
    }

    private static long stampOf(DeliveryRecord record) {
        return Stamp.of(record.getEpoch(), record.getRevision());
    }
}
