package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.host.Answer;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.unit.Commands;

/** A coordinator that revised just before a target holds up its successor for the rest of that revision's window. */
class QuickFailoverTest {
    private final Bench bench = new Bench();
    private final TestLink link = new TestLink(bench, 1, TestLink.ANY_MAKER).report();

    @BeforeEach
    void acceptATargetAndNearTheNext() {
        bench.run(200);
        bench.answer(0, 1, 5_000);
        bench.run(1_800);
    }

    private void reviseAndReachTheNextTarget() {
        bench.node(0).planner.revisionsDue = 1;
        bench.run(200);
    }

    /** When each copy of revision 1 dies, counted from now. */
    private List<Long> leftMillis() {
        return link.commands().stream()
                .filter(commands -> commands.getRevision() == 1)
                .map(Commands::getCommandsList)
                .map(commands ->
                        commands.getFirst().getApplyByMs() - TestLink.UNIT_ORIGIN_MILLIS - bench.time.nowMillis())
                .toList();
    }

    @Test
    void theSuccessorAcceptsTheTargetAsSoonAsTheOldCommandIsDead() {
        reviseAndReachTheNextTarget();
        bench.node(0).paused = true;
        long dueMillis = bench.time.nowMillis();
        List<Answer> answers = bench.node(2).offer(2, 6_000, 0);
        bench.run(300);
        bench.elect(1);
        while (bench.allocations().getLast().getNode() == 0) {
            bench.run(1);
        }

        assertThat(leftMillis()).singleElement().matches(left -> left < 0 && left > -50);
        bench.run(5);
        assertThat(answers).containsExactly(new Answer.Accepted(2));
        // The window began with the revision, which was a tick or more before the target.
        assertThat(bench.time.nowMillis() - dueMillis).isLessThan(Bench.POOL.getFenceMs() - 100);
    }

    @Test
    void aLeapOfTheTokenWaitsOutTheLeadersOwnCommands() {
        reviseAndReachTheNextTarget();
        bench.tokenBase = 1_000;

        assertThat(bench.answer(0, 2, 6_000)).isInstanceOf(Answer.Accepted.class);
        assertThat(leftMillis()).singleElement().matches(left -> left < 0);
    }

    @Test
    void aShortWindowGrowsWithSlowCommits() {
        var quick = new Bench(Bench.POOL.toBuilder().setFenceMs(500).build());
        quick.committing = false;
        quick.node(0).offer(1, 5_000, 0);
        quick.run(600);
        quick.committing = true;
        quick.answer(0, 2, 6_000);

        assertThat(quick.allocations().getFirst().getFenceMs()).isEqualTo(500);
        assertThat(quick.allocations().getLast().getFenceMs()).isBetween(950, 1_060);
    }

    @Test
    void aRevisionJustBeforeATargetGetsItsWholeWindow() {
        reviseAndReachTheNextTarget();

        assertThat(bench.allocations()).extracting(Allocation::getFenceMs).containsExactly(1_500, 1_500);
    }

    @Test
    void aLeaderThatHandsOverSteersUntilOnlyWhatTheLinksNeedIsLeftOfItsWindows() {
        bench.node(0).planner.fenceMillis = 400;
        bench.node(0).planner.revisionsDue = 100;
        bench.node(0).replica.handOver(2);
        bench.run(200);
        bench.answer(0, 2, 6_000);
        bench.run(1_900);

        List<Allocation> former = revisionsOfTheSecondTarget(0);
        long firstMicros = revisionsOfTheSecondTarget(2).getFirst().getProposedUs();
        assertThat(former).allMatch(revision -> revision.getFenceMs() >= 400);
        assertThat(former)
                .allMatch(revision -> revision.getProposedUs() + revision.getFenceMs() * 1_000L < firstMicros);
        assertThat(firstMicros - former.getLast().getProposedUs()).isLessThan(550_000);
    }

    @Test
    void onLinksThatNeedTheWholeWindowItHandsOverAtOnce() {
        bench.node(0).planner.fenceMillis = 1_500;
        bench.node(0).replica.handOver(2);
        bench.run(200);
        bench.answer(0, 2, 6_000);
        bench.node(0).planner.revisionsDue = 100;
        bench.run(1_900);

        assertThat(revisionsOfTheSecondTarget(0)).hasSize(1);
        assertThat(revisionsOfTheSecondTarget(2)).hasSize(1);
    }

    private List<Allocation> revisionsOfTheSecondTarget(int node) {
        return bench.allocations().stream()
                .filter(revision -> revision.getSeq() == 2 && revision.getNode() == node)
                .toList();
    }

    /** It would otherwise take the loads that they renewed for ended, and give them out again. */
    @Test
    void aSuccessorThatWasBehindKnowsWhenTheRevisionsThatItMissedWereSent() {
        bench.node(2).paused = true;
        reviseAndReachTheNextTarget();
        bench.run(3_000);
        bench.node(2).paused = false;
        bench.run(10);

        List<Long> commandedMillis = bench.node(2).plannerIfElected().commandedMillis;
        assertThat(commandedMillis).hasSize(2);
        assertThat(bench.node(2).nowMillis() - commandedMillis.getLast()).isBetween(2_900L, 3_300L);
    }

    @Test
    void aTargetThatWentToTwoCoordinatorsIsNeverSaidToBeRefused() {
        bench.node(0).paused = true;
        List<Answer> answers = bench.node(2).offer(2, Long.MAX_VALUE, 0);
        bench.elect(1);
        bench.run(100);

        assertThat(answers).singleElement().isInstanceOf(Answer.Unknown.class);
    }
}
