package tidewell.dispatch.lead;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.dispatch.Bench;
import tidewell.dispatch.ScriptedPlanner;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.status.Condition;
import tidewell.planner.model.Outlook;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Order;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Steps;
import tidewell.testkit.ExpectedToFail;

/** The control room's orders override the operator, until the pool is given back. */
@Tag("slow")
class ControlRoomOrdersTest {
    private static final PoolSettings TRADING = Bench.POOL.toBuilder()
            .setScheduleRampMs(0)
            .setSchedule(Schedule.newBuilder()
                    .setEnergy(Steps.newBuilder().addFromS(0).addWatts(-30_000)))
            .build();

    private Bench bench = new Bench();

    private Order.Builder order(Order.Kind kind) {
        return Order.newBuilder()
                .setKind(kind)
                .setBy("admin ada")
                .setAfter(bench.node(1).status().order().getNumber());
    }

    private Order.Builder manual(long watts, long seconds) {
        return order(Order.Kind.MANUAL).setWatts(watts).setUntilUs(bench.time.wallMicros() + seconds * 1_000_000);
    }

    private Answer give(Order.Builder order) {
        var answers = new ArrayList<Answer>();
        bench.node(1).replica.order(order.build(), answers::add);
        bench.run(500);
        return answers.getFirst();
    }

    private long allocatedWatts() {
        return bench.allocations().getLast().getAllocatedW();
    }

    private static void assertRefused(Answer answer, Answer.Cause cause) {
        assertThat(answer)
                .isInstanceOfSatisfying(
                        Answer.Refused.class,
                        refused -> assertThat(refused.cause()).isEqualTo(cause));
    }

    private void restartAll(boolean fromSnapshots) {
        IntStream.range(0, 3).forEach(fromSnapshots ? bench::restartFromSnapshot : bench::restart);
        bench.elect(2);
        bench.run(5_000);
    }

    @Test
    void aStoppedPoolComesToRestWithinAMinuteWhateverItsDeadline() {
        bench = new Bench(Bench.POOL.toBuilder().setDeadlineMs(300_000).build());
        bench.answer(0, 1, 50_000);
        give(order(Order.Kind.STOP));

        reviseForSeconds(60);
        int revisions = bench.allocations().size();
        reviseForSeconds(30);

        assertThat(bench.allocations()).hasSize(revisions);
        assertThat(bench.node(0).status().atRest()).isTrue();
    }

