package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.dispatch.host.ZeroCopyParser;
import tidewell.dispatch.overload.ReportBacklog;
import tidewell.dispatch.records.BootChanges;
import tidewell.dispatch.records.RecordQueue;
import tidewell.dispatch.state.FormerMakers;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.wire.PeerMessage;
import tidewell.dispatch.wire.Relayed;
import tidewell.dispatch.wire.Summary;
import tidewell.protocol.Counted;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;
import tidewell.protocol.unit.Spread;
import tidewell.testkit.NoLedger;

class ReportsTest {
    private final Bench bench = new Bench();
    private final TestLink first = new TestLink(bench, 0, "acme");
    private final TestLink second = new TestLink(bench, 1, "acme");

    /** The report has a boot id and a clock, and its open record ends within a field. */
    @Test
    void aMalformedOpenRecordCostsOnlyItsLink() {
        ByteString payload = ByteString.fromHex("1a0f" + "110700000000000000" + "1801" + "c2010108");

        bench.node(0).replica.reports(first, payload, bench.node(0).nowMillis());
        bench.run(200);

        assertThat(first.rejections).containsExactly("the payload is not a Reports message");
        assertThat(bench.nodes).allMatch(node -> node.plannerIfElected().heard.isEmpty());
    }

    @Test
    void everyReplicaHearsEachReportOnce() {
        first.report();
        second.report();
        bench.run(200);
        assertThat(bench.nodes).allMatch(node -> node.plannerIfElected().heard.size() == 1);
    }

    @Test
    void onceATargetHasPutTheTicksInStepABatchTravelsOnlyToTheReplicaWithNoLinkForIt() {
        bench.answer(0, 1, 5_000);
        bench.run(200);
        first.report();
        second.report();
        bench.run(500);
        assertThat(bench.nodes).extracting(ReportsTest::batchesReceived).containsExactly(0, 0, 1);
    }

    @Test
    void aBatchThatOnlyTheSecondHolderHeardReachesEveryReplica() {
        second.report();
        bench.run(350);
        assertThat(bench.nodes).allMatch(node -> node.plannerIfElected().heard.size() == 1);
    }

    @Test
    void soDoesOneThatHadWaitedThereForMostOfASecond() {
        var batch =
                Reports.newBuilder().addReports(Report.newBuilder().setBootId(7).setClockMs(1));
        bench.node(1)
                .replica
                .reports(second, batch.build().toByteString(), bench.node(1).nowMillis() - 900);
        bench.run(350);
        assertThat(bench.nodes).allMatch(node -> node.plannerIfElected().heard.size() == 1);
    }

    @Test
    void aPeerThatHasNotAnsweredLatelyIsSentBatchesUnasked() {
        bench.node(2).paused = true;
        bench.run(600);
        second.report();
        bench.run(102);
        assertThat(batchesReceived(bench.node(2))).isOne();
    }

    @Test
    void anEntryOfRecordsGrowsWithThePool() {
        var state = new PoolState();
        var units = Enrolment.newBuilder();
        IntStream.range(0, 100_000)
                .forEach(slot -> units.addUnits(Unit.newBuilder().setSlot(slot)));
        state.apply(units.build());
        state.apply(Allocation.newBuilder().setEpoch(1).build());
        var queue = queueOf(state);
        var report = Report.newBuilder().addRecords(DeliveryRecord.newBuilder().setEpoch(1));
        IntStream.range(0, 100_000)
                .forEach(slot -> queue.take(
                        ReportRow.of(report.setSlot(slot).build()),
                        Long.MAX_VALUE,
                        FormerMakers.BY_STAMP,
                        RecordQueue.Source.UNIT,
                        0));

        var sizes = new ArrayList<Integer>();
        IntStream.range(0, 3).forEach(_ -> queue.drainOne(entry -> sizes.add(entry.getSlotsCount())));
        assertThat(sizes).containsExactly(50_000, 50_000);
    }

