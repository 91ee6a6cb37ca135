package tidewell.dispatch.planning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static tidewell.protocol.log.Notice.Kind.MET;
import static tidewell.protocol.log.Notice.Kind.OPERATOR_SILENT;
import static tidewell.protocol.log.Notice.Kind.RESTORED;
import static tidewell.protocol.log.Notice.Kind.SHORT;
import static tidewell.protocol.log.Notice.Kind.UNCONFIRMED;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.Bench;
import tidewell.dispatch.TestLink;
import tidewell.dispatch.host.Answer;
import tidewell.planner.model.Outlook;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Notice;

/** A target that stands for long is judged for as long. */
class TargetInForceTest {
    private static final Outlook DERATED = new Outlook.Shortfall(20_000, "derated");

    private final Bench bench = new Bench(
            Bench.POOL.toBuilder().setPeriodMs(60_000).setKeepTargetMs(120_000).build());

    @Test
    void everyReplicaSaysOnceThatATargetWasMetAndNamesItsSeq() {
        bench.answer(0, 17, 50_000);
        bench.run(30_000);

        assertThat(bench.nodes)
                .allSatisfy(node -> assertThat(node.verdicts)
                        .extracting(Notice::getKind, Notice::getSeq)
                        .containsExactly(tuple(MET, 17L)));
        assertThat(bench.log()).noneMatch(Entry::hasNotice);
    }

    @Test
    void aLapseIsToldAtOnceAgainWhileItLastsAndWhenItEnds() {
        bench.answer(0, 1, 50_000);
        bench.run(16_000);
        bench.nodes.forEach(node -> node.planner.lapse = DERATED);
        bench.run(600);
        assertThat(bench.nodes).allMatch(node -> node.notices.size() == 1);

        bench.run(7_500);
        assertThat(bench.node(1).status().alarm())
                .map(alarm -> alarm.getWatts())
                .contains(20_000L);
        bench.nodes.forEach(node -> node.planner.lapse = null);
        bench.run(10_000);

        assertThat(bench.node(2).verdicts)
                .extracting(Notice::getKind)
                .containsExactly(MET, SHORT, SHORT, SHORT, RESTORED);
        assertThat(bench.node(2).notices)
                .extracting(Notice::getRepeat)
                .hasSize(3)
                .doesNotContain(0)
                .doesNotHaveDuplicates()
                .isSorted();
        assertThat(bench.log()).filteredOn(Entry::hasNotice).hasSize(3);
        assertThat(bench.nodes)
                .allMatch(node -> node.status().alarm().isEmpty()
                        && node.status().awaiting().isEmpty());
    }

    /** Or power from before the later one was due could prove it. */
    @Test
    void aProposalThatWasLostLendsItsTimeToNoLaterTargetOfTheSameValue() {
        bench.committing = false;
        bench.node(0).offer(1, 50_000, 0);
        bench.run(100);
        bench.loseUncommitted();
        bench.elect(1);
        bench.committing = true;
        bench.run(3_000);

        long dueMillis = bench.node(0).nowMillis();
        assertThat(bench.answer(1, 2, 50_000)).isEqualTo(new Answer.Accepted(1));
        bench.run(100);

        assertThat(bench.node(0).planner.dueMillis).isGreaterThanOrEqualTo(dueMillis);
    }

    @Test
    void aProofThatLateMetersDisproveDoesNotDelayTheWarning() {
        bench.answer(0, 1, 50_000);
        bench.run(16_000);
        bench.run(2_500);
        // Only now do the meters show that the lapse began 2.5 s ago.
        for (int age = 2_500; age < 3_900; age += 10) {
            bench.node(0).planner.proofAgeMillis = age;
            bench.run(10);
        }

        assertThat(bench.node(0).notices).extracting(Notice::getKind).containsExactly(UNCONFIRMED);
    }

    @Test
    void aFollowerTellsOfALapseWhenTheCoordinatorIsGone() {
        bench.answer(0, 1, 50_000);
        bench.run(16_000);
        bench.node(0).paused = true;
        bench.node(1).planner.lapse = DERATED;
        bench.run(3_900);

        assertThat(bench.node(1).notices).extracting(Notice::getKind).containsExactly(UNCONFIRMED);
    }

    @Test
    void theCoordinatorsProofsSilenceAFollowerThatHasNoneEvenAfterItsPause() {
        bench.node(1).planner.lapse = DERATED;
        bench.answer(0, 1, 50_000);
        bench.run(10_000);
        bench.node(1).paused = true;
        bench.run(10_000);
        bench.node(1).paused = false;
        bench.run(10_000);

        assertThat(bench.nodes).allMatch(node -> node.notices.isEmpty());
    }

    @Test
    void aTargetThatARestartOfAllDropsIsToldAndShown() {
        bench.answer(0, 1, 50_000);
        bench.run(14_000);
        List.of(0, 1, 2).forEach(bench::restart);
        bench.elect(0);
        bench.run(3_900);

        assertThat(bench.node(0).notices).extracting(Notice::getKind).containsOnly(UNCONFIRMED);
        bench.run(30_000);
        assertThat(bench.node(0).notices).extracting(Notice::getKind).endsWith(SHORT);
        assertThat(bench.nodes).allMatch(node -> node.status().alarm().isPresent());
        assertThat(bench.answer(0, 1, 50_000)).isEqualTo(new Answer.Accepted(1, true));
    }

