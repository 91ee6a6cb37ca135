package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.dispatch.notices.RepeatNumbers;
import tidewell.planner.model.Outlook;
import tidewell.protocol.NoticeKinds;
import tidewell.protocol.log.Notice;

/** A target whose first setpoints do not sum to it gets a marked notice at once. The timers watch it all the same. */
class AMarkIsNoVerdictTest {
    private static final int IN_TIME_MILLIS = 3_900;
    private static final int MARKED_MILLIS = 200;

    private final Bench bench = new Bench();

    @BeforeEach
    void markAtOnce() {
        bench.answer(0, 1, 10_000);
        bench.run(2_000);
        bench.heard.clear();
        bench.nodes.forEach(node -> node.planner.outlook = ScriptedPlanner.ON_TRACK);
        bench.node(0).planner.heldWatts = 5_000;
        bench.answer(0, 2, 50_000);
        bench.run(MARKED_MILLIS);
        assertThat(bench.heard).singleElement().matches(Notice::getAwaitingMeters);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 2_100, 2_600})
    void theLastNodeRaisesTheAlarmInTime(int lostMillis) {
        loseMajorityAt(lostMillis);

        assertThat(bench.heard).anyMatch(notice -> notice.getEpoch() == 2 && NoticeKinds.isAlarm(notice));
    }

    @Test
    void alsoIfTheCoordinatorWasJustHeardAndDidNotCallItOnTrack() {
        bench.node(0).planner.outlook = new Outlook.Open();

        loseMajorityAt(3_400);

        assertThat(bench.heard).anyMatch(notice -> notice.getEpoch() == 2 && NoticeKinds.isAlarm(notice));
    }

    /** A word that is any younger at the last call cannot be told from that of a coordinator that lives. */
    @ParameterizedTest
    @ValueSource(ints = {2_800, 3_000, 3_250})
    void alsoIfItWasLostLateAndItsSetpointsNeededAnotherRevision(int lostMillis) {
        bench.node(0).planner.shortWatts = 10_000;
        bench.node(0).planner.revisionsDue = 1;

        loseMajorityAt(lostMillis);

        assertThat(bench.heard).anyMatch(notice -> notice.getEpoch() == 2 && NoticeKinds.isAlarm(notice));
    }

    @Test
    void withItsCoordinatorOnTrackNothingMoreIsSaid() {
        bench.run(6_000);

        assertThat(bench.heard).hasSize(1);
    }

    private void loseMajorityAt(int millis) {
        bench.run(millis - MARKED_MILLIS);
        bench.node(0).paused = bench.node(1).paused = true;
        bench.run(IN_TIME_MILLIS - millis);
    }

    @Test
    void aCoordinatorThatIsElectedAgainJustAfterItsRestartPutsOffNoWarning() {
        var lacking = new Bench();
        lacking.answer(0, 1, 50_000);
        lacking.run(4_500);
        lacking.node(0).planner.lapse = new Outlook.Shortfall(20_000, "derated");
        lacking.node(0).planner.revisionsDue = 1;
        lacking.run(3_000);
        assertThat(lacking.heard).anyMatch(NoticeKinds::isAlarm);

        lacking.restart(0).followLog();
        lacking.node(0).planner.lapse = ScriptedPlanner.ON_TRACK;
        lacking.elect(0);
        lacking.heard.clear();
        lacking.run(1_500);

        assertThat(lacking.heard).anyMatch(notice -> !notice.getReplayed() && !RepeatNumbers.isVerdict(notice));
    }
}