    private void reviseForSeconds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            bench.nodes.forEach(node -> node.planner.revisionsDue = 1);
            bench.run(1_000);
        }
    }

    @Test
    void aSeqThatWasRefusedLongAgoCountsAgainstNoFreshTarget() {
        bench.answer(0, 1, 10_000);
        give(order(Order.Kind.STOP));
        assertRefused(bench.answer(0, 9, 10_000), Answer.Cause.OVERRIDDEN);
        give(order(Order.Kind.RESUME));
        bench.run(12_000);

        assertThat(bench.answer(1, 2, 10_000)).isInstanceOf(Answer.Accepted.class);
    }

    @Test
    void aTargetThatWasHeldUpThroughAStopIsRefusedThoughItStatesNoAge() {
        bench.answer(0, 1, 10_000);
        give(order(Order.Kind.STOP));
        assertRefused(bench.answer(0, 3, 10_000), Answer.Cause.OVERRIDDEN);
        give(order(Order.Kind.RESUME));

        assertRefused(bench.answer(1, 2, 90_000), Answer.Cause.OVERRIDDEN);
        assertThat(allocatedWatts()).isZero();
        assertThat(bench.answer(1, 4, 10_000)).isInstanceOf(Answer.Accepted.class);
    }

    @Test
    void alsoByASuccessor() {
        bench.answer(0, 1, 10_000);
        give(order(Order.Kind.STOP));
        assertRefused(bench.answer(0, 3, 10_000), Answer.Cause.OVERRIDDEN);
        give(order(Order.Kind.RESUME));
        bench.elect(1);
        bench.run(2_000);

        assertRefused(bench.answer(1, 2, 90_000), Answer.Cause.OVERRIDDEN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alsoAfterARestartOfAllUnderTheStopButNotForEver(boolean fromSnapshots) {
        bench.answer(0, 1, 10_000);
        give(order(Order.Kind.STOP));
        assertRefused(bench.answer(0, 900, 10_000), Answer.Cause.OVERRIDDEN);
        bench.run(100);
        restartAll(fromSnapshots);
        give(order(Order.Kind.RESUME));

        assertRefused(bench.answer(1, 2, 90_000), Answer.Cause.OVERRIDDEN);
        bench.run(4_000);
        assertThat(bench.answer(1, 4, 10_000)).isInstanceOf(Answer.Accepted.class);
    }

    @Test
    void aStoppedPoolWhoseUnitsGoOnKeepsItsAlarm() {
        bench.answer(0, 1, 60_000);
        give(order(Order.Kind.STOP));
        bench.nodes.forEach(node -> node.planner.lapse = new Outlook.Unconfirmed(-60_000, "the units go on"));
        bench.run(90_000);

        assertThat(bench.node(1).status().alarm()).isPresent();
    }

    @Test
    void soHasOneThatNeverHadATargetUntilTheyStop() {
        bench.nodes.forEach(node -> node.planner.lapse = new Outlook.Unconfirmed(-60_000, "the units go on"));
        bench.run(10_000);
        assertThat(bench.node(1).status().alarm()).isPresent();
        assertThat(bench.node(1).notices)
                .extracting(Notice::getWatts)
                .containsOnly(-60_000L)
                .hasSizeGreaterThan(1);

        bench.nodes.forEach(node -> node.planner.lapse = null);
        bench.run(10_000);
        assertThat(bench.node(1).status().alarm()).isEmpty();
    }

    @Test
    void noManualTargetIsTakenWhileAllUnitsAreUnderTest() {
        long nowSecond = bench.node(0).wallSeconds();
        var tested = Bench.POOL.toBuilder();
        tested.getPrequalificationBuilder().setUnits(2).setFromS(nowSecond + 20).setUntilS(nowSecond + 600);
        bench = new Bench(tested.build());

        assertRefused(give(manual(50_000, 60)), Answer.Cause.INVALID);
        assertThat(give(order(Order.Kind.STOP))).isInstanceOf(Answer.Accepted.class);
    }

    @Test
    void aStopEndsTargetAndScheduleAtOnceAndTheOperatorIsToldWithNoAlarm() {
        bench = new Bench(TRADING);
        bench.answer(0, 1, 50_000);
        bench.run(1_000);

        give(order(Order.Kind.STOP));

        assertThat(allocatedWatts()).isZero();
        for (int seq = 2; seq < 40; seq++) {
            assertRefused(bench.answer(seq % 3, seq, 50_000), Answer.Cause.OVERRIDDEN);
            bench.run(2_000);
            assertThat(bench.node(2).status().alarm()).isEmpty();
        }
        assertThat(allocatedWatts()).isZero();
        assertThat(bench.node(2).notices).extracting(Notice::getKind).containsExactly(Notice.Kind.OVERRIDDEN);
        assertThat(bench.node(2).status().conditions())
                .contains(Condition.STOPPED)
                .doesNotContain(Condition.OPERATOR_SILENT);
        assertThat(bench.node(0).status().atRest()).isTrue();
    }

    @Test
    void aSetpointMustBeNewerThanTheResumeAndNotJustTheStop() {
        bench.answer(0, 1, 50_000);
        give(order(Order.Kind.STOP));
        bench.run(20_000);

        give(order(Order.Kind.RESUME));

        assertThat(bench.lastTarget(2).loggedForMillis()).isBetween(0L, 600L);
    }

    @Test
    void aResumeAsksForATargetAlsoIfThePoolHasHadNone() {
        give(manual(10_000, 600));
        give(order(Order.Kind.RESUME));
        bench.run(20_000);

        assertThat(bench.node(2).status().conditions()).contains(Condition.OPERATOR_SILENT);
    }

    @Test
    void aStopLoadsNoUnitWhateverThePlannerWantsUntilItIsResumed() {
        bench.answer(0, 1, 50_000);
        bench.node(0).planner.heldWatts = 1_000;

        give(order(Order.Kind.STOP));
        assertThat(bench.allocations().getLast().getSetpoints().getWattsList()).containsExactly(0);

        give(order(Order.Kind.RESUME));
        bench.answer(0, 2, 50_000);
        assertThat(bench.allocations().getLast().getSetpoints().getWattsList()).containsExactly(49_000);
    }

    @Test
    void aResumeBringsBackTheScheduleAndNoOldTargetAndTheOperatorCountsOn() {
        bench = new Bench(TRADING);
        bench.answer(0, 1, 50_000);
        give(order(Order.Kind.STOP));
        bench.run(2_000);

        give(order(Order.Kind.RESUME));

        assertThat(allocatedWatts()).isEqualTo(-30_000);
        assertThat(bench.lastTarget(1).followed()).isFalse();
        assertThat(bench.node(2).notices.getLast().getKind()).isEqualTo(Notice.Kind.OPERATOR_SILENT);
        List<Answer> dueBefore = bench.node(0).offer(2, 70_000, 1_000);
        bench.run(100);
        assertRefused(dueBefore.getFirst(), Answer.Cause.OVERRIDDEN);
        assertThat(bench.answer(1, 2, 40_000)).isInstanceOf(Answer.Accepted.class);
        assertThat(allocatedWatts()).isEqualTo(10_000);
    }

    @Test
    void aManualTargetIsHeldAndJudgedUnderNoSeqAndRampsDownAtItsEnd() {
        bench.answer(0, 1, 50_000);
        bench.run(1_000);

        give(manual(-20_000, 60));
        bench.run(59_000);

        assertThat(bench.allocations())
                .filteredOn(Allocation::hasOrder)
                .hasSizeGreaterThan(25)
                .allMatch(revision -> revision.getAllocatedW() == -20_000);
        assertThat(bench.node(2).verdicts)
                .filteredOn(notice -> notice.getEpoch() > 1)
                .hasSizeGreaterThan(25)
                .noneMatch(Notice::hasSeq);
        assertThat(bench.answer(0, 1, 50_000)).isEqualTo(new Answer.Accepted(1, true));
        bench.run(1_000);
        assertThat(allocatedWatts()).isEqualTo(-15_000);
        bench.run(4_000);
        assertThat(allocatedWatts()).isZero();
        assertThat(bench.answer(1, 2, 40_000)).isInstanceOf(Answer.Accepted.class);
    }

    @Test
    void aLongKeepDoesNotOutlastAManualTargetsEnd() {
        bench = new Bench(Bench.POOL.toBuilder().setKeepTargetMs(3_600_000).build());
        var order = manual(20_000, 10);

        give(order);
        bench.run(15_000);

        assertThat(allocatedWatts()).isZero();
        assertThat(bench.allocations().getFirst().getPhase().getUntilUs()).isEqualTo(order.getUntilUs());
    }

    @Test
    void aManualTargetThatIsMissedRaisesTheAlarm() {
        bench.node(0).planner.shortWatts = 20_000;
        bench.node(0).planner.outlook = new Outlook.Shortfall(20_000, "too few");

        give(manual(50_000, 60));
        bench.run(4_000);

        assertThat(bench.node(2).status().alarm()).isPresent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bothOutliveAFailoverAndARestartOfAll(boolean fromSnapshots) {
        bench = new Bench(TRADING);
        give(manual(50_000, 600));
        bench.elect(2);
        bench.run(20_000);
        assertThat(allocatedWatts()).isEqualTo(20_000);
        restartAll(fromSnapshots);
        bench.run(20_000);
        assertThat(allocatedWatts()).isEqualTo(20_000);
        assertThat(bench.node(0).status().standingWatts()).isEqualTo(50_000);

        give(order(Order.Kind.STOP));
        restartAll(fromSnapshots);

        assertRefused(bench.answer(0, 1, 5_000), Answer.Cause.OVERRIDDEN);
        assertThat(allocatedWatts()).isZero();
        give(order(Order.Kind.RESUME));
        assertThat(allocatedWatts()).isEqualTo(-30_000);
    }

    @Test
    void anOrderThatWasHeldUpUndoesNoLaterOneAndARetryIsNoNewOrder() {
        var heldUp = manual(50_000, 600);
        var stop = order(Order.Kind.STOP);

        assertThat(List.of(give(stop), give(stop))).containsOnly(new Answer.Accepted(1));
        assertRefused(give(heldUp), Answer.Cause.CONFLICT);
        give(order(Order.Kind.RESUME));
        bench.answer(0, 1, 5_000);
        restartAll(true);

        assertRefused(give(heldUp), Answer.Cause.CONFLICT);
        assertRefused(give(stop), Answer.Cause.CONFLICT);
    }

    @Test
    void aResumeThatASuccessorCommitsIsTold() {
        bench.answer(0, 1, 50_000);
        give(order(Order.Kind.STOP));
        bench.run(20_000);
        bench.committing = false;
        bench.node(0).replica.order(order(Order.Kind.RESUME).build(), _ -> {});
        bench.run(50);

        bench.node(0).paused = true;
        bench.elect(2);
        bench.committing = true;
        bench.run(5_000);

        assertThat(bench.heard).extracting(Notice::getKind).containsOnlyOnce(Notice.Kind.OPERATOR_SILENT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noSuccessorTellsOfAManualTargetAgain(boolean fromSnapshots) {
        give(manual(50_000, 600));
        bench.run(5_000);

        bench.elect(1);
        bench.run(5_000);
        restartAll(fromSnapshots);

        assertThat(bench.heard).extracting(Notice::getKind).containsOnlyOnce(Notice.Kind.OVERRIDDEN);
    }

    @Test
    void mistakesChangeNothing() {
        for (var order : List.of(manual(100_001, 60), manual(1, 0), manual(1, 90_000), order(Order.Kind.RESUME))) {
            assertRefused(give(order), Answer.Cause.INVALID);
        }

        assertThat(bench.allocations()).isEmpty();
    }

    @Test
    void aNoticeThatAwaitsTheMetersOfAWindDownHasALastWord() {
        bench.answer(0, 1, 60_000);
        give(order(Order.Kind.STOP));
        bench.nodes.forEach(node -> node.planner.lapse = ScriptedPlanner.ON_TRACK);
        bench.run(60_000);

        assertThat(bench.heard).anyMatch(notice -> notice.getEpoch() == 2 && notice.getAwaitingMeters());
        assertThat(bench.heard.getLast())
                .matches(last -> last.getEpoch() == 2 && last.getKind() == Notice.Kind.UNPROVED);
    }

    /** The operator has sent a target every 2 s all along, and its next one is a second away. */
    @Test
    @ExpectedToFail("X327")
    void aResumeDoesNotCallAnOperatorSilentThatIsSending() {
        bench.answer(0, 1, 50_000);
        give(order(Order.Kind.STOP));
        for (int seq = 2; seq < 12; seq++) {
            bench.run(2_000);
            bench.answer(0, seq, 50_000);
        }

        give(order(Order.Kind.RESUME));
        bench.run(500);

        assertThat(bench.node(0).status().conditions()).doesNotContain(Condition.OPERATOR_SILENT);
    }
}
