package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static tidewell.protocol.log.Notice.Kind.MET;
import static tidewell.protocol.log.Notice.Kind.RESTORED;
import static tidewell.protocol.log.Notice.Kind.SHORT;
import static tidewell.protocol.log.Notice.Kind.UNCONFIRMED;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.status.Condition;
import tidewell.planner.model.Outlook;
import tidewell.protocol.NoticeKinds;
import tidewell.protocol.log.Notice;

/** A target whose readings are late is unconfirmed at its last call, and gets its verdict when they have come. */
class LateVerdictTest {
    private static final Outlook AWAITING = new Outlook.Unconfirmed(2_000, "late meters", true);

    private final Bench bench =
            new Bench(Bench.POOL.toBuilder().setKeepTargetMs(120_000).build());

    @Test
    void itIsMetLaterAndRaisesNoAlarm() {
        awaitMeters();
        assertThat(bench.nodes).noneMatch(node -> node.status().conditions().contains(Condition.UNCONFIRMED));

        say(new Outlook.Met());
        bench.run(20_000);

        assertThat(bench.nodes)
                .allSatisfy(node ->
                        assertThat(node.verdicts).extracting(Notice::getKind).containsExactly(UNCONFIRMED, MET));
    }

    @Test
    void aShortfallThatTheReadingsShowIsToldAtOnce() {
        awaitMeters();

        say(new Outlook.Shortfall(9_000, "derated"));
        bench.run(600);

        assertThat(bench.heard).extracting(Notice::getKind).containsExactly(UNCONFIRMED, SHORT);
    }

    @Test
    void readingsThatNeverComeEndInUnprovedAndNoAlarm() {
        awaitMeters();
        bench.run(25_500);
        assertThat(bench.heard).hasSize(1);

        bench.run(1_000);

        assertThat(bench.heard)
                .extracting(Notice::getKind)
                .containsExactly(UNCONFIRMED, Notice.Kind.UNPROVED, Notice.Kind.RESTORED);
        assertThat(bench.nodes).allMatch(node -> node.status().alarm().isEmpty());
    }

    @Test
    void theLastWordComesWithinTwentySevenSecondsOfTheDeadline() {
        awaitMeters();

        bench.run(26_500);

        assertThat(bench.heard).anyMatch(notice -> !notice.getAwaitingMeters());
    }

    @Test
    void anEstimateThatTurnsAgainstItBringsAnAlarmWithAKeyOfItsOwn() {
        awaitMeters();
        say(new Outlook.Unconfirmed(9_000, "the counters show less"));
        bench.run(600);

        assertThatTheAlarmFollowed();
        assertThat(bench.nodes).allMatch(node -> node.status().conditions().contains(Condition.UNCONFIRMED));
    }

    @Test
    void aFollowerRaisesTheAlarmAndGivesTheLastWordForACoordinatorThatIsGone() {
        awaitMeters();
        bench.node(0).paused = true;
        bench.run(3_900);
        assertThat(bench.heard.getLast()).matches(NoticeKinds::isAlarm);

        bench.run(24_000);

        assertThat(bench.heard).extracting(Notice::getKind).containsOnlyOnce(Notice.Kind.UNPROVED);
    }

    @Test
    void aStandingTargetThatIsNeverProvedIsToldInEachDeadlineAndRaisesNoAlarm() {
        bench.answer(0, 1, 50_000);
        bench.run(10_000);
        bench.nodes.forEach(node -> node.planner.lapse = AWAITING);

        for (int deadline = 0; deadline < 10; deadline++) {
            bench.heard.clear();
            bench.run(4_000);
            assertThat(bench.heard).isNotEmpty().allMatch(Notice::getAwaitingMeters);
        }
    }

    @Test
    void anAlarmIsNotDroppedAsTheCopyOfAFollowersMarkThatTheCoordinatorNeverHeardOf() {
        say(AWAITING);
        bench.answer(0, 1, 50_000);
        bench.run(3_500);
        bench.node(0).paused = true;
        bench.node(1).mute = bench.node(2).mute = true;
        bench.run(300);
        assertThat(bench.heard).isNotEmpty().allMatch(Notice::getAwaitingMeters);
        bench.node(1).paused = bench.node(2).paused = true;

        say(new Outlook.Open());
        bench.node(0).paused = false;
        bench.run(100);

        assertThat(bench.heard.getLast()).matches(NoticeKinds::isAlarm).returns(0, Notice::getNode);
    }

    /** It has read the log from a snapshot on, so it knows the target only from the list of open ones. */
    @Test
    void aSuccessorThatNeverSawAMarkedTargetCallsItUnprovedAndRaisesNoAlarm() {
        awaitMeters();
        bench.node(0).planner.revisionsDue = 1;
        bench.run(500);
        bench.restartFromSnapshot(1);
        bench.run(500);
        bench.node(0).planner.revisionsDue = 1;
        bench.run(500);

        bench.elect(1);
        bench.run(3_000);

        assertThat(bench.heard)
                .noneMatch(NoticeKinds::isAlarm)
                .anyMatch(told -> told.getKind() == Notice.Kind.UNPROVED);
    }

    /** The mark of setpoints that do not sum to a target comes at once, and says nothing of how it turns out. */
    @Test
    void butItRaisesOneIfNobodyHadItsLastCall() {
        say(AWAITING);
        bench.node(0).planner.heldWatts = 10_000;
        bench.answer(0, 1, 50_000);
        bench.run(500);
        bench.node(0).planner.revisionsDue = 1;
        bench.run(500);
        bench.restartFromSnapshot(1);
        bench.run(500);

        bench.elect(1);
        bench.run(2_000);

        assertThatTheAlarmFollowedAmongOthers();
    }

