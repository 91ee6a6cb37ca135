package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.status.Condition;
import tidewell.dispatch.wire.Alarm;
import tidewell.dispatch.wire.Assurance;
import tidewell.planner.model.Outlook;
import tidewell.protocol.NoticeKinds;

class OneAlarmForEachEpisodeTest {
    private static final Outlook OFF_TRACK = new Outlook.Unconfirmed(9_000, "some units may have tripped");

    private final Bench bench =
            new Bench(Bench.POOL.toBuilder().setKeepTargetMs(300_000).build());

    OneAlarmForEachEpisodeTest() {
        bench.run(16_000);
        bench.answer(0, 1, 50_000);
        bench.run(2_000);
    }

    @Test
    void troubleThatComesAndGoesIsOneAlarmOnEveryNodeAndTheEstimateEndsItWithoutAProof() {
        lapse(OFF_TRACK, 1_000);
        Alarm first = alarm(0).orElseThrow();
        assertThat(first.getSeverity()).isEqualTo(Alarm.Severity.WARNING);
        for (int turn = 0; turn < 5; turn++) {
            lapse(ScriptedPlanner.ON_TRACK, 3_000);
            lapse(OFF_TRACK, 1_000);
            assertThat(List.of(0, 1, 2))
                    .allMatch(node -> alarm(node).orElseThrow().getId() == first.getId());
        }

        lapse(ScriptedPlanner.ON_TRACK, 7_000);

        Alarm ended = bench.node(0).replica.watchdog().episode().newest().orElseThrow();
        assertThat(ended.getEndUs()).isGreaterThan(first.getStartUs());
        assertThat(bench.nodes).allSatisfy(node -> {
            assertThat(node.replica.watchdog().episode().newest()).contains(ended);
            assertThat(node.status().conditions()).doesNotContain(Condition.UNCONFIRMED);
        });
        lapse(OFF_TRACK, 1_000);
        assertThat(alarm(1).orElseThrow().getId()).isGreaterThan(first.getId());
    }

    @Test
    void itsCauseStandsForAWhileAndItsAmountIsOfThePresent() {
        bench.run(4_000);
        lapse(new Outlook.Shortfall(30_000, "the units lack the power"), 1_000);
        assertThat(alarm(1).orElseThrow().getWatts()).isEqualTo(30_000);

        lapse(OFF_TRACK, 1_000);
        assertThat(alarm(1).orElseThrow())
                .returns(Alarm.Cause.SHORT, Alarm::getCause)
                .returns(9_000L, Alarm::getWatts);

        lapse(ScriptedPlanner.ON_TRACK, 1_000);
        assertThat(alarm(1).orElseThrow())
                .returns(Alarm.Cause.SHORT, Alarm::getCause)
                .returns(0L, Alarm::getWatts)
                .returns("over by the estimate, and was: some units may have tripped", Alarm::getDetail);
    }

    @Test
    void aPoolThatIsAskedForFarMoreThanItSoldIsShortAndNotDark() {
        bench.answer(0, 1_000, 10 * Bench.POOL.getSoldW());
        bench.nodes.forEach(node -> node.planner.dark = true);
        bench.nodes.forEach(node -> node.planner.lapse = new Outlook.Unconfirmed(800_000, "the units lack the power"));
        bench.run(700);

        assertThat(alarm(2).orElseThrow())
                .returns(Alarm.Cause.SHORT, Alarm::getCause)
                .returns(Alarm.Severity.CRITICAL, Alarm::getSeverity);
    }

    @Test
    void aLostCoordinatorIsCriticalAfterTenSecondsAndNotOnlyAtTheNextNotice() {
        bench.node(0).paused = bench.node(1).paused = true;

        bench.run(9_500);
        assertThat(alarm(2).orElseThrow().getSeverity()).isEqualTo(Alarm.Severity.WARNING);
        bench.run(650);
        assertThat(alarm(2).orElseThrow().getSeverity()).isEqualTo(Alarm.Severity.CRITICAL);
    }

    @Test
    void aPoolThatGoesDarkIsCriticalAtOnceThoughNothingProvesItShort() {
        bench.nodes.forEach(node -> node.planner.dark = true);
        lapse(new Outlook.Unconfirmed(50_000, "no unit answers"), 700);

        assertThat(alarm(2).orElseThrow())
                .returns(Alarm.Cause.DARK, Alarm::getCause)
                .returns(Alarm.Severity.CRITICAL, Alarm::getSeverity);
        assertThat(bench.node(2).status().shortWatts()).isEqualTo(50_000);
    }

