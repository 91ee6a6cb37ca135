package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.status.PoolFigures;
import tidewell.planner.model.Figures;
import tidewell.planner.model.Outlook;
import tidewell.protocol.log.Notice;
import tidewell.protocol.unit.Report;

class OnlyTheLeaderEstimatesTest {
    private static final int PERIOD_MILLIS = 500;
    private static final int SETPOINT_WATTS = 5_000;

    private final Bench bench = new Bench();
    private final TestLink link = new TestLink(bench, 0, "acme");
    private final Bench.Node leader = bench.node(0);
    private final Bench.Node follower = bench.node(2);

    OnlyTheLeaderEstimatesTest() {
        report(21_000);
    }

    @Test
    void aFollowerHasNoPlanner() {
        offerAndRun(5_000);

        assertThat(follower.status().ready()).isTrue();
        assertThat(follower.replica.troubles(0, 1)).isEmpty();
        assertThat(leader.replica.troubles(0, 1)).isPresent();
        assertThat(follower.planner.timesMade).isZero();
    }

    @Test
    void aSuccessorHearsTheLastSecondsAsItsLeaderDid() {
        bench.elect(2);
        bench.run(100);

        assertThat(follower.planner.heard).hasSizeBetween(14, 17);
        assertThat(leader.planner.heard).endsWith(follower.planner.heard.toArray(Report[]::new));
    }

    @Test
    void aFormerLeaderKeepsItsPlannerUntilItCouldMakeAnother() {
        bench.elect(2);
        report(5_000);
        assertThat(leader.plannerIfElected().timesMade).isOne();

        report(13_000);
        assertThat(leader.plannerIfElected().timesMade).isEqualTo(2);
        assertThat(leader.planner.heard).hasSizeBetween(14, 17);
    }

    @Test
    void aSlowSuccessorHoldsATargetUntilItHasHeardAllThatCameMeanwhileToo() {
        offerAndRun(0);
        for (int i = 0; i < 8; i++) {
            leader.planner.revisionsDue = 1;
            report(PERIOD_MILLIS);
        }
        report(2_000);
        follower.planner.whileHearing = () -> {
            assertThat(bench.allocations().getLast().getSeq()).isOne();
            bench.time.skip(60);
        };
        bench.elect(2);

        List<Answer> answers = follower.offer(2, SETPOINT_WATTS, 0);
        int heardAtOnce = follower.planner.heard.size();
        new TestLink(bench, 2, "acme").send(Report.newBuilder().setDeliveredW(77));
        bench.run(300);

        assertThat(heardAtOnce).isBetween(1, 3);
        assertThat(follower.planner.heard.getLast().getDeliveredW()).isEqualTo(77);
        assertThat(answers).singleElement().isInstanceOf(Answer.Accepted.class);
    }

    @Test
    void oneThatWouldNeedOverThreeSecondsReadsOnlyTheLastReportsAndTakesTheTargetThatCameFirst() {
        assertThat(offerToASlowSuccessor(45)).singleElement().isInstanceOf(Answer.Accepted.class);

        assertThat(follower.planner.heard).hasSize(3);
        assertThat(leader.planner.heard).endsWith(follower.planner.heard.toArray(Report[]::new));
    }

    @Test
    void aStillSlowerOneReadsJustOne() {
        offerToASlowSuccessor(170);

        assertThat(follower.planner.heard).containsExactly(leader.planner.heard.getLast());
    }

    @Test
    void oneThatIsSlowButInTimeReadsAll() {
        assertThat(offerToASlowSuccessor(10)).singleElement().isInstanceOf(Answer.Accepted.class);

        assertThat(follower.planner.heard).hasSizeBetween(75, 85);
    }

    @Test
    void oneThatNeedsOverThreeSecondsEvenSoAnswersInTimeAndTakesTheNextTarget() {
        List<Answer> answers = offerToASlowSuccessor(190);

        assertThat(answers).singleElement().isInstanceOf(Answer.Refused.class);
        assertThat(bench.allocations().getLast().getSeq()).isOne();
        assertThat(bench.answer(2, 3, SETPOINT_WATTS)).isInstanceOf(Answer.Accepted.class);
    }

    /** It has kept 80 reports. Gives the answers of the first 3 s. */
    private List<Answer> offerToASlowSuccessor(int millisForAReport) {
        offerAndRun(0);
        for (int i = 0; i < 200; i++) {
            link.send(Report.newBuilder().setSetpointW(SETPOINT_WATTS).setDeliveredW(SETPOINT_WATTS));
            bench.run(100);
        }
        follower.planner.whileHearing = () -> bench.time.skip(millisForAReport);
        bench.elect(2);
        List<Answer> answers = follower.offer(2, SETPOINT_WATTS, 0);
        var inTime = new ArrayList<Answer>();
        bench.time.schedule(() -> inTime.addAll(answers), 3_000);
        bench.run(3_000);
        return inTime;
    }

    @Test
    void aFollowerShowsItsLeadersFiguresThroughAFailoverAndThenThatItKnowsNone() {
        Figures none = Figures.NONE;
        leader.planner.figures =
                new Figures(2, 2, 1_234, 0, 0, none.up(), none.down(), List.of(new Figures.Maker("acme", 2, 0, 0)));
        bench.run(1_100);
        assertThat(follower.status().figures().deliveredWatts()).isEqualTo(1_234);

        leader.paused = true;
        bench.run(1_400);
        assertThat(follower.status().ready()).isFalse();
        assertThat(follower.status().figures().deliveredWatts()).isEqualTo(1_234);

        bench.run(PoolFigures.PATIENCE_MILLIS);
        assertThat(follower.status().figures().deliveredWatts()).isZero();
        assertThat(follower.status().figures().makers()).containsExactly(new Figures.Maker("acme", 0, 2, 0, 2));
    }

    @Test
    void itDoesNotContradictAVerdictThatItsCoordinatorGivesAtTheLastCall() {
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        offerAndRun(3_660);

        leader.planner.outlook = new Outlook.Met();
        bench.run(500);

        assertThat(follower.verdicts).extracting(Notice::getKind).containsExactly(Notice.Kind.MET);
    }

    @Test
    void itWarnsInTimeWheneverItsCoordinatorIsLost() {
        for (int lostMillis = 3_300; lostMillis <= 3_660; lostMillis += 40) {
            var story = new OnlyTheLeaderEstimatesTest();
            story.bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
            story.offerAndRun(lostMillis);

            story.leader.paused = true;
            story.bench.run(3_800 - lostMillis);

            assertThat(story.follower.notices).as("lost at %d ms", lostMillis).isNotEmpty();
        }
    }

    private void offerAndRun(int millis) {
        leader.offer(1, SETPOINT_WATTS, 0);
        bench.run(millis);
    }

    private void report(int forMillis) {
        for (int passed = 0; passed < forMillis; passed += PERIOD_MILLIS) {
            link.send(Report.newBuilder().setSetpointW(SETPOINT_WATTS).setDeliveredW(SETPOINT_WATTS));
            bench.run(PERIOD_MILLIS);
        }
    }
}
