package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static tidewell.protocol.log.Notice.Kind.MET;
import static tidewell.protocol.log.Notice.Kind.SHORT;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.model.Outlook;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Steps;

class LimitToAwardTest {
    @Test
    void whatLiesBeyondTheAwardIsNotDeliveredAndIsNeverCalledMet() {
        Bench bench = awarded(true);

        bench.answer(0, 1, 40_100);
        bench.run(2_000);
        bench.answer(0, 2, -5_000);
        bench.run(2_000);

        assertThat(bench.allocations())
                .extracting(Allocation::getTargetW, Allocation::getAllocatedW)
                .containsOnly(tuple(40_100L, 40_000L), tuple(-5_000L, 0L));
        assertThat(bench.node(1).verdicts)
                .extracting(Notice::getKind, Notice::getWatts)
                .containsExactly(tuple(Notice.Kind.UNCONFIRMED, 100L), tuple(SHORT, -5_000L));
    }

    @Test
    void aStandingTargetIsCutAndToldWhenItsAwardEnds() {
        Bench bench = awarded(true);

        bench.answer(0, 1, 30_000);
        bench.run(26_000);

        assertThat(bench.allocations().getLast().getAllocatedW()).isZero();
        assertThat(bench.node(1).verdicts).extracting(Notice::getKind).startsWith(MET, SHORT);
        assertThat(bench.node(1).status().shortWatts()).isEqualTo(30_000);
    }

    /** The proofs were of the part that was followed, and power has never been near what the operator asked. */
    @Test
    void aProofUnderACutDoesNotPutOffTheNextWarning() {
        Bench bench = awarded(true);
        bench.answer(0, 1, -30_000);
        bench.run(3_000);
        bench.node(0).planner.lapse = bench.node(0).planner.outlook = ScriptedPlanner.ON_TRACK;
        bench.answer(0, 2, 30_000);
        bench.heard.clear();

        bench.run(950);

        assertThat(bench.heard).extracting(Notice::getKind).contains(Notice.Kind.UNCONFIRMED);
    }

    @Test
    void withoutTheLimitTheWholeTargetIsFollowed() {
        Bench bench = awarded(false);

        bench.answer(0, 1, 90_000);

        assertThat(bench.allocations().getLast().getAllocatedW()).isEqualTo(90_000);
    }

    @Test
    void aTargetWhoseAwardBeginsBeforeItsDeadlineIsNotCalledShort() {
        Bench bench = awarded(true, 0, 40_000);
        bench.run(18_000);

        bench.answer(0, 1, 30_000);
        bench.run(4_000);

        assertThat(bench.allocations().getLast().getAllocatedW()).isEqualTo(30_000);
        assertThat(bench.heard)
                .extracting(Notice::getKind)
                .startsWith(Notice.Kind.UNCONFIRMED)
                .doesNotContain(SHORT);
    }

    @Test
    void aSmallCutDoesNotHideTheLossOfAllUnits() {
        Bench bench = awarded(true);
        bench.answer(0, 1, 45_000);
        bench.run(2_000);
        bench.nodes.forEach(node -> node.planner.lapse = new Outlook.Unconfirmed(40_000, "no unit answers"));

        for (int seq = 2; seq <= 3; seq++) {
            bench.answer(0, seq, 45_000);
            bench.run(1_950);
        }

        assertThat(bench.heard).extracting(Notice::getWatts).contains(5_000L, 45_000L);
    }

    @Test
    void doubtsOfTheFollowedPartAndTheCutAreBothToldInEachDeadline() {
        Bench bench = awarded(true, 40_000, 40_000);
        bench.answer(0, 1, 60_000);
        bench.node(0).planner.lapse = new Outlook.Unconfirmed(10_000, "some units may have tripped");

        for (int deadline = 0; deadline < 10; deadline++) {
            bench.run(4_000);
            assertThat(bench.heard)
                    .extracting(Notice::getKind, Notice::getWatts)
                    .contains(tuple(SHORT, 20_000L), tuple(Notice.Kind.UNCONFIRMED, 30_000L));
            bench.heard.clear();
        }
    }

