package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.overload.CpuStrain;
import tidewell.dispatch.overload.TickLength;
import tidewell.dispatch.status.Condition;
import tidewell.dispatch.wire.GroupMessage;
import tidewell.protocol.NoticeKinds;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

class SheddingTest {
    private static final int STARVED_MILLIS = 200;

    private Bench bench = new Bench();
    private Bench.Node leader = bench.node(0);

    private void strain(int node, int lateMillis) {
        var tickLength = new TickLength();
        bench.node(node).replica.tickBy(tickLength);
        tickLength.strain().expectLateTargets(Long.MAX_VALUE);
        keepLate(bench.node(node), tickLength.strain(), lateMillis);
        bench.run(500);
    }

    private void keepLate(Bench.Node node, CpuStrain strain, int lateMillis) {
        IntStream.range(0, 100).forEach(_ -> strain.ticked(node.nowMillis() - lateMillis, node.nowMillis(), 1));
        bench.time.schedule(() -> keepLate(node, strain, lateMillis), 1_000);
    }

    private void accept(long seq) {
        assertThat(bench.answer(0, seq, 5_000)).isInstanceOf(Answer.Accepted.class);
        leader.planner.revisionsDue = 1_000;
    }

    @Test
    void aStarvedPoolRevisesATargetOnceAndKeepsTheProcessorForTheNext() {
        strain(0, STARVED_MILLIS);
        accept(1);
        bench.run(3_100);

        assertThat(bench.allocations()).extracting(Allocation::getRevision).containsExactly(0, 1);
        assertThat(bench.allocations().getLast().getSetpoints().getPaceMsList()).containsExactly(4_000);

        bench.run(600);
        assertThat(bench.allocations()).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "30, true"})
    void aStarvedFollowerSlowsItsPoolsReportsOnlyIfTheLeaderIsStrainedTooAndNeverItsRevisions(
            int leadersLateMillis, boolean slowed) {
        strain(0, leadersLateMillis);
        strain(1, STARVED_MILLIS);
        accept(1);

        assertThat(bench.allocations().getLast().getSetpoints().getPaceMsList().contains(2_000))
                .isEqualTo(slowed);
        bench.run(1_500);
        assertThat(bench.allocations()).hasSizeGreaterThan(3);
    }

    @Test
    void aFollowerThatHasJustWokenDoesNotSlowItsPoolUnlessItStaysStarved() {
        strain(0, 30);
        accept(1);
        bench.node(1).paused = true;
        bench.run(3_000);
        bench.node(1).paused = false;
        strain(1, STARVED_MILLIS);

        accept(2);
        assertThat(bench.allocations().getLast().getSetpoints().getPaceMsList()).allMatch(pace -> pace < 2_000);

        bench.run(31_000);
        accept(3);
        assertThat(bench.allocations().getLast().getSetpoints().getPaceMsList()).contains(2_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTargetIsNotRenewedOnceAStarvedNodeHasRefusedTheNext(boolean reachedTheReplica) {
        strain(0, STARVED_MILLIS);
        accept(1);
        bench.run(2_000);
        if (reachedTheReplica) {
            assertThat(leader.offer(2, -5_000, 2_500)).singleElement().isInstanceOf(Answer.Refused.class);
        } else {
            leader.replica.turnedAway(2);
        }
        var before = bench.allocations();
        bench.run(6_000);
        assertThat(bench.allocations()).isEqualTo(before);

        accept(5);
        bench.run(1_500);
        assertThat(bench.allocations()).hasSize(before.size() + 2);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "200, false"})
    void onlyANodeWithRoomKeepsATargetOnceTheNextIsDue(int lateMillis, boolean kept) {
        strain(0, lateMillis);
        accept(1);
        bench.run(2_000);
        accept(2);
        bench.run(2_000);
        int before = bench.allocations().size();
        bench.run(10_000);

        assertThat(bench.allocations().stream()
                        .skip(before)
                        .anyMatch(revision -> revision.getSetpoints().getSlotsCount() > 0))
                .isEqualTo(kept);
        assertThat(leader.notices).anyMatch(notice -> notice.getKind() == Notice.Kind.OPERATOR_SILENT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aStarvedHolderSendsNoCommandOfATargetThatIsReplaced(boolean replaced) {
        strain(0, STARVED_MILLIS);
        var link = new TestLink(bench, 0, TestLink.ANY_MAKER);
        link.send(Report.newBuilder());
        bench.run(100);
        var answers = leader.offer(1, 5_000, 1_900);
        if (replaced) {
            leader.replica.turnedAway(2);
        }
        bench.run(100);

        assertThat(answers).singleElement().isInstanceOf(Answer.Accepted.class);
        assertThat(link.sent.stream().anyMatch(message -> message.hasCommands()))
                .isEqualTo(!replaced);
    }

    @Test
    void aPoolThatRefusesEveryTargetStillTakesChangesAndCallsNoOperatorSilent() {
        strain(0, STARVED_MILLIS);
        accept(1);
        for (int seq = 2; seq < 12; seq++) {
            leader.replica.turnedAway(seq);
            if (seq == 9) {
                bench.nodes.forEach(node -> node.replica.define(
                        2, Bench.POOL.toBuilder().setBandPct(4).build(), Bench.UNITS));
            }
            bench.run(2_000);
        }

        assertThat(leader.status().settings().getBandPct()).isEqualTo(4);
        assertThat(bench.allocations().stream().skip(1)).allMatch(revision -> revision.getAllocatedW() == 0);
        assertThat(leader.notices).noneMatch(notice -> notice.getKind() == Notice.Kind.OPERATOR_SILENT);
    }

    @Test
    void anAbsurdTargetReplacesNone() {
        strain(0, STARVED_MILLIS);
        accept(1);
        assertThat(bench.answer(0, 2, 1_000 * Bench.POOL.getSoldW())).isInstanceOf(Answer.Refused.class);
        bench.run(1_400);
        assertThat(bench.allocations()).hasSize(2);
    }

    @Test
    void withProcessorToSpareARefusalChangesNothing() {
        accept(1);
        leader.replica.turnedAway(2);
        bench.run(500);

        assertThat(bench.allocations()).hasSizeGreaterThan(2);
    }

    @Test
    void noTargetIsTakenOnAStalePicture() {
        strain(0, STARVED_MILLIS);
        leader.paused = true;
        bench.run(3_500);
        leader.paused = false;
        bench.run(1);
        assertThat(bench.answer(0, 1, 5_000)).isInstanceOf(Answer.Refused.class);
        assertThat(bench.allocations()).isEmpty();

        bench.run(1_500);
        accept(2);
        assertThat(bench.allocations().getLast().getSetpoints().getSlotsList()).isNotEmpty();
    }

    @Test
    void norDoesAShardCommandAnyUnitOnOne() {
        bench = new Bench(Bench.POOL.toBuilder()
                .setShard(Shard.newBuilder().setModulus(2).setParent(-1))
                .build());
        leader = bench.node(0);
        strain(0, STARVED_MILLIS);
        leader.paused = true;
        bench.run(3_500);
        leader.paused = false;
        bench.run(1);

        assertThat(grant(1).getSetpoints().getSlotsList()).isEmpty();
        assertThat(bench.allocations().getLast().getShortW()).isEqualTo(5_000);

        bench.run(1_500);
        assertThat(grant(2).getSetpoints().getSlotsList()).isNotEmpty();
    }

    /** Gives the shard's revision for it. */
    private Allocation grant(long epoch) {
        var message = GroupMessage.newBuilder();
        var grant = message.getGrantBuilder().setToken(1).setShareW(5_000).setGrantMs(1_500);
        grant.getEchoBuilder().setProcessId(leader.originMillis).setClockMs(leader.nowMillis());
        grant.getRevisionBuilder()
                .setEpoch(epoch)
                .setSeq(epoch)
                .setTargetW(10_000)
                .setDeadlineMs(4_000);
        leader.replica.receiveFromGroup(1, message.build().toByteString());
        bench.run(10);
        return bench.allocations().getLast();
    }

    @ParameterizedTest
    @CsvSource({"300, false, true", "300, true, false", "900, false, false"})
    void aSlowCommitIsSentOnlyOnAFreshProofOfTheMajority(int proofMillis, boolean cutOff, boolean sent) {
        strain(0, STARVED_MILLIS);
        var link = new TestLink(bench, 0, TestLink.ANY_MAKER);
        link.send(Report.newBuilder());
        bench.run(100);
        leader.planner.fenceMillis = 3_000;
        bench.readMillis = proofMillis;
        bench.node(1).mute = bench.node(2).mute = true;
        bench.committing = false;
        leader.offer(1, 5_000, 0);
        bench.run(1_000);
        bench.committing = true;
        bench.run(100);
        assertThat(link.commands()).isEmpty();

        leader.cutOff = cutOff;
        bench.run(2_000);

        assertThat(link.commands()).hasSize(sent ? 1 : 0);
    }

    @Test
    void reportsAreMergedForThePlannerWhichIsToldWhenToExpectTheNextAndNoRecordIsLost() {
        strain(0, STARVED_MILLIS);
        accept(1);
        var link = new TestLink(bench, 0, TestLink.ANY_MAKER);
        for (int sent = 0; sent < 24; sent++) {
            var report = Report.newBuilder().setPeriodMs(500);
            link.send(sent == 1 ? report.addRecords(DeliveryRecord.newBuilder().setEpoch(1)) : report);
            bench.run(500);
        }

        var heard = leader.planner.heard;
        assertThat(heard)
                .hasSizeBetween(3, 4)
                .allMatch(report -> report.getPeriodMs() == 4_000 && report.getRecordsCount() == 0);
        assertThat(IntStream.range(1, heard.size()))
                .allMatch(i -> heard.get(i).getClockMs() - heard.get(i - 1).getClockMs() <= 4_000);
        assertThat(bench.log()).anyMatch(entry -> entry.getDeliveries().getSlotsCount() == 1);
    }

    @Test
    void aScheduleIsFollowedThoughAStarvedNodeRefusesEveryTarget() {
        var trading = Bench.POOL.toBuilder().setScheduleRampMs(0);
        trading.getScheduleBuilder().getEnergyBuilder().addFromS(0).addWatts(-30_000);
        bench = new Bench(trading.build());
        leader = bench.node(0);
        strain(0, STARVED_MILLIS);
        accept(1);
        bench.run(2_000);

        for (int seq = 2; seq < 10; seq++) {
            leader.replica.turnedAway(seq);
            int before = bench.allocations().size();
            bench.run(4_000);

            assertThat(bench.allocations().stream().skip(before))
                    .flatMap(revision -> revision.getSetpoints().getWattsList())
                    .containsOnly(-30_000);
        }
        assertThat(bench.heard).extracting(Notice::getKind).doesNotContain(Notice.Kind.OPERATOR_SILENT);
        assertThat(bench.allocations())
                .as("while the target is still asked for")
                .filteredOn(revision ->
                        revision.getSeq() == 1 && revision.getPhase().getUntilUs() > revision.getDueUs())
                .extracting(Allocation::getTargetW)
                .containsOnly(5_000L);
    }

    /** The operator sends one more target, which is refused, and then falls silent. The first stands for a minute. */
    private void giveUpATargetBesideASchedule() {
        bench = new Bench(trading(60_000));
        leader = bench.node(0);
        strain(0, STARVED_MILLIS);
        accept(1);
        bench.run(2_000);
        leader.replica.turnedAway(2);
        bench.run(4_000);
    }

    private static PoolSettings trading(int keepMillis) {
        var trading = Bench.POOL.toBuilder().setScheduleRampMs(0).setKeepTargetMs(keepMillis);
        trading.getScheduleBuilder().getEnergyBuilder().addFromS(0).addWatts(-30_000);
        return trading.build();
    }

    private void restartAll() {
        IntStream.range(0, 3).forEach(bench::restart);
        bench.elect(1);
        bench.run(4_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTargetThatWasGivenUpIsWarnedOfInEachDeadlineOfItsKeep(boolean restarted) {
        giveUpATargetBesideASchedule();
        if (restarted) {
            restartAll();
        }

        for (int deadline = 0; deadline < 11; deadline++) {
            bench.heard.clear();
            bench.run(4_000);
            assertThat(bench.heard).anyMatch(notice -> NoticeKinds.isAlarm(notice) && notice.getWatts() == 5_000);
        }
        assertThat(bench.node(1).status().conditions()).doesNotContain(Condition.OPERATOR_SILENT);
        bench.run(20_000);
        bench.heard.clear();
        bench.run(20_000);
        assertThat(bench.heard).noneMatch(NoticeKinds::isAlarm);
    }

    @Test
    void itIsRecordedWithItsValueAndItsEndAfterARestartOfAll() {
        giveUpATargetBesideASchedule();
        long untilMicros = bench.allocations().getLast().getPhase().getUntilUs();
        int before = bench.allocations().size();

        restartAll();

        assertThat(bench.allocations().stream().skip(before)).isNotEmpty().allSatisfy(revision -> {
            assertThat(revision.getTargetW()).isEqualTo(5_000);
            assertThat(revision.getPhase().getUntilUs()).isEqualTo(untilMicros);
            assertThat(revision.getAllocatedW()).isEqualTo(-30_000);
        });
    }

    @Test
    void aLongerKeepDoesNotBringItBackOnceItHasHadItsTime() {
        giveUpATargetBesideASchedule();
        bench.run(70_000);
        int before = bench.allocations().size();
        bench.heard.clear();

        bench.nodes.forEach(node -> node.replica.define(2, trading(300_000), Bench.UNITS));
        bench.run(10_000);
        assertThat(bench.heard).noneMatch(NoticeKinds::isAlarm);
        restartAll();

        assertThat(bench.allocations().stream().skip(before))
                .isNotEmpty()
                .allMatch(revision -> revision.getPhase().getUntilUs() <= revision.getProposedUs());
    }

    @Test
    void aStarvedLeaderRefusesNoTargetForASilenceThatMayBeItsOwn() {
        strain(0, STARVED_MILLIS);
        bench.node(1).mute = bench.node(2).mute = true;
        bench.run(1_500);

        accept(1);
    }
}
