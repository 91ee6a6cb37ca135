package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.unit.Commands;

/** A coordinator that revised just before a target holds up its successor for little more than an election. */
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
    void theSuccessorAcceptsTheTargetSoonAfterItIsDueAndOnlyOnceTheOldCommandIsDead() {
        reviseAndReachTheNextTarget();
        bench.node(0).paused = true;
        long dueMillis = bench.time.nowMillis();
        List<Answer> answers = bench.node(2).offer(2, 6_000, 0);
        bench.run(300);
        bench.elect(1);
        while (bench.allocations().getLast().getNode() == 0) {
            bench.run(1);
        }

        assertThat(leftMillis()).singleElement().matches(left -> left < 0);
        bench.run(5);
        assertThat(answers).containsExactly(new Answer.Accepted(2));
        assertThat(bench.time.nowMillis() - dueMillis).isLessThan(450);
    }

    @Test
    void aCommandThatIsNotConfirmedGetsTheRestOfItsWindowUnderTheNextEntrys() {
        reviseAndReachTheNextTarget();
        bench.node(0).planner.slot = 1;
        bench.answer(0, 2, 6_000);
        bench.run(400);

        assertThat(leftMillis()).hasSize(2).last().matches(left -> left > 800 && left < 1_000);
    }

    @Test
    void oneThatIsConfirmedIsNotSentAgain() {
        reviseAndReachTheNextTarget();
        link.reportApplied(1, 1);
        bench.node(0).planner.slot = 1;
        bench.answer(0, 2, 6_000);
        bench.run(2_000);

        assertThat(leftMillis()).hasSize(1);
    }

    @Test
    void oneThatWasReplacedIsNotSentAgain() {
        reviseAndReachTheNextTarget();
        bench.answer(0, 2, 6_000);
        bench.run(2_000);

        assertThat(leftMillis()).hasSize(1);
    }

    @Test
    void aSuccessorsEntryOpensNothingForTheOldToken() {
        reviseAndReachTheNextTarget();
        bench.node(2).planner.slot = 1;
        bench.elect(2);
        bench.run(3_000);

        assertThat(leftMillis()).hasSize(1);
    }

    @Test
    void linksThatAreLateGetWholeWindows() {
        bench.node(0).planner.fenceMillis = Bench.POOL.getFenceMs();
        reviseAndReachTheNextTarget();

        assertThat(bench.allocations()).extracting(Allocation::getFenceMs).containsExactly(1_500, 1_500);
    }

    @Test
    void replicasOnNearbySitesKeepShortWindows() {
        assertThat(Windows.firstPartMillis(1_530, 30, 200)).isEqualTo(630);
        assertThat(Windows.firstPartMillis(1_770, 270, 200)).isEqualTo(1_770);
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