    @Test
    void aLossLongAfterItsDeadlineDoesNotMakeItShort() {
        awaitMeters();
        bench.run(9_000);

        say(new Outlook.Shortfall(50_000, "all shards are out of reach"));
        bench.run(20_000);

        assertThat(bench.heard)
                .extracting(Notice::getKind)
                .containsExactly(UNCONFIRMED, Notice.Kind.UNPROVED, Notice.Kind.RESTORED);
    }

    @Test
    void aLateMetDoesNotEndALapseFromAfterItsDeadline() {
        awaitMeters();
        bench.nodes.forEach(node -> node.planner.lapse = new Outlook.Shortfall(9_000, "derated"));
        bench.run(4_000);

        say(new Outlook.Met());
        bench.run(1_000);

        assertThat(bench.heard).extracting(Notice::getKind).contains(SHORT, MET).doesNotContain(RESTORED);
    }

    @Test
    void readingsThatProveOneTargetAndRefuteTheNextBringNoRestored() {
        say(new Outlook.Unconfirmed(2_000, "wide bounds"));
        bench.nodes.forEach(node -> node.planner.outlookByEpoch.put(3L, AWAITING));
        bench.nodes.forEach(node -> node.planner.proofAgeMillis = 3_000);
        for (int seq = 1; seq <= 3; seq++) {
            bench.answer(0, seq, 50_000);
            bench.run(2_000);
        }
        bench.run(2_500);
        bench.heard.clear();

        bench.nodes.forEach(node -> node.planner.outlookByEpoch.put(2L, new Outlook.Met()));
        bench.nodes.forEach(node -> node.planner.outlookByEpoch.put(3L, new Outlook.Shortfall(9_000, "derated")));
        bench.run(1_000);

        assertThat(bench.heard).extracting(Notice::getKind).containsExactlyInAnyOrder(SHORT, MET);
    }

    @Test
    void aSuccessorThatNeverHeardOfTheMarkedNoticeFollowsItUp() {
        say(AWAITING);
        bench.answer(0, 1, 50_000);
        bench.run(3_000);
        bench.committing = false;
        bench.run(900);
        bench.loseUncommitted();
        List.of(0, 1, 2).forEach(bench::restart);
        bench.elect(1);
        bench.committing = true;

        bench.run(5_000);

        assertThatTheAlarmFollowedAmongOthers();
    }

    /** A proof's time is not in step with the ticks, and neither are two nodes' ticks with each other. */
    @Test
    void theCoordinatorSpeaksFirstWheneverItsLastProofWas() {
        for (int ageMillis = 500; ageMillis < 600; ageMillis += 10) {
            var pool = new Bench(Bench.POOL.toBuilder().setKeepTargetMs(120_000).build());
            pool.node(0).planner.proofAgeMillis = ageMillis;
            pool.delayMillis = 10;
            pool.answer(0, 1, 50_000);
            pool.run(10_000);
            pool.nodes.forEach(
                    node -> node.planner.lapse = new Outlook.Unconfirmed(1_000, "late meters", node.id == 0));

            pool.run(4_000);

            assertThat(pool.heard).as("a proof of %d ms", ageMillis).allMatch(notice -> notice.getNode() == 0);
        }
    }

    @Test
    void theCoordinatorSpeaksFirstWhenItTakesAProofBack() {
        bench.answer(0, 1, 50_000);
        bench.run(10_000);
        bench.heard.clear();
        say(new Outlook.Unconfirmed(50_000, "only the coordinator may be asked"));
        bench.node(0).planner.outlook = AWAITING;
        bench.nodes.forEach(node -> node.planner.proofAgeMillis = 3_750);

        bench.run(1_000);

        assertThat(bench.heard).singleElement().matches(Notice::getAwaitingMeters);
    }

    @Test
    void noRestoredFollowsUnprovedWhileNothingProvesThePool() {
        awaitMeters();
        bench.nodes.forEach(node -> node.planner.lapse = AWAITING);

        bench.run(40_000);

        assertThat(bench.heard)
                .extracting(Notice::getKind)
                .contains(Notice.Kind.UNPROVED)
                .doesNotContain(Notice.Kind.RESTORED);
    }

    private void awaitMeters() {
        say(AWAITING);
        bench.answer(0, 1, 50_000);
        bench.run(3_500);
        assertThat(bench.heard).isEmpty();
        bench.run(400);
        assertThat(bench.heard).singleElement().matches(Notice::getAwaitingMeters);
    }

    private void assertThatTheAlarmFollowedAmongOthers() {
        assertThat(bench.heard)
                .filteredOn(notice -> notice.getRepeat() <= 1)
                .extracting(Notice::getKind, Notice::getAwaitingMeters)
                .containsExactly(tuple(UNCONFIRMED, true), tuple(UNCONFIRMED, false));
    }

    private void say(Outlook outlook) {
        bench.nodes.forEach(node -> node.planner.outlook = outlook);
    }

    private void assertThatTheAlarmFollowed() {
        assertThat(bench.heard)
                .extracting(Notice::getKind, Notice::getAwaitingMeters, Notice::getRepeat)
                .isEqualTo(List.of(tuple(UNCONFIRMED, true, 0), tuple(UNCONFIRMED, false, 1)));
    }
}