    @Test
    void aNodeThatIsCutOffDoesNotSoftenTheAlarmThatItKnew() {
        bench.nodes.forEach(node -> node.planner.dark = true);
        lapse(OFF_TRACK, 1_000);
        Alarm dark = alarm(2).orElseThrow();

        bench.node(2).cutOff = true;
        bench.run(9_000);

        assertThat(alarm(2)).contains(dark);
    }

    @Test
    void powerThatStraysAfterTheRampIsToldUntilThePoolIsAtRest() {
        bench.run(304_000);
        bench.heard.clear();

        lapse(new Outlook.Shortfall(4_000, "power is past zero"), 600);

        assertThat(bench.heard).singleElement().matches(NoticeKinds::isAlarm);
        assertThat(alarm(1).orElseThrow().getCause()).isEqualTo(Alarm.Cause.AT_RISK);
        bench.run(40_000);
        bench.heard.clear();
        bench.run(10_000);
        assertThat(bench.heard).isEmpty();
        assertThat(alarm(1)).isEmpty();
    }

    @Test
    void anOldWordThatComesLateEndsNone() {
        List<ByteString> calm = List.copyOf(bench.node(2).received);
        lapse(OFF_TRACK, 1_000);
        Alarm standing = alarm(2).orElseThrow();

        calm.forEach(message -> bench.node(2).replica.receive(0, message));

        assertThat(alarm(2)).contains(standing);
    }

    @Test
    void aSuccessorGoesOnWithTheSameAlarm() {
        lapse(OFF_TRACK, 1_000);
        long id = alarm(0).orElseThrow().getId();

        bench.node(0).paused = true;
        bench.run(500);
        bench.elect(1);
        bench.run(20_000);

        assertThat(alarm(2).orElseThrow().getId()).isEqualTo(id);
    }

    @Test
    void aCoordinatorThatIsCutOffStreamsNoneThatItsSuccessorNeverHearsOf() {
        bench.node(0).cutOff = true;
        lapse(OFF_TRACK, 1_000);
        assertThat(alarm(0)).isPresent();
        assertThat(streamed(0)).isEmpty();

        bench.elect(1);
        bench.run(1_000);
        bench.node(0).cutOff = false;
        bench.run(1_000);
        assertThat(streamed(0)).isPresent().isEqualTo(streamed(1)).isEqualTo(streamed(2));
    }

    @Test
    void oneThatIsHeldUpBeforeItHearsTheEchoKeepsTheIdThatItsFollowersStream() {
        bench.node(1).mute = bench.node(2).mute = true;
        lapse(OFF_TRACK, 700);
        long id = streamed(1).orElseThrow().getId();
        assertThat(streamed(0)).isEmpty();

        bench.node(0).paused = true;
        for (int millis = 0; millis < 5_000 && streamed(0).isEmpty(); millis += 50) {
            bench.run(50);
            bench.node(0).replica.watchdog().tickBeside(0);
        }

        assertThat(streamed(0).orElseThrow())
                .returns(Alarm.Cause.NO_COORDINATOR, Alarm::getCause)
                .returns(id, Alarm::getId);
    }

    /** After a clock that was ahead, ids are no times, and each only follows the last. */
    @Test
    void theAlarmOfANodeThatWasCutOffDoesNotSpendTheIdOfTheNextEpisode() {
        var ahead = Alarm.newBuilder().setId(bench.time.wallMicros() / 1_000 + 3_600_000);
        bench.node(0).replica.watchdog().episode().raise(ahead.setCause(Alarm.Cause.AT_RISK));
        bench.run(8_000);
        bench.node(2).cutOff = true;
        bench.run(6_000);
        assertThat(alarm(2)).isPresent();
        bench.node(2).cutOff = false;
        bench.run(2_000);

        lapse(OFF_TRACK, 1_000);

        assertThat(streamed(2)).isPresent().isEqualTo(streamed(0));
    }

    @Test
    void norDoesItStreamAnEnd() {
        lapse(OFF_TRACK, 1_000);
        lapse(ScriptedPlanner.ON_TRACK, 5_400);
        bench.node(0).cutOff = true;
        bench.run(1_000);

        assertThat(alarm(0)).isEmpty();
        assertThat(streamed(0)).isPresent().isEqualTo(alarm(1));
    }

    @Test
    void oneThatHasEndedOnANodeNeverStandsThereAgain() {
        Alarm ended = endOnNode2AndGoOnWithItOnNode1();

        assertThat(streamed(2).orElseThrow())
                .returns(false, Alarm::hasEndUs)
                .doesNotReturn(ended.getId(), Alarm::getId);
    }