    @Test
    void aTargetFromBeforeALongOutageOfAllNoLongerStands() {
        bench.answer(0, 1, 50_000);
        bench.run(14_000);
        assertThat(bench.node(0).status().targetStands()).isTrue();

        bench.nodes.forEach(node -> node.paused = true);
        bench.time.skip(3_600_000);
        List.of(0, 1, 2).forEach(bench::restart);
        bench.elect(0);
        bench.run(2_000);

        assertThat(bench.node(0).status().operatorSilent()).isFalse();
        assertThat(bench.nodes).noneMatch(node -> node.status().targetStands());
    }

    @Test
    void aRestartedSuccessorDatesTheTargetByItsPeersClocksAndKeepsIt() {
        bench.answer(0, 1, 50_000);
        bench.run(14_000);
        bench.restart(1);
        bench.run(300);
        bench.elect(1);
        bench.run(10_000);

        assertThat(bench.allocations().getLast())
                .extracting(Allocation::getNode, Allocation::getAllocatedW)
                .containsExactly(1, 50_000L);
        assertThat(bench.nodes).allMatch(node -> node.notices.isEmpty());
    }

    @Test
    void aTargetOutlastsItsEpochsRevisionsAndStillRunsOutOnTime() {
        bench.answer(0, 7, 40_000);
        bench.run(50_000);
        var lastOfAll = bench.allocations().getLast().toBuilder().setRevision(Stamp.MAX_REVISION);
        bench.node(0)
                .propose(Entry.newBuilder()
                        .setToken(1)
                        .setAllocation(lastOfAll)
                        .build()
                        .toByteString());
        bench.run(69_000);

        assertThat(bench.allocations().getLast())
                .extracting(Allocation::getEpoch, Allocation::getSeq, Allocation::getAllocatedW)
                .containsExactly(2L, 7L, 40_000L);
        assertThat(bench.answer(1, 7, 40_000)).isEqualTo(new Answer.Accepted(1));
        bench.run(6_000);
        assertThat(bench.allocations().getLast().getAllocatedW()).isZero();
        assertThat(bench.node(2).notices).extracting(Notice::getKind).containsExactly(OPERATOR_SILENT);
        assertThat(bench.node(2).status().operatorSilent()).isTrue();
    }

    @Test
    void aRampThatBeginsBeforeTheDeadlineDoesNotGetTheTargetJudgedMet() {
        var patient = new Bench(Bench.POOL.toBuilder().setDeadlineMs(60_000).build());
        patient.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        patient.answer(0, 1, 50_000);
        patient.run(10_200);
        patient.nodes.forEach(node -> node.planner.outlook = new Outlook.Met());
        patient.run(60_000);

        assertThat(patient.node(1).verdicts).extracting(Notice::getKind).containsOnly(UNCONFIRMED, OPERATOR_SILENT);
    }

    @Test
    void aNoticeThatIsReadBackAfterARestartIsNoNews() {
        bench.node(0).planner.outlook = DERATED;
        bench.answer(0, 1, 50_000);
        bench.run(20_000);
        Bench.Node restarted = bench.restart(1);
        bench.run(100);

        assertThat(restarted.notices).singleElement().matches(Notice::getReplayed);
        assertThat(restarted.status().alarm()).isEmpty();
        assertThat(restarted.status().awaiting()).isEmpty();
    }

    @Test
    void aTargetOfZeroRunsOutLikeAnyOther() {
        bench.answer(0, 1, 0);
        bench.run(125_000);

        assertThat(bench.node(1).notices).extracting(Notice::getKind).containsExactly(OPERATOR_SILENT);
        assertThat(bench.allocations()).hasSize(2);
    }

    @Test
    void aReplicaThatIsCutOffSaysThatItCannotJudgeOnceUnitsShowThatItsTargetWasReplaced() {
        bench.answer(0, 1, 50_000);
        bench.run(5_000);
        bench.node(1).cutOff = true;
        bench.node(1).planner.lapse = DERATED;
        bench.run(3_900);
        assertThat(bench.node(1).notices).extracting(Notice::getKind).containsExactly(UNCONFIRMED);

        bench.answer(0, 2, 60_000);
        new TestLink(bench, 1, TestLink.ANY_MAKER).reportApplied(2, 0);
        bench.run(10_000);
        assertThat(bench.node(1).notices.stream().skip(1))
                .hasSize(2)
                .allMatch(notice ->
                        notice.getKind() == UNCONFIRMED && notice.getCause().contains("cannot judge"));
    }

    @Test
    void aLateCoordinatorStillGetsToSayThatTheDroppedTargetIsShort() {
        bench.answer(0, 1, 50_000);
        bench.run(14_000);
        List.of(1, 2).forEach(bench::restart);
        bench.node(0).paused = true;
        bench.run(1_000);
        bench.restart(0);
        bench.elect(0);
        bench.run(15_000);
        assertThat(bench.node(1).notices).as("while units may still hold it").hasSizeGreaterThanOrEqualTo(4);
        bench.run(8_000);

        assertThat(bench.node(1).notices).extracting(Notice::getKind).endsWith(SHORT, SHORT);
    }

    @Test
    void aTargetThatIsCutToTheAwardBeforeItsDeadlineIsNotSaidToBeMetByAFollower() {
        bench.node(0).planner.outlook = new Outlook.Open();
        bench.answer(0, 1, 50_000);
        bench.node(0).paused = true;
        var cut = bench.allocations().getLast().toBuilder()
                .setRevision(1)
                .setBeyondAwardW(20_000)
                .addOpenEpochs(1);
        bench.node(0)
                .propose(Entry.newBuilder()
                        .setToken(1)
                        .setAllocation(cut)
                        .build()
                        .toByteString());
        bench.run(3_900);

        assertThat(bench.node(1).verdicts).extracting(Notice::getKind).containsOnly(UNCONFIRMED);
    }
}
