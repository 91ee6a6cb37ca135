package tidewell.dispatch.records;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.peers.SiblingGroups;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.state.FormerMakers;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.wire.GroupMessage;
import tidewell.dispatch.wire.LateRecords;
import tidewell.dispatch.wire.Reenrolment;
import tidewell.protocol.Ledger;
import tidewell.protocol.MeterError;
import tidewell.protocol.RecordRow;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Shards;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Deliveries;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

/**
 * Gets each delivery record into the log that sent its command, under that command's slot, for one term. That is
 * elsewhere if the unit has moved to a new shard or a new slot with records unstored. A receipt covers all earlier
 * records, so none of the unit's are then stored here until the old ones are. Whatever is lost on the way, the unit
 * repeats. A lost log cannot tell whose a record is, and so takes and routes none until it is restored.
 */
public final class RecordRouter {
    private static final int MAX_LATE_REPORTS_A_TICK = 256;

    /** In place of a log's number: whichever owns the slot, which only the coordinator knows. */
    private static final int OWNER = -2;

    /** The unit in this slot has records of a former one, up to this stamp. */
    private record Debt(int slot, long throughStamp) {}

    /** How the records were handed in. See {@link LateRecords}. */
    private record Origin(boolean hasLaterSlot, boolean retiredSlot, int meterErrorPermille) {}

    private record Route(int log, String maker, Origin origin) {}

    private final ReplicaEnvironment environment;
    private final ReplicatedLog log;
    private final PoolState state;
    private final PoolPlanner planner;
    private final Ledger ledger;
    private final SiblingGroups groups;
    private final RecordQueue queue;
    private final long term;
    /** By route, and then by the pool's slot. */
    private final Map<Route, Map<Integer, Report>> late = new LinkedHashMap<>();

    private final Map<FormerMakers.Name, Debt> debtByFormerSlot = new HashMap<>();

    public RecordRouter(
            ReplicaEnvironment environment,
            ReplicatedLog log,
            PoolState state,
            PoolPlanner planner,
            Ledger ledger,
            SiblingGroups groups,
            RecordQueue queue) {
        this.environment = environment;
        this.log = log;
        this.state = state;
        this.planner = planner;
        this.ledger = ledger;
        this.groups = groups;
        this.queue = queue;
        term = log.term();
    }

    /** @param maker a former one, whose mark by name these records move, or {@link FormerMakers#BY_STAMP} */
    public void take(ReportRow report, String maker) {
        // A unit repeats each record until its receipt. A log with no revision yet must still learn that it was offered
        // some.
        if (state.lastStamp() != Stamp.NONE && !queue.hasNew(report)) {
            return;
        }
        Unit unit = state.roster().unit(report.getSlot());
        RecordDoubt.putInRecords(unit, report);
        int permille = (int) Math.round(MeterError.share(unit, report) * 1_000);
        take(
                report,
                maker,
                new Origin(false, state.retirements().has(report.getSlot()), permille),
                RecordQueue.Source.UNIT);
    }

    private void take(ReportRow report, String maker, Origin origin, RecordQueue.Source source) {
        if (ledger.isLost()) {
            return;
        }
        Shard own = Shards.slotsOf(state.settings());
        int poolSlot = Shards.poolSlot(own, report.getSlot());
        if (poolSlot >= own.getInheritedSlots() || !hasRecordsOfParent(report)) {
            takeHere(report, maker, origin, source);
        } else if (own.getStage() == Shard.Stage.OWNING) {
            passOn(new Route(own.getParent(), maker, origin), poolSlot, report.toRecords());
        }
    }

    private boolean hasRecordsOfParent(ReportRow report) {
        long afterEpoch = state.afterEpoch();
        for (int i = 0; i < report.getRecordsCount(); i++) {
            RecordRow record = report.getRecords(i);
            if (record.getEpoch() <= afterEpoch && queue.isNew(report.getSlot(), record)) {
                return true;
            }
        }
        return false;
    }