    private Alarm endOnNode2AndGoOnWithItOnNode1() {
        lapse(OFF_TRACK, 1_000);
        lapse(ScriptedPlanner.ON_TRACK, 5_400);
        bench.node(1).cutOff = true;
        bench.run(1_000);
        Alarm ended = streamed(2).orElseThrow();
        assertThat(ended.hasEndUs()).isTrue();

        bench.node(0).paused = true;
        bench.node(1).cutOff = false;
        bench.elect(1);
        lapse(OFF_TRACK, 2_000);
        return ended;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theCoordinatorThenGoesOnUnderTheIdThatStandsThere(int lastToLead) {
        endOnNode2AndGoOnWithItOnNode1();
        bench.elect(lastToLead);
        bench.run(500);

        long recordedId = alarm(lastToLead).orElseThrow().getId();
        assertThat(List.of(1, 2))
                .allSatisfy(node -> assertThat(streamed(node).orElseThrow())
                        .returns(false, Alarm::hasEndUs)
                        .returns(recordedId, Alarm::getId));
    }

    /** Two timers raise one alarm. A word then ends it on one node alone, and the other comes to coordinate. */
    @Test
    void aSuccessorDoesNotKeepItsTimersIdIfAFollowerHasEndedThat() {
        bench.node(0).paused = true;
        bench.run(4_000);
        long endedId = streamed(2).orElseThrow().getId();
        assertThat(streamed(1).orElseThrow().getId()).isEqualTo(endedId);
        var calm = Assurance.newBuilder().setGivenUs(bench.time.wallMicros()).build();
        bench.node(2).replica.watchdog().assured(calm, bench.node(2).nowMillis());
        bench.run(4_500);
        long standingId = streamed(2).orElseThrow().getId();
        assertThat(standingId).isGreaterThan(endedId);

        bench.elect(1);
        lapse(OFF_TRACK, 1_000);

        assertThat(List.of(alarm(1), streamed(1), streamed(2)))
                .allSatisfy(shown -> assertThat(shown.orElseThrow())
                        .returns(Alarm.Cause.AT_RISK, Alarm::getCause)
                        .returns(standingId, Alarm::getId));
    }

    @Test
    void norDoesItComeBackUnderAnotherIdIfItsTroubleIsOver() {
        lapse(OFF_TRACK, 1_000);
        lapse(ScriptedPlanner.ON_TRACK, 5_400);
        bench.node(1).cutOff = true;
        bench.run(1_000);
        Alarm ended = streamed(2).orElseThrow();

        bench.node(0).paused = true;
        bench.node(1).cutOff = false;
        bench.elect(1);
        bench.run(2_000);
        assertThat(streamed(2).orElseThrow()).returns(true, Alarm::hasEndUs).returns(ended.getId(), Alarm::getId);
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 9_000})
    void aPoolWhoseTargetsAreAllRefusedIsCriticalUntilOneIsAccepted(int gapMillis) {
        for (int seq = 2; seq <= 4; seq++) {
            assertThat(alarm(0)).isEmpty();
            assertThat(bench.answer(1, seq, 50_000_000)).isInstanceOf(Answer.Refused.class);
            bench.run(gapMillis);
        }
        assertThat(alarm(1).orElseThrow())
                .returns(Alarm.Cause.REFUSING, Alarm::getCause)
                .returns(Alarm.Severity.CRITICAL, Alarm::getSeverity);

        bench.answer(1, 5, 50_000);
        bench.run(7_000);

        assertThat(alarm(1)).isEmpty();
    }

    @Test
    void refusalsAmongAcceptedTargetsRaiseNone() {
        for (int seq = 2; seq < 10; seq++) {
            bench.answer(0, seq, 50_000);
            for (int rival = 0; rival < 4; rival++) {
                assertThat(bench.answer(0, 0, 1_000)).isInstanceOf(Answer.Refused.class);
                bench.run(495);
            }
        }

        assertThat(bench.node(0).replica.watchdog().episode().newest()).isEmpty();
    }

    @Test
    void nodesThatLoseTheirCoordinatorRaiseTheSameAlarmWhichTurnsCritical() {
        bench.node(0).paused = true;
        bench.run(4_000);
        Alarm first = alarm(1).orElseThrow();
        assertThat(first)
                .returns(Alarm.Cause.NO_COORDINATOR, Alarm::getCause)
                .returns(Alarm.Severity.WARNING, Alarm::getSeverity)
                .returns(0L, Alarm::getWatts);

        bench.run(10_000);

        assertThat(alarm(2).orElseThrow())
                .returns(first.getId(), Alarm::getId)
                .returns(Alarm.Severity.CRITICAL, Alarm::getSeverity);
    }