    /** Power is inside the corridor throughout, since that reaches back to the target before. */
    @ParameterizedTest
    @CsvSource({"40400, 30400", "50000, 40000"})
    void aMissOfThePartThatIsFollowedIsToldByTheDeadline(long targetWatts, long toldWatts) {
        Bench bench = awarded(true);
        bench.nodes.forEach(node -> node.planner.outlookByEpoch.put(1L, new Outlook.Shortfall(30_000, "derated")));

        bench.answer(0, 1, targetWatts);
        bench.run(2_000);
        bench.answer(0, 2, 0);
        bench.run(1_900);

        assertThat(bench.heard)
                .extracting(Notice::getSeq, Notice::getKind, Notice::getWatts)
                .contains(tuple(1L, SHORT, toldWatts));
    }

    @Test
    void orOnceLateMetersShowItEvenToASuccessor() {
        Bench bench = awarded(true);
        bench.nodes.forEach(
                node -> node.planner.outlookByEpoch.put(1L, new Outlook.Unconfirmed(30_000, "meters are late", true)));
        bench.answer(0, 1, 50_000);
        bench.run(2_000);
        bench.answer(0, 2, 0);
        bench.elect(1);
        bench.run(4_000);
        assertThat(bench.heard).extracting(Notice::getWatts).containsOnly(10_000L, 0L);

        bench.nodes.forEach(node -> node.planner.outlookByEpoch.put(1L, new Outlook.Shortfall(30_000, "derated")));
        bench.run(1_000);

        assertThat(bench.heard)
                .extracting(Notice::getSeq, Notice::getKind, Notice::getWatts)
                .contains(tuple(1L, SHORT, 40_000L));
    }

    /** The planner then judges by the whole target, so its lack has the cut in it. */
    @Test
    void aCutThatEndsAfterTheDeadlineIsNotCountedTwice() {
        Bench bench = awarded(true, 20_000, 60_000);
        bench.run(15_000);
        bench.node(0).planner.outlook = new Outlook.Unconfirmed(5_000, "meters are late", true);
        bench.answer(0, 1, 50_000);
        bench.run(6_000);
        assertThat(bench.allocations().getLast().getAllocatedW()).isEqualTo(50_000);

        bench.node(0).planner.outlook = new Outlook.Shortfall(35_000, "slow");
        bench.run(1_000);

        assertThat(bench.heard).extracting(Notice::getWatts).contains(35_000L).allMatch(watts -> watts <= 35_000);
    }

    @Test
    void norIsTheRampDownTakenForThePartThatIsFollowed() {
        var bench = new Bench(Bench.POOL.toBuilder()
                .setLimitToAward(true)
                .setSchedule(Schedule.newBuilder()
                        .setUp(Steps.newBuilder().addFromS(0).addWatts(20_000)))
                .build());
        bench.node(0).planner.outlook = new Outlook.Unconfirmed(5_000, "meters are late", true);
        bench.answer(0, 1, 50_000);
        bench.run(10_300);

        bench.node(0).planner.outlookByEpoch.put(1L, new Outlook.Shortfall(-5_000, "above the ramp"));
        bench.answer(0, 2, 0);
        bench.run(2_000);

        assertThat(bench.heard).noneMatch(notice -> notice.getCause().contains("above the ramp"));
    }

    @Test
    void aCutIsNoLongerToldOnceItsTargetHasRunOut() {
        var schedule = Schedule.newBuilder()
                .setUp(Steps.newBuilder().addFromS(0).addWatts(10_000))
                .setEnergy(Steps.newBuilder().addFromS(0).addWatts(20_000));
        var bench = new Bench(Bench.POOL.toBuilder()
                .setLimitToAward(true)
                .setScheduleRampMs(0)
                .setSchedule(schedule)
                .build());
        bench.answer(0, 1, 50_000);

        bench.run(40_000);

        assertThat(bench.heard)
                .extracting(Notice::getKind)
                .containsSubsequence(SHORT, Notice.Kind.OPERATOR_SILENT)
                .endsWith(Notice.Kind.OPERATOR_SILENT, Notice.Kind.RESTORED);
        assertThat(bench.nodes)
                .allMatch(node -> node.status().alarm().isEmpty()
                        && node.status().awaiting().isEmpty());
    }

