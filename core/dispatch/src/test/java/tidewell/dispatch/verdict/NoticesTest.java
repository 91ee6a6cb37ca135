package tidewell.dispatch.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.Bench;
import tidewell.planner.model.Outlook;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Notice;

class NoticesTest {
    private final Bench bench = new Bench();

    @Test
    void theCoordinatorsVerdictSilencesFollowersThatCannotTell() {
        bench.node(1).planner.outlook = new Outlook.Open();
        bench.answer(0, 1, 50_000);
        bench.run(6_000);
        assertThat(bench.nodes).allMatch(node -> node.notices.isEmpty());
    }

    @Test
    void replicasThatRunOnlyNowAndThenStillTellInTime() {
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        bench.answer(0, 1, 50_000);
        for (int turn = 0; turn < 5; turn++) {
            stall(695);
        }
        // The next turn would come after the deadline.
        assertThat(bench.node(0).notices).extracting(Notice::getEpoch).containsOnly(1L);
    }

    @Test
    void onePauseDoesNotBringTheLastCallForward() {
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        bench.answer(0, 1, 50_000);
        stall(2_000);
        bench.run(1_500);
        assertThat(bench.nodes).allMatch(node -> node.notices.isEmpty());
    }

    @Test
    void aFollowerThatGotTheEntryLateCountsItsWayAndSpeaksInTime() {
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        bench.run(2_000);
        bench.node(1).cutOff = true;
        bench.answer(0, 1, 50_000);
        bench.run(600);
        bench.node(1).cutOff = false;
        bench.run(2_850);
        bench.node(0).paused = true;
        bench.run(100);
        assertThat(bench.node(1).notices).isEmpty();

        bench.run(250);
        assertThat(bench.node(1).notices).extracting(Notice::getEpoch).containsExactly(1L);
    }

    @Test
    void aTargetsWayToTheCoordinatorCountsOnSlowLinks() {
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        bench.delayMillis = 400;
        bench.run(2_000);
        bench.node(1).offer(1, 50_000, 0);
        bench.run(3_800);

        assertThat(bench.node(0).notices).extracting(Notice::getEpoch).containsExactly(1L);
    }

    @Test
    void aReplicaThatCatchesUpAtATargetsLastCallSeesThatItIsSettled() {
        bench.node(1).planner.outlook = new Outlook.Open();
        bench.node(1).cutOff = true;
        bench.answer(0, 1, 50_000);
        bench.run(2_000);
        bench.answer(0, 2, 50_000);
        bench.run(1_700);
        bench.node(0).paused = true;
        bench.node(1).cutOff = false;
        bench.run(300);

        assertThat(bench.node(1).notices).isEmpty();
    }

    private void stall(long millis) {
        bench.nodes.forEach(node -> node.paused = true);
        bench.run(millis);
        bench.nodes.forEach(node -> node.paused = false);
        bench.run(5);
    }

    @Test
    void aShortfallIsToldByEveryReplicaAndLoggedOnce() {
        bench.node(0).planner.shortWatts = 20_000;
        bench.node(0).planner.outlook = new Outlook.Shortfall(20_000, "empty");
        bench.answer(0, 1, 50_000);
        bench.run(110);
        assertThat(bench.nodes)
                .allSatisfy(node ->
                        assertThat(node.notices).extracting(Notice::getWatts).containsExactly(20_000L));

        bench.run(3_000);
        assertThat(bench.log()).filteredOn(Entry::hasNotice).hasSize(1);
    }

    @Test
    void leaningOnSilentUnitsIsUnconfirmedEvenIfTheTargetIsMet() {
        bench.node(0).planner.heldWatts = 5_000;
        bench.answer(0, 1, 50_000);
        bench.run(110);
        assertThat(bench.node(0).notices).extracting(Notice::getKind).containsExactly(Notice.Kind.UNCONFIRMED);
    }

    @Test
    void aFollowerGivesTheNoticeThatADeadCoordinatorOwed() {
        bench.node(0).planner.heldWatts = 5_000;
        bench.answer(0, 1, 50_000);
        bench.node(0).paused = true;
        bench.run(3_900);
        assertThat(bench.node(1).notices).extracting(Notice::getKind).containsExactly(Notice.Kind.UNCONFIRMED);
    }