    @Test
    void aFailoverAtTheLastCallOfATargetThatIsOnTrackRaisesNone() {
        bench.nodes.forEach(node -> node.planner.outlook = ScriptedPlanner.ON_TRACK);
        bench.answer(0, 2, 60_000);
        bench.run(3_300);
        bench.node(0).paused = true;
        bench.run(700);
        assertThat(bench.heard).anyMatch(notice -> notice.getEpoch() == 2 && notice.getNode() != 0);

        bench.elect(1);
        bench.run(10_000);

        assertThat(bench.heard).noneMatch(NoticeKinds::isAlarm);
    }

    @Test
    void theLateWarningsOfANodeThatWasCutOffRaiseNoneInASoundPool() {
        bench.node(2).cutOff = true;
        bench.run(10_000);
        assertThat(alarm(2)).isPresent();

        bench.node(2).cutOff = false;
        bench.run(2_000);

        assertThat(alarm(2)).isEmpty();
        assertThat(bench.node(0).replica.watchdog().episode().newest()).isEmpty();
    }

    @Test
    void theTimerSpeaksEarlyWhileEveryReplicaIsHeldUp() {
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        bench.answer(0, 2, 60_000);
        bench.nodes.forEach(node -> node.paused = true);

        for (int millis = 0; millis < 2_000; millis += 50) {
            bench.run(50);
            bench.node(0).replica.watchdog().tickBeside(0);
        }

        assertThat(bench.heard).anyMatch(notice -> notice.getSeq() == 2 && NoticeKinds.isAlarm(notice));
    }

    @Test
    void butNotAfterAPauseOfTheWholeNode() {
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        bench.answer(0, 2, 60_000);
        bench.node(1).paused = true;
        bench.run(2_500);

        bench.node(1).replica.watchdog().tickBeside(0);

        assertThat(bench.heard).noneMatch(NoticeKinds::isAlarm);
    }

    @Test
    void norWhileItHearsTheCoordinatorHoweverLateItsOwnPoolHasRun() {
        bench.nodes.forEach(node -> node.planner.outlook = ScriptedPlanner.ON_TRACK);
        bench.heard.clear();
        bench.answer(0, 2, 60_000);
        for (int millis = 0; millis < 2_900; millis += 50) {
            bench.node(1).paused = millis % 800 < 700;
            bench.run(50);
            bench.node(1).replica.watchdog().tickBeside(0);
        }

        assertThat(bench.heard).isEmpty();
    }

    /** That node must speak then, if no replica is left. */
    @Test
    void aNodeWithNoReplicaIsAssuredNoLongerThanUntilAVerdictIsOwed() {
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        bench.answer(0, 2, 60_000);
        bench.run(3_000);

        assertThat(bench.node(1).replica.watchdog().assuredUntilMillis()
                        - bench.node(1).nowMillis())
                .isBetween(500L, 1_000L);
    }

    @Test
    void aWarningThatStandsAsTheMajorityIsLostTurnsCritical() {
        lapse(OFF_TRACK, 1_000);
        long id = streamed(2).orElseThrow().getId();

        bench.node(0).paused = bench.node(1).paused = true;
        bench.run(15_000);

        assertThatNoCoordinatorIsCritical(2, id);
    }

    @Test
    void soDoesOneWhoseEndNoMajorityHeard() {
        lapse(OFF_TRACK, 1_000);
        long id = streamed(0).orElseThrow().getId();
        while (bench.node(0).replica.watchdog().episode().open().isPresent()) {
            lapse(ScriptedPlanner.ON_TRACK, 1);
        }

        bench.node(0).cutOff = true;
        bench.run(15_000);

        assertThatNoCoordinatorIsCritical(0, id);
    }

    @Test
    void andACriticalAlarmNeverTurnsIntoAWarningThen() {
        lapse(new Outlook.Shortfall(9_000, "derated"), 1_000);

        bench.node(0).paused = bench.node(1).paused = true;

        for (int second = 0; second < 15; second++) {
            bench.run(1_000);
            assertThat(streamed(2).orElseThrow().getSeverity()).isEqualTo(Alarm.Severity.CRITICAL);
        }
    }

    private void assertThatNoCoordinatorIsCritical(int node, long id) {
        assertThat(streamed(node).orElseThrow())
                .returns(id, Alarm::getId)
                .returns(false, Alarm::hasEndUs)
                .returns(Alarm.Cause.NO_COORDINATOR, Alarm::getCause)
                .returns(Alarm.Severity.CRITICAL, Alarm::getSeverity)
                .returns(50_000L, Alarm::getWatts);
    }

    private void lapse(Outlook outlook, long millis) {
        bench.nodes.forEach(node -> node.planner.lapse = outlook);
        bench.run(millis);
    }

    private Optional<Alarm> streamed(int node) {
        return bench.node(node).replica.watchdog().episode().newest();
    }

    private Optional<Alarm> alarm(int node) {
        return bench.node(node).status().alarm();
    }
}