    /** The log has lost its end, and with it the records that lay between. */
    @Test
    void aUnitsFirstRecordAfterALeapProvesNothingOfEarlierCommands() {
        var state = new PoolState();
        state.apply(Enrolment.newBuilder()
                .setVersion(1)
                .setSettings(Bench.POOL)
                .addUnits(Unit.newBuilder())
                .build());
        state.apply(Allocation.newBuilder().setEpoch(2_000).build());
        var queue = queueOf(state);
        for (int epoch : new int[] {1, 2, 1_001, 1_002}) {
            if (epoch == 1_001) {
                state.apply(Enrolment.newBuilder()
                        .setVersion(2)
                        .setSettings(Bench.POOL.toBuilder().setLeap(1_000))
                        .build());
            }
            var report =
                    Report.newBuilder().addRecords(DeliveryRecord.newBuilder().setEpoch(epoch));
            queue.take(ReportRow.of(report.build()), Long.MAX_VALUE, FormerMakers.BY_STAMP, RecordQueue.Source.UNIT, 0);
        }

        var firsts = new ArrayList<Boolean>();
        queue.drainOne(entry -> firsts.addAll(entry.getFirstSinceBootList()));
        assertThat(firsts).containsExactly(true, false, true, false);
    }

    @Test
    void theSecondHolderRelaysAtOnceWhileTheFirstIsAway() {
        bench.node(0).paused = true;
        bench.run(400);
        second.report();
        bench.run(102);
        assertThat(bench.node(2).plannerIfElected().heard).hasSize(1);
    }

    @Test
    void aReportThatWentToOneHolderReachesEveryReplicaWithinATick() {
        bench.elect(2);
        report(0, first, Spread.SPREAD_ONE_HOLDER);
        bench.run(102);
        assertThat(bench.nodes).allMatch(node -> node.plannerIfElected().heard.size() == 1);
    }

    @Test
    void aUnitThatOffersMayGoQuietOnlyWhileEveryHolderIsSteady() {
        report(1, second, Spread.SPREAD_EVERY_HOLDER);
        bench.run(11_000);
        report(1, second, Spread.SPREAD_UNSTATED);
        assertThat(standbys(second)).isEmpty();
        report(1, second, Spread.SPREAD_EVERY_HOLDER);
        report(1, second, Spread.SPREAD_EVERY_HOLDER);
        assertThat(standbys(second)).containsExactly(true);

        bench.node(0).paused = true;
        bench.run(360);
        assertThat(standbys(second)).containsExactly(true, false);
        bench.node(0).paused = false;
        bench.run(9_000);
        report(1, second, Spread.SPREAD_EVERY_HOLDER);
        assertThat(standbys(second)).containsExactly(true, false);
    }

    private void report(int node, TestLink link, Spread spread) {
        long nowMillis = bench.node(node).nowMillis();
        var batch = Reports.newBuilder()
                .setSpread(spread)
                .addReports(Report.newBuilder().setBootId(7).setClockMs(nowMillis));
        bench.node(node).replica.reports(link, batch.build().toByteString(), nowMillis);
    }

    private static List<Boolean> standbys(TestLink link) {
        return link.sent.stream()
                .filter(Downlink::hasStandby)
                .map(message -> message.getStandby().getAllowed())
                .toList();
    }

    private static int batchesReceived(Bench.Node node) {
        return node.received.stream()
                .mapToInt(bytes -> ZeroCopyParser.trusted(PeerMessage.parser(), bytes)
                        .getSummary()
                        .getRelayedCount())
                .sum();
    }

    @Test
    void aReplicaThatStaysBehindDropsReportsSoonerUntilItHasCaughtUp() {
        var backlog = new ReportBacklog(() -> false);
        assertThat(backlog.isStale(0, 600)).isFalse();
        assertThat(backlog.isStale(1_000, 1_600)).isFalse();
        assertThat(backlog.isStale(1_100, 1_700)).isTrue();
        assertThat(backlog.isStale(1_450, 1_700)).isFalse();
        assertThat(backlog.isStale(1_460, 1_800)).isTrue();
        assertThat(backlog.isStale(1_750, 1_800)).isFalse();
        assertThat(backlog.isStale(1_800, 2_400)).isFalse();
    }