    @Test
    void aReplicaOutOfTouchDoesNotTakeItsDeafnessForAShortfall() {
        bench.node(0).planner.outlook = new Outlook.Open();
        bench.node(1).planner.outlook = new Outlook.Shortfall(20_000, "units are out of reach");
        bench.answer(0, 1, 50_000);
        bench.nodes.forEach(node -> node.paused = true);
        bench.node(1).paused = false;
        bench.run(3_900);
        assertThat(bench.node(1).notices).extracting(Notice::getKind).containsExactly(Notice.Kind.UNCONFIRMED);
    }

    @Test
    void aFollowerThatHasJustStartedDoesNotTakeUnheardUnitsForAShortfall() {
        bench.run(20_000);
        bench.restart(1).planner.outlook = new Outlook.Shortfall(20_000, "too few");
        bench.node(0).planner.outlook = new Outlook.Open();
        bench.answer(0, 1, 50_000);
        bench.run(3_400);
        bench.node(0).paused = true;
        bench.run(500);
        assertThat(bench.node(1).notices).extracting(Notice::getKind).containsExactly(Notice.Kind.UNCONFIRMED);
    }

    @Test
    void aTargetThatSatInASocketStillGetsItsNoticeInTime() {
        bench.answer(0, 1, 50_000);
        bench.run(2_000 + 900);
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        bench.answer(0, 2, 60_000);
        bench.run(3_900 - 900);
        assertThat(bench.node(0).notices).extracting(Notice::getEpoch).containsExactly(2L);
    }

    @Test
    void aTargetThatWasStalledThroughAnOutageIsJudgedAtOnce() {
        bench.answer(0, 1, 50_000);
        bench.run(2 * 2_000 + 3_500);
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        bench.answer(0, 3, 60_000);
        bench.run(400);
        assertThat(bench.node(0).notices).extracting(Notice::getEpoch).containsExactly(2L);
    }

    @Test
    void theNextSeqThatWasStalledThroughAFailoverGetsItsNoticeInTime() {
        bench.answer(0, 1, 50_000);
        bench.run(2_000);
        bench.elect(1);
        bench.run(2_900);
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        bench.answer(1, 2, 60_000);
        bench.run(4_000 - 2_950);
        assertThat(bench.node(1).notices).extracting(Notice::getEpoch).containsExactly(2L);
    }

    @Test
    void aTargetThatWasStalledForOverAPeriodIsDatedByTheNext() {
        bench.answer(0, 1, 50_000);
        bench.run(2_000 + 2_900);
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        bench.answer(0, 2, 60_000);
        bench.node(0).offer(3, 70_000, 900);
        bench.run(4_000 - 2_950);
        assertThat(bench.node(0).notices).extracting(Notice::getEpoch).containsExactly(2L);
    }

    @Test
    void twoTargetsInARowThatSatInASocketBothGetTheirNoticesInTime() {
        bench.answer(0, 1, 50_000);
        bench.run(2_000 + 600);
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        bench.answer(0, 2, 60_000);
        bench.run(2_000);
        bench.answer(0, 3, 70_000);
        bench.run(4_000 - 600);
        assertThat(bench.node(0).notices).extracting(Notice::getEpoch).containsExactly(2L, 3L);
    }

    @Test
    void aReplicaThatHasNotAppliedThePoolsSettingsStillKeepsTheDeadline() {
        bench.committing = false;
        Bench.Node restarted = bench.restart(1);
        restarted.planner.outlook = new Outlook.Open();
        bench.node(0).offer(1, 50_000, 900);
        bench.run(1);
        bench.node(0).paused = true;
        bench.committing = true;
        bench.run(3_000);
        assertThat(restarted.notices).extracting(Notice::getEpoch).containsExactly(1L);
    }

    @Test
    void theFirstTargetAfterARestartIsJudgedEarly() {
        bench.answer(0, 1, 50_000);
        List.of(0, 1, 2).forEach(id -> bench.restart(id).planner.outlook = new Outlook.Open());
        bench.elect(1);
        bench.run(3_000);
        bench.answer(1, 2, 60_000);
        bench.run(2_000);
        assertThat(bench.node(1).notices).extracting(Notice::getEpoch).contains(2L);
    }