    private void takeHere(ReportRow report, String maker, Origin origin, RecordQueue.Source source) {
        int slot = report.getSlot();
        long restoredEpoch = ledger.epochBase();
        // The log knows which maker had each of its own commands, and it was not one that has to be named.
        long lastEpoch = Math.min(
                state.heirs().lastEpochOf(slot), maker.equals(FormerMakers.BY_STAMP) ? Long.MAX_VALUE : restoredEpoch);
        Reenrolment reenrolment = state.reenrolments().of(slot).orElse(null);
        if (reenrolment == null) {
            queue.take(report, lastEpoch, maker, source, environment.nowMillis());
            return;
        }
        List<DeliveryRecord> unstored = IntStream.range(0, report.getRecordsCount())
                .filter(i -> queue.isNew(slot, report.getRecords(i)))
                .mapToObj(i -> report.getRecords(i).toRecord())
                .toList();
        if (unstored.isEmpty()) {
            return;
        }
        ownFrom(reenrolment, stampOf(unstored.getFirst())).ifPresent(ownStamp -> {
            List<DeliveryRecord> former = unstored.stream()
                    .takeWhile(record -> stampOf(record) < ownStamp)
                    .toList();
            if (former.isEmpty()) {
                queue.take(report, lastEpoch, maker, source, environment.nowMillis());
            } else {
                passBack(
                        slot,
                        new FormerMakers.Name(reenrolment.getFormerPoolSlot(), maker),
                        new Origin(
                                origin.hasLaterSlot()
                                        || maker.equals(
                                                state.roster().unit(slot).getMaker()),
                                origin.retiredSlot(),
                                origin.meterErrorPermille()),
                        former);
            }
        });
    }

    /** The stamp from which records that begin at {@code oldestStamp} are the new slot's. Empty if not known yet. */
    private OptionalLong ownFrom(Reenrolment reenrolment, long oldestStamp) {
        long first = reenrolment.getFirstStamp() == Stamp.NONE ? Long.MAX_VALUE : reenrolment.getFirstStamp();
        if (oldestStamp >= first || Stamp.epoch(oldestStamp) > ledger.epochBase()) {
            return OptionalLong.of(first);
        }
        OptionalLong restored = ledger.restoredCommand(reenrolment.getSlot(), oldestStamp);
        return restored.isEmpty() ? restored : OptionalLong.of(Math.min(first, restored.getAsLong()));
    }

    private void passBack(int slot, FormerMakers.Name former, Origin origin, List<DeliveryRecord> records) {
        debtByFormerSlot.put(former, new Debt(slot, stampOf(records.getLast())));
        Shard own = Shards.slotsOf(state.settings());
        if (Shards.owns(own, former.slot())) {
            int formerSlot = Shards.localSlot(own, former.slot());
            for (long stamp : takeHanded(formerSlot, records, former.maker(), origin)) {
                storedUnderFormerSlot(former, stamp, state.records().extentAt(formerSlot, stamp));
            }
        } else {
            passOn(new Route(OWNER, former.maker(), origin), former.slot(), records);
        }
    }

    /** Returns the stamps of those that are stored. */
    private List<Long> takeHanded(int slot, List<DeliveryRecord> records, String maker, Origin origin) {
        long restoredEpoch = ledger.epochBase();
        // An heir hands on all records from before its time, since only this log knows when the slot ended.
        // What comes from a unit's present slot is of no later one.
        List<DeliveryRecord> own = records.stream()
                .takeWhile(
                        record -> !origin.retiredSlot() || !state.isOfLaterSlot(slot, stampOf(record), restoredEpoch))
                .toList();
        var handed = HandedRecords.sort(slot, own, maker, origin.hasLaterSlot(), state, restoredEpoch);
        ReportRow next = ReportRow.of(handed.next().getReport());
        RecordDoubt.putInRecordsWithoutCounters(origin.meterErrorPermille() / 1e3, next);
        take(next, handed.next().getMaker(), origin, RecordQueue.Source.HANDED);
        return handed.stored();
    }

    private void storedUnderFormerSlot(FormerMakers.Name former, long stamp, int extent) {
        Debt debt = debtByFormerSlot.get(former);
        if (debt != null && stamp <= debt.throughStamp()) {
            queue.inherit(debt.slot(), stamp, extent, former.maker());
        }
    }