    @Test
    void aReportThatWaitedOverASecondInAnOverloadedReplicaIsDropped() {
        var batch = Reports.newBuilder().setCloud("acme").build().toByteString();
        Bench.Node holder = bench.node(0);
        holder.replica.reports(first, batch, holder.nowMillis() - 1_001);
        assertThat(holder.planner.cloudsHeard).isZero();
        holder.replica.reports(first, batch, holder.nowMillis() - 1_000);
        assertThat(holder.planner.cloudsHeard).isOne();
    }

    @Test
    void aFloodOfRelayedReportsHoldsUpNeitherATargetNorAnotherPeersReports() {
        Bench.Node coordinator = bench.node(0);
        LongStream.rangeClosed(1, 50).forEach(clock -> coordinator.replica.receive(1, relayed(0, clock)));
        coordinator.replica.receive(2, relayed(1, 1));
        coordinator.offer(1, 5_000, 0);
        assertThat(bench.allocations()).hasSize(1);
        assertThat(coordinator.planner.heard).isEmpty();

        bench.run(1);
        assertThat(coordinator.planner.heard).hasSize(51);
        assertThat(coordinator.planner.heard.get(1).getSlot()).isOne();
    }

    @Test
    void relayedReportsThatWaitedOverASecondGiveWayToNewerOnes() {
        Bench.Node follower = bench.node(2);
        follower.paused = true;
        follower.replica.receive(1, relayed(0, 1));
        bench.run(1_100);
        follower.replica.receive(1, relayed(0, 2));
        follower.paused = false;
        bench.run(1);
        assertThat(follower.plannerIfElected().heard)
                .extracting(Report::getClockMs)
                .containsExactly(2L);
    }

    private static ByteString relayed(int slot, long clockMillis) {
        var batch = Reports.newBuilder()
                .addReports(Report.newBuilder().setSlot(slot).setBootId(1).setClockMs(clockMillis));
        var summary = Summary.newBuilder()
                .addRelayed(Relayed.newBuilder().setReports(batch.build().toByteString()));
        return PeerMessage.newBuilder().setSummary(summary).build().toByteString();
    }

    @Test
    void aRestoredPoolsLayoutOutranksAnyThatUnitsRemember() {
        first.report();
        bench.tokenBase = 8_640_000;
        bench.run(200);

        assertThat(first.sent.getLast().getWelcome().getLayoutVersion()).isGreaterThan(bench.tokenBase);
        assertThat(first.sent.getLast().getWelcome().getShardsCount()).isEqualTo(3);
    }

    @Test
    void aCloudsHeartbeatsAreAllRelayedThoughTheyAreAlike() {
        var heartbeat = Reports.newBuilder().setCloud("acme").build().toByteString();
        for (int i = 0; i < 3; i++) {
            bench.node(0).replica.reports(first, heartbeat, bench.node(0).nowMillis());
            long sentMillis = bench.node(2).nowMillis();
            bench.run(200);
            assertThat(bench.node(2).plannerIfElected().cloudHeardMillis).isGreaterThanOrEqualTo(sentMillis);
        }
    }

    @Test
    void aRecordIsStoredOnceThroughRepeatsAndAFailover() {
        LongStream.rangeClosed(1, 3).forEach(seq -> bench.answer(0, seq, 5_000));
        second.report(1, 2);
        bench.run(700);
        bench.elect(2);
        bench.run(200);
        second.report(1, 2, 3);
        bench.run(700);

        assertThat(storedEpochs()).containsExactly(1L, 2L, 3L);
    }

    @ParameterizedTest
    @CsvSource({"0, false, , 0", "20, false, , 130", "20, true, 70, 200", "0, true, 0, 0", "20, true, , "})
    void aRecordIsStoredWithWhatItsReportSaysOfTheMeter(
            int errorPermille, boolean fromReadings, @Nullable Integer stated, @Nullable Long stored) {
        bench.answer(0, 1, 5_000);
        var counters = Counters.newBuilder().setUpJ(6_000).setFallDownJ(500);
        Optional.ofNullable(stated).ifPresent(counters::setDoubtJ);
        var report = Report.newBuilder()
                .setBootId(1)
                .setClockMs(1)
                .setMeterErrorPermille(errorPermille)
                .setRecordsFromReadings(fromReadings)
                .addRecords(DeliveryRecord.newBuilder().setEpoch(1).setCounters(counters));
        bench.node(0)
                .replica
                .reports(
                        first,
                        Reports.newBuilder().addReports(report).build().toByteString(),
                        bench.node(0).nowMillis());
        bench.run(700);

        assertThat(bench.log())
                .filteredOn(entry -> entry.hasDeliveries())
                .extracting(entry -> Counted.of(entry.getDeliveries(), 0).knownDoubtJoules())
                .containsExactly(stored == null ? OptionalLong.empty() : OptionalLong.of(stored));
    }

