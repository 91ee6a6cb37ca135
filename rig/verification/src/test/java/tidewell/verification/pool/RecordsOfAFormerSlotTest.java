package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.agent.Agent;
import tidewell.agent.Inverter;
import tidewell.agent.MemoryJournal;
import tidewell.agent.Outcome;
import tidewell.catalog.directory.ShardTree;
import tidewell.catalog.wire.PoolRow;
import tidewell.dispatch.PoolReplica;
import tidewell.dispatch.host.Offer;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.host.UnitLink;
import tidewell.dispatch.wire.GroupMessage;
import tidewell.planner.Planner;
import tidewell.protocol.Commanding;
import tidewell.protocol.Counted;
import tidewell.protocol.Layout;
import tidewell.protocol.Pools;
import tidewell.protocol.Shards;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;
import tidewell.testkit.NoLedger;
import tidewell.testkit.SteadyLog;
import tidewell.testkit.VirtualTime;

/** A pool of two shards, in which a silent unit is retired and enrolled again while it holds records. */
@Tag("slow")
class RecordsOfAFormerSlotTest implements Inverter, UnitLink {
    private static final List<Layout.Holder> HOLDERS = List.of(new Layout.Holder(0, "virtual:0"));

    private record Delivery(int poolSlot, long stamp) {}