    private void passOn(Route route, int poolSlot, List<DeliveryRecord> records) {
        Map<Integer, Report> reports = late.computeIfAbsent(route, _ -> new LinkedHashMap<>());
        if (reports.size() < MAX_LATE_REPORTS_A_TICK) {
            reports.put(
                    poolSlot,
                    Report.newBuilder()
                            .setSlot(poolSlot)
                            .setMeterErrorPermille(route.origin().meterErrorPermille())
                            .addAllRecords(records)
                            .build());
        }
    }

    /** A deposed leader may have missed a slot's first command, and so take that slot's records for a former one's. */
    public void tick() {
        if (!late.isEmpty()) {
            var sorted = new LinkedHashMap<>(late);
            late.clear();
            log.whenCurrent(current -> {
                if (current && log.term() == term) {
                    sorted.forEach(this::send);
                }
            });
        }
    }

    private void send(Route route, Map<Integer, Report> reports) {
        var message = GroupMessage.newBuilder()
                .setLateRecords(LateRecords.newBuilder()
                        .setShard(groups.shard())
                        .setParent(route.log())
                        .setFormerMaker(route.maker())
                        .setHasLaterSlot(route.origin().hasLaterSlot())
                        .setFromRetiredSlot(route.origin().retiredSlot())
                        .setLeaderNode(environment.node())
                        .addAllReports(reports.values()));
        groups.poolReplicas().forEach(replica -> groups.send(replica.node(), Shards.NONE, message));
    }

    /** On the coordinator, and then on the leader of the log that is to store them if that is another. */
    public void take(LateRecords records) {
        if (records.getParent() == OWNER) {
            records.getReportsList().stream()
                    .collect(Collectors.groupingBy(report -> ownerOf(report.getSlot())))
                    .forEach((log, reports) -> take(records.toBuilder()
                            .setParent(log)
                            .clearReports()
                            .addAllReports(reports)
                            .build()));
        } else if (records.getParent() == groups.shard()) {
            store(records);
        } else {
            planner.shards()
                    .leaderOf(records.getParent())
                    .ifPresent(node -> groups.send(
                            node, records.getParent(), GroupMessage.newBuilder().setLateRecords(records)));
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
        var answer = Deliveries.newBuilder().setFormerMaker(records.getFormerMaker());
        for (Report report : records.getReportsList()) {
            int slot = Shards.localSlot(own, report.getSlot());
            if (state.roster().has(slot)) {
                List<Long> stored = takeHanded(
                        slot,
                        report.getRecordsList(),
                        records.getFormerMaker(),
                        new Origin(
                                records.getHasLaterSlot(),
                                records.getFromRetiredSlot(),
                                report.getMeterErrorPermille()));
                stored.forEach(stamp -> answer.addInheritedSlots(report.getSlot())
                        .addInheritedStamps(stamp)
                        .addInheritedExtents(state.records().extentAt(slot, stamp)));
            }
        }
        groups.send(
                records.getLeaderNode(),
                records.getShard(),
                GroupMessage.newBuilder().setStored(answer));
    }

    /** The other log's answer. */
    public void stored(Deliveries answer) {
        Shard own = Shards.slotsOf(state.settings());
        String maker = answer.getFormerMaker();
        for (int i = 0; i < answer.getInheritedSlotsCount(); i++) {
            int poolSlot = answer.getInheritedSlots(i);
            int slot = Shards.localSlot(own, poolSlot);
            long stamp = answer.getInheritedStamps(i);
            if (!Shards.owns(own, poolSlot)) {
                storedUnderFormerSlot(new FormerMakers.Name(poolSlot, maker), stamp, answer.getInheritedExtents(i));
            } else if (state.roster().has(slot)) {
                queue.inherit(slot, stamp, answer.getInheritedExtents(i), maker);
            }
        }
    }

    private static long stampOf(DeliveryRecord record) {
        return Stamp.of(record.getEpoch(), record.getRevision());
    }
}