    @Test
    void soIsOneWithoutCounters() {
        bench.answer(0, 1, 5_000);
        first.send(Report.newBuilder()
                .setMeterErrorPermille(50)
                .addRecords(DeliveryRecord.newBuilder()
                        .setEpoch(1)
                        .setDeliveredW(-3_000)
                        .setInForceMs(2_000)));
        bench.run(700);

        assertThat(bench.log())
                .filteredOn(entry -> entry.hasDeliveries())
                .extracting(entry -> Counted.of(entry.getDeliveries(), 0).knownDoubtJoules())
                .containsExactly(OptionalLong.of(300));
    }

    @Test
    void aReceiptIsGivenOnlyForWhatIsCommitted() {
        bench.answer(0, 1, 5_000);
        bench.committing = false;
        first.report(1);
        bench.run(700);
        assertThat(first.report(1).receiptEpochs()).isEmpty();

        bench.committing = true;
        bench.run(10);
        assertThat(first.report(1).receiptEpochs()).containsExactly(1L);
    }

    @Test
    void aRecordOfAFutureCommandDoesNotShutOutTrueOnes() {
        bench.answer(0, 1, 5_000);
        first.report(99);
        bench.run(700);
        first.report(1);
        bench.run(700);
        assertThat(storedEpochs()).containsExactly(1L);
    }

    @Test
    void aMakerSpeaksOnlyForItsOwnUnits() {
        TestLink other = new TestLink(bench, 0, "volta").report();
        bench.node(0)
                .replica
                .hello(other, Hello.newBuilder().addUnits("u0").addUnits("u1").build());
        bench.run(200);

        assertThat(other.rejections).hasSize(1);
        assertThat(bench.nodes).allMatch(node -> node.plannerIfElected().heard.isEmpty());
        assertThat(other.sent.getLast().getWelcome().getUnitsList())
                .extracting(Admission::hasSlot)
                .containsExactly(false, true);
    }

    @Test
    void anUnknownSlotCostsTheBatchOnlyItsOwnReport() {
        var batch = Reports.newBuilder()
                .addReports(Report.newBuilder().setSlot(999).setBootId(7).setClockMs(1))
                .addReports(Report.newBuilder().setSlot(0).setBootId(7).setClockMs(1));
        bench.node(0).replica.hello(first, Hello.newBuilder().addUnits("u0").build());
        bench.node(0)
                .replica
                .reports(first, batch.build().toByteString(), bench.node(0).nowMillis());
        bench.run(200);

        assertThat(bench.node(0).planner.heard).hasSize(1);
        assertThat(bench.node(2).plannerIfElected().heard).as("relayed").hasSize(1);
        assertThat(first.rejections).isEmpty();

        bench.node(1)
                .replica
                .reports(second, batch.build().toByteString(), bench.node(1).nowMillis());
        assertThat(second.rejections)
                .as("a client that was never told which units are enrolled")
                .hasSize(1);
    }

    @Test
    void aUnitHasLostItsLinkOnlyWhenBothHoldersHave() {
        first.report();
        second.report();
        bench.node(1).replica.closed(second);
        bench.run(200);
        assertThat(bench.node(2).plannerIfElected().closed).isEmpty();

        bench.node(0).replica.closed(first);
        bench.run(200);
        assertThat(bench.node(2).plannerIfElected().closed).containsExactly(0);
    }

    private static RecordQueue queueOf(PoolState state) {
        var boots = new BootChanges();
        boots.grow(state.roster().size());
        return new RecordQueue(state, new NoLedger(() -> 0), boots);
    }

    private List<Long> storedEpochs() {
        return bench.log().stream()
                .flatMap(entry -> entry.getDeliveries().getStampsList().stream())
                .map(Stamp::epoch)
                .toList();
    }
}