    @Test
    void aFollowerSpeaksInTimeWhenItNeverLearnsOfTheCommit() {
        bench.committing = false;
        bench.node(0).offer(1, 50_000, 500);
        bench.run(1);
        bench.node(0).paused = true;
        bench.run(3_400);
        assertThat(bench.node(1).notices).extracting(Notice::getKind).containsExactly(Notice.Kind.UNCONFIRMED);
    }

    @Test
    void aNoticeReachesTheLogThoughItsTargetWasOverwrittenByARetry() {
        warnOfATargetThatIsThenLost();
        bench.answer(1, 1, 50_000);
        bench.run(1_500);

        assertThat(bench.log()).filteredOn(Entry::hasNotice).isNotEmpty();
    }

    @Test
    void aNoticeOfATargetThatWasNeverAcceptedIsNotHeldAgainstTheNext() {
        warnOfATargetThatIsThenLost();
        bench.answer(1, 2, 50_000);
        bench.run(1_500);

        assertThat(bench.log()).filteredOn(Entry::hasNotice).isEmpty();
    }

    private void warnOfATargetThatIsThenLost() {
        bench.committing = false;
        bench.node(0).offer(1, 50_000, 0);
        bench.run(3_900);
        assertThat(bench.node(1).notices).extracting(Notice::getSeq).containsExactly(1L);
        bench.loseUncommitted();
        bench.elect(1);
        bench.committing = true;
        bench.run(2_000);
    }

    @Test
    void aCoordinatorThatWakesSaysNothingOfTargetsThatItsSuccessorJudged() {
        bench.node(0).planner.outlook = new Outlook.Open();
        bench.answer(0, 1, 50_000);
        bench.node(0).paused = true;
        bench.elect(1);
        bench.run(8_000);
        bench.node(0).paused = false;
        bench.elect(0);
        bench.run(1_900);
        assertThat(bench.nodes).allMatch(node -> node.notices.isEmpty());
    }

    @Test
    void aTargetThatEveryNodeSleptThroughIsOwnedUpTo() {
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        bench.answer(0, 1, 50_000);
        bench.nodes.forEach(node -> node.paused = true);
        bench.run(6_000);
        bench.nodes.forEach(node -> node.paused = false);
        bench.run(200);
        bench.answer(0, 2, 50_000);
        assertThat(bench.node(0).notices).extracting(Notice::getEpoch).containsExactly(1L);
    }

    @Test
    void aSuccessorThatGotATargetLateStillSpeaksBeforeItsDeadline() {
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        bench.node(1).cutOff = true;
        bench.answer(0, 1, 50_000);
        bench.run(1_500);
        bench.node(1).cutOff = false;
        bench.run(1);
        bench.node(0).paused = true;
        bench.node(2).paused = true;
        bench.elect(1);
        bench.run(2_450);
        assertThat(bench.node(1).notices).extracting(Notice::getEpoch).containsExactly(1L);
    }

    @Test
    void targetsThatOutlivedAllTheirWatchersAreOwnedUpToHoweverManyTheyAre() {
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        List.of(1, 2, 3, 4).forEach(seq -> bench.answer(0, seq, 50_000));
        bench.node(0).paused = true;
        bench.node(0).cutOff = true;
        Bench.Node successor = bench.restart(1);
        bench.restart(2);
        bench.elect(1);
        bench.run(2_000);
        bench.answer(1, 5, 50_000);
        assertThat(successor.notices).extracting(Notice::getEpoch).contains(1L, 2L, 3L, 4L);
    }

    @Test
    void aCoordinatorThatCannotCommitDoesNotBlameTheOperator() {
        bench.answer(0, 1, 40_000);
        bench.committing = false;
        bench.run(15_000);
        assertThat(bench.node(0).notices).isEmpty();
    }

    @Test
    void aSilentOperatorIsToldAndThePoolRampsToZero() {
        bench.answer(0, 1, 40_000);
        bench.run(30_000);

        assertThat(bench.allocations())
                .extracting(Allocation::getAllocatedW)
                .containsExactly(40_000L, 30_000L, 20_000L, 10_000L, 0L, 0L);
        assertThat(bench.allocations()).allMatch(step -> step.getAllocatedW() + step.getShortW() == 40_000);
        assertThat(bench.node(2).notices).extracting(Notice::getKind).containsExactly(Notice.Kind.OPERATOR_SILENT);
    }
}