    /** The pool is proved to be on the part that it follows, and has yet to leave that for its schedule. */
    @Test
    void aCutOfTheKeepBringsNoRestoredUntilADeadlineAfterTheLogEndsTheTarget() {
        var pool = Bench.POOL.toBuilder()
                .setLimitToAward(true)
                .setKeepTargetMs(120_000)
                .setScheduleRampMs(0)
                .setSchedule(Schedule.newBuilder()
                        .setUp(Steps.newBuilder().addFromS(0).addWatts(10_000))
                        .setEnergy(Steps.newBuilder().addFromS(0).addWatts(20_000)));
        var bench = new Bench(pool.build());
        bench.answer(0, 1, 50_000);
        bench.run(40_000);

        bench.nodes.forEach(
                node -> node.replica.define(2, pool.setKeepTargetMs(10_000).build(), Bench.UNITS));
        bench.run(3_900);
        assertThat(bench.heard)
                .extracting(Notice::getKind)
                .contains(Notice.Kind.OPERATOR_SILENT)
                .doesNotContain(Notice.Kind.RESTORED);

        bench.run(4_000);
        assertThat(bench.heard.getLast().getCause()).contains("back on its schedule");
    }

    @Test
    void aSuccessorDoesNotDoubtWhatItsPredecessorHasJudged() {
        Bench bench = awarded(true);
        bench.node(1).planner.outlookByEpoch.put(1L, new Outlook.Unconfirmed(30_000, "it came too late"));
        bench.answer(0, 1, 41_000);
        bench.run(2_000);
        bench.answer(0, 2, 0);
        bench.run(4_000);

        bench.elect(1);
        bench.run(4_000);

        assertThat(bench.heard).noneMatch(notice -> notice.getCause().contains("came too late"));
    }

    @Test
    void aCutTargetThatRunsOutBeforeItsDeadlineIsJudgedBeforeTheRamp() {
        var bench = new Bench(Bench.POOL.toBuilder()
                .setLimitToAward(true)
                .setDeadlineMs(30_000)
                .setSchedule(Schedule.newBuilder()
                        .setUp(Steps.newBuilder().addFromS(0).addWatts(40_000)))
                .build());
        bench.node(0).planner.outlookByEpoch.put(1L, new Outlook.Shortfall(30_000, "derated"));

        bench.answer(0, 1, 50_000);
        bench.run(11_000);

        assertThat(bench.heard).extracting(Notice::getWatts).contains(40_000L);
    }

    /** The award has fallen, and power has not come down to it yet. */
    @ParameterizedTest
    @ValueSource(longs = {0, 60_000})
    void powerBeyondTheAwardIsNotCountedAsMissing(long laterWatts) {
        Bench bench = awarded(true, 10_000, laterWatts);
        bench.run(18_000);
        bench.nodes.forEach(node -> node.planner.lapse = new Outlook.Shortfall(-35_000, "the units are slow"));

        bench.answer(0, 1, 50_000);
        bench.run(100);

        assertThat(bench.heard)
                .extracting(Notice::getKind, Notice::getWatts)
                .containsExactly(tuple(Notice.Kind.UNCONFIRMED, 5_000L));
    }

    /** 40 kW upward for the next 20 s, and nothing downward. */
    private static Bench awarded(boolean limited) {
        return awarded(limited, 40_000, 0);
    }

    private static Bench awarded(boolean limited, long firstWatts, long laterWatts) {
        long nowSecond = new Bench().node(0).wallSeconds();
        var up = Steps.newBuilder()
                .addAllFromS(List.of(nowSecond - 1, nowSecond + 20))
                .addAllWatts(List.of(firstWatts, laterWatts));
        return new Bench(Bench.POOL.toBuilder()
                .setKeepTargetMs(120_000)
                .setLimitToAward(limited)
                .setSchedule(Schedule.newBuilder().setUp(up))
                .build());
    }
}