    private final VirtualTime time = new VirtualTime(0);
    private final Map<Integer, PoolReplica> replicas = new TreeMap<>();
    private final List<Unit> units = new ArrayList<>();
    private final MemoryJournal journal = new MemoryJournal(1_000);
    private Agent agent = new Agent(1, this, journal);
    private final List<Delivery> applied = new ArrayList<>();
    private final List<Delivery> stored = new ArrayList<>();
    private ShardTree shape = new ShardTree(PoolRow.newBuilder()
                    .setSettings(Pools.defaults("p01", 5_000).toBuilder().setKeepTargetMs(150_000))
                    .build())
            .split(2);
    private long version;
    private long seq;
    private long leap;
    private int slot;
    private int watts;
    private boolean speaks = true;
    private boolean hears = true;
    private boolean greeted;
    private boolean isLost;
    private boolean lacksCounters;
    private int storedWithoutDoubt;
    private Optional<PoolReplica> deposed = Optional.empty();

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false", "2, true"})
    void eachRecordIsStoredOnceUnderItsCommandsSlot(int newSlot, boolean targetStands) {
        enrolAgain(newSlot, targetStands);
        assertAllAreStoredInTheEnd(newSlot);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void eachKeepsTheDoubtOfItsMeterThoughItHasNoCounters(int newSlot) {
        lacksCounters = true;
        enrolAgain(newSlot, false);

        assertAllAreStoredInTheEnd(newSlot);
        assertThat(storedWithoutDoubt).isZero();
    }

    /** Its blank log knows no command of the new slot, which does not make the records the former one's. */
    @Test
    void aLostShardPassesNoRecordBackBeforeItIsRestored() {
        enrolAgain(1, false);
        pass(10_000, true);
        speaks = false;
        pass(15_000, true);
        List<Delivery> before = List.copyOf(stored);

        replica(1).stop();
        isLost = true;
        start(1);
        speaks = true;
        pass(20_000, false);
        assertThat(stored).isEqualTo(before).hasSizeLessThan(applied.size());

        isLost = false;
        leap = 1_000;
        assertAllAreStoredInTheEnd(1);
    }

    /** A replica that is behind knows no other, and an agent takes the slot of any Welcome. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void alsoIfItIsToldItsFormerSlotAgain(int newSlot) {
        enrolAgain(newSlot, false);
        speaks = false;
        pass(2_000, true);
        slot = 0;
        speaks = true;
        greeted = false;
        pass(4_000, true);
        boolean reminded = greeted;
        slot = newSlot;

        assertAllAreStoredInTheEnd(newSlot);
        assertThat(reminded).isTrue();
        assertThat(replica(0).status().orElseThrow().unstoredUnits()).isZero();
    }

    /** The restored log does not know when the former slot ended, and only the catalog tells it of a later one. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void alsoAfterARestore(int newSlot) {
        enrolAgain(newSlot, false);
        speaks = false;
        pass(2_000, true);
        pass(20_000, false);
        assertThat(stored.size()).as("stored before the restore").isLessThan(applied.size());
        replicas.values().forEach(PoolReplica::stop);
        time.pass(1_000);
        leap = 1_000;
        List.copyOf(replicas.keySet()).forEach(this::start);
        pass(10_000, true);
        slot = 0;
        speaks = true;
        pass(4_000, true);
        slot = newSlot;
        pass(10_000, true);
        pass(200_000, false);

        // A restored log stores a record again whose receipt had not reached the unit.
        assertThat(stored.stream().distinct()).containsExactlyElementsOf(applied);
        assertThat(agent.drained()).isTrue();
    }

    /** It has missed the new slot's first command, and so takes all records for the former slot's. */
    @Test
    void aDeposedLeaderPassesNoRecordBack() {
        enrolAgain(1, false);
        var leader = new PoolReplica(
                new ReplicaEnvironment(0, 9, time, time, (_, _) -> {}, _ -> {}),
                Planner::create,
                new NoLedger(),
                1,
                (_, to, message) -> {
                    if (parse(GroupMessage.parser(), message).hasLateRecords()) {
                        time.execute(() -> replica(to).receiveFromGroup(0, message));
                    }
                });
        leader.layout(shape.layoutOf(1, 1, _ -> HOLDERS));
        define(1, leader);
        leader.start(new SteadyLog(0, List.of(0), entry -> commit(leader, entry), false));
        deposed = Optional.of(leader);

        assertAllAreStoredInTheEnd(1);
    }

    /** Shards number one epoch's revisions apart, so within it no stamp would tell the two slots' commands apart. */
    @Test
    void aStandingTargetGoesOnAsANewEpochForTheNewSlot() {
        enrolAgain(1, true);

        long formerEpoch = epochsIn(0).max().orElseThrow();
        assertThat(epochsIn(1)).isNotEmpty().allMatch(epoch -> epoch > formerEpoch);
    }

    @Test
    void aFormerSlotTakesNoRecordOfTheNewOneUnderAStandingTarget() {
        returnUnderAStandingTarget(3_000);
        reportInTheFormerSlot();
        assertAllAreStoredInTheEnd(1);
    }

    /** An idle unit is sent a zero now and then, and makes a record of it. */
    @Test
    void norUnderOneOfZero() {
        returnUnderAStandingTarget(0);
        reportInTheFormerSlot();
        assertAllAreStoredInTheEnd(1);
    }

    @Test
    void norWhileThePoolsOwnLogHasItInASplit() {
        beginHalfSplit();
        returnUnderAStandingTarget(3_000);
        reportInTheFormerSlot();
        assertAllAreStoredInTheEnd(1);
    }

    /** To its parent, a unit that is being handed over is retired already. */
    @Test
    void norIfItIsRetiredAsItIsHandedOver() {
        beginHalfSplit();
        standOneMinute(3_000);
        moveFirstHeirTo(Shard.Stage.DRAINING, 0);
        returnInSlotOne();
        reportInTheFormerSlot();
        assertAllAreStoredInTheEnd(1);
    }

    /** Idle units are still sent zeros for a while, as after a change of settings or in a prequalification test. */
    @Test
    void aTargetThatHasRunOutGoesOnAsANewEpochToo() {
        standOneMinute(0);
        pass(90_500, false);
        long formerEpoch = replica(Shards.NONE).status().orElseThrow().epoch();

        returnInSlotOne();

        assertThat(replica(Shards.NONE).status().orElseThrow().epoch()).isEqualTo(formerEpoch + 1);
    }

    @Test
    void aTargetOfZeroThatHasRunOutBringsTheNewSlotNoCommand() {
        standOneMinute(0);
        pass(90_500, false);
        returnInSlotOne();

        assertThat(epochsIn(1)).isEmpty();
    }

    /** The heir takes all records up to its first epoch for its parent's. */
    @Test
    void norOnceAnHeirHasTakenItOver() {
        beginHalfSplit();
        enrolAgain(1, false);
        speaks = false;
        pass(2_000, true);
        hears = false;
        long epoch = epochsIn(1).max().orElseThrow();
        for (var stage : List.of(Shard.Stage.DRAINING, Shard.Stage.RELEASED, Shard.Stage.CLOSED, Shard.Stage.OWNING)) {
            boolean closed = stage == Shard.Stage.CLOSED || stage == Shard.Stage.OWNING;
            moveFirstHeirTo(stage, closed ? epoch : 0);
        }
        replicas.forEach((shard, replica) -> replica.layout(shape.layoutOf(shard, 2, _ -> HOLDERS)));
        speaks = true;
        hears = true;
        greeted = false;
        reportInTheFormerSlot();
        boolean reminded = greeted;

        assertAllAreStoredInTheEnd(1);
        assertThat(reminded).isTrue();
        assertThat(replica(0).status().orElseThrow().unstoredUnits()).isZero();
    }

    @Test
    void norAfterASplitUnderAStandingTargetOfZero() {
        splitUnderAStandingTargetOfZero();
        returnInSlotOne();
        reportInTheFormerSlot();
        assertAllAreStoredInTheEnd(1);
    }

    /** It files its roll calls and records under them. */
    @Test
    void theLastHeirMakesRevisionsUnderATargetOfZeroToo() {
        splitUnderAStandingTargetOfZero();
        pass(5_000, false);

        assertThat(replica(0).status().orElseThrow().epoch()).isPositive();
    }

    private void splitUnderAStandingTargetOfZero() {
        beginHalfSplit();
        standOneMinute(0);
        moveFirstHeirTo(Shard.Stage.RELEASED, 0);
        long epoch = replica(Shards.NONE).status().orElseThrow().epoch();
        moveFirstHeirTo(Shard.Stage.CLOSED, epoch);
        moveFirstHeirTo(Shard.Stage.OWNING, epoch);
        replicas.forEach((shard, replica) -> replica.layout(shape.layoutOf(shard, 2, _ -> HOLDERS)));
    }

    /** Slot 1 never had a command, and its shard ended it at a lower stamp than the record's. */
    @ParameterizedTest
    @CsvSource({"2, true", "2, false", "1, true"})
    void aRecordGetsPastASlotThatTheUnitNeverUsed(int lastSlot, boolean catalogNamesFirstSlot) {
        standOneMinute(3_000);
        speaks = false;
        pass(150_000, false);
        assertThat(stored.size()).isLessThan(applied.size());
        for (int next = 1; next <= 2; next++) {
            units.set(
                    next - 1,
                    units.get(next - 1).toBuilder()
                            .setStanding(Unit.Standing.RETIRED)
                            .build());
            if (next <= lastSlot) {
                var unit = unit(next, "u0");
                units.add((next > 1 || catalogNamesFirstSlot ? unit.setFormerSlot(next - 1) : unit).build());
            }
            define();
            pass(16_000, false);
        }
        agent = new Agent(2, this, journal);
        slot = lastSlot;
        speaks = true;
        pass(10_000, false);
        pass(10_000, true);
        pass(200_000, false);

        assertThat(agent.drained()).isTrue();
        if (catalogNamesFirstSlot) {
            assertThat(stored).isEqualTo(applied);
        }
    }

    private void moveFirstHeirTo(Shard.Stage stage, long afterEpoch) {
        shape = shape.with(shape.shards().getFirst().toBuilder()
                .setStage(stage)
                .setAfterEpoch(afterEpoch)
                .build());
        define();
        pass(3_000, false);
    }

    /** Shard 1 has had its turn, and slot 0 is still with the pool's own log. */
    private void beginHalfSplit() {
        shape = new ShardTree(shape.pool().toBuilder()
                        .setSlots(1)
                        .setSettings(shape.pool().getSettings().toBuilder().clearShards())
                        .build())
                .split(2);
        shape = shape.with(shape.shards().getLast().toBuilder()
                .setStage(Shard.Stage.OWNING)
                .build());
    }

    private void returnUnderAStandingTarget(int targetWatts) {
        standOneMinute(targetWatts);
        returnInSlotOne();
    }

    private void standOneMinute(int targetWatts) {
        startWithOneUnit();
        replica(Shards.NONE).offer(new Offer(++seq, targetWatts, 0), _ -> {});
        pass(60_000, false);
    }

    /** Ends as the unit applies its first command there. */
    private void returnInSlotOne() {
        units.set(0, unit(0, "u0").setStanding(Unit.Standing.RETIRED).build());
        define();
        pass(14_000, false);
        units.add(unit(1, "u0").setFormerSlot(0).build());
        define();
        pass(2_000, false);
        agent.stop(time.nowMillis());
        agent = new Agent(2, this, journal);
        slot = 1;
        for (int round = 0; round < 60 && epochsIn(1).findAny().isEmpty(); round++) {
            pass(500, false);
        }
    }

    private void reportInTheFormerSlot() {
        slot = 0;
        pass(10_000, false);
        slot = 1;
    }

    private LongStream epochsIn(int poolSlot) {
        return applied.stream()
                .filter(each -> each.poolSlot() == poolSlot)
                .mapToLong(each -> Stamp.epoch(each.stamp()));
    }

    private void startWithOneUnit() {
        units.add(unit(0, "u0").build());
        for (int shard = Shards.NONE; shard < 2; shard++) {
            start(shard);
        }
        pass(10_000, false);
        pass(10_000, true);
    }

    private void enrolAgain(int newSlot, boolean targetStands) {
        startWithOneUnit();
        pass(targetStands ? 20_000 : 0, false);
        speaks = false;
        pass(15_000, !targetStands);
        units.set(0, unit(0, "u0").setStanding(Unit.Standing.RETIRED).build());
        define();
        pass(14_000, !targetStands);
        assertThat(stored.size()).as("stored before it is back").isLessThan(applied.size());

        IntStream.range(1, newSlot)
                .forEach(other -> units.add(unit(other, "other").build()));
        units.add(unit(newSlot, "u0").setFormerSlot(0).build());
        units.set(0, units.getFirst().toBuilder().setHasLaterSlot(true).build());
        define();
        pass(2_000, !targetStands);
        slot = newSlot;
        speaks = true;
        pass(3_000, !targetStands);
        // A reboot forgets the last stamp. Within one epoch, the new shard's may still be lower.
        agent.stop(time.nowMillis());
        agent = new Agent(2, this, journal);
        pass(50_000, !targetStands);
    }

    private void assertAllAreStoredInTheEnd(int newSlot) {
        pass(10_000, true);
        pass(200_000, false);

        assertThat(new TreeSet<>(applied.stream().map(Delivery::poolSlot).toList()))
                .containsExactly(0, newSlot);
        assertThat(stored).isEqualTo(applied);
        assertThat(agent.drained()).isTrue();
    }

    private static Unit.Builder unit(int slot, String name) {
        return PoolWorld.unit(slot).toBuilder().setName(name);
    }

    private void start(int shard) {
        var replica = new PoolReplica(
                new ReplicaEnvironment(0, shard + 2, time, time, (_, _) -> {}, _ -> {}),
                Planner::create,
                new NoLedger(() -> leap, (local, _) -> firstCommand(2 * local + shard), () -> isLost && shard == 1),
                shard,
                (_, to, message) -> time.schedule(() -> replica(to).receiveFromGroup(0, message), to == 0 ? 200 : 1));
        replicas.put(shard, replica);
        replica.layout(shape.layoutOf(shard, 1, _ -> HOLDERS));
        define();
        replica.start(new SteadyLog(0, List.of(0), entry -> commit(shard, entry)));
    }

    private long firstCommand(int poolSlot) {
        return applied.stream()
                .filter(each -> each.poolSlot() == poolSlot)
                .mapToLong(Delivery::stamp)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private PoolReplica replica(int shard) {
        return Objects.requireNonNull(replicas.get(shard));
    }

    private void define() {
        version++;
        replicas.forEach(this::define);
    }

    private void define(int shard, PoolReplica replica) {
        var tree = new ShardTree(shape.pool().toBuilder().setSlots(units.size()).build());
        PoolSettings settings = shard == Shards.NONE
                ? tree.pool().getSettings()
                : tree.settingsOf(tree.shards().get(shard));
        replica.define(version, settings, tree.unitsOf(settings, units));
    }

    private void commit(PoolReplica replica, ByteString entry) {
        time.execute(() -> replica.appended(SteadyLog.TERM, entry));
        time.schedule(() -> replica.apply(SteadyLog.TERM, entry), 5);
    }

    private void commit(int shard, ByteString entry) {
        commit(replica(shard), entry);
        var records = parse(Entry.parser(), entry).getDeliveries();
        for (int i = 0; i < records.getSlotsCount(); i++) {
            storedWithoutDoubt += Counted.of(records, i).statesDoubt() ? 0 : 1;
            stored.add(new Delivery(
                    shard == Shards.NONE ? records.getSlots(i) : 2 * records.getSlots(i) + shard,
                    records.getStamps(i)));
        }
    }

    private static <T> T parse(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException problem) {
            throw new AssertionError(problem);
        }
    }

    private void pass(long millis, boolean withTargets) {
        for (long passed = 0; passed < millis; passed += 100) {
            if (withTargets && passed % 2_000 == 0) {
                replica(Shards.NONE).offer(new Offer(++seq, 3_000 + seq % 3 * 500, 0), _ -> {});
            }
            time.pass(100);
            agent.expire(time.nowMillis());
            if (speaks && passed % 500 == 0) {
                int log = shape.ownerOf(slot).map(Shard::getNumber).orElse(Shards.NONE);
                var reports = Reports.newBuilder()
                        .setShard(log)
                        .setSlotsVersion(leap)
                        .addReports(agent.report(slot, time.nowMillis()));
                if (lacksCounters) {
                    reports.getReportsBuilder(0)
                            .setMeterErrorPermille(50)
                            .clearOpenRecord()
                            .getRecordsBuilderList()
                            .forEach(record -> record.clearCounters());
                }
                replica(log).reports(this, reports.build().toByteString(), time.nowMillis());
                deposed.ifPresent(leader -> leader.reports(this, reports.build().toByteString(), time.nowMillis()));
            }
        }
    }

    @Override
    public void send(Downlink message) {
        if (!hears) {
            return;
        }
        var commands = message.getCommands();
        long stamp = Stamp.of(commands.getEpoch(), commands.getRevision());
        for (var command : commands.getCommandsList()) {
            if (agent.handle(commands.getToken(), stamp, command, time.nowMillis()) == Outcome.APPLIED
                    && !Commanding.isKeepAlive(command)) {
                applied.add(new Delivery(command.getSlot(), stamp));
            }
        }
        message.getReceipts()
                .getReceiptsList()
                .forEach(receipt -> agent.stored(Stamp.of(receipt.getEpoch(), receipt.getRevision())));
    }

    @Override
    public void greetAgain(Hello hello) {
        greeted = true;
    }

    @Override
    public boolean speaksFor(Unit enrolled) {
        return true;
    }

    @Override
    public boolean congested() {
        return false;
    }

    @Override
    public void reject(String reason) {
        throw new AssertionError(reason);
    }

    @Override
    public void steer(int setpointWatts) {
        watts = setpointWatts;
    }

    @Override
    public int revertMillis() {
        return 0;
    }

    @Override
    public double deliveredJoules() {
        return 0;
    }

    @Override
    public void read(Report.Builder report) {
        report.setDeliveredW(watts)
                .setBaselineW(0)
                .setChargePct(50)
                .setDischargeLimitW(Battery.RATED_WATTS)
                .setChargeLimitW(Battery.RATED_WATTS);
    }
}
