package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.host.Answer;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.unit.Commands;

class FencingTest {
    private static final int FENCE_MILLIS = Bench.POOL.getFenceMs();

    private final Bench bench = new Bench();
    private final TestLink first = new TestLink(bench, 0, "acme").report();
    private final TestLink second = new TestLink(bench, 1, "acme").report();

    @BeforeEach
    void letSummariesFlow() {
        bench.run(200);
    }

    @Test
    void bothHoldersSendACommandAfterTheCommitAndNeitherBefore() {
        bench.committing = false;
        bench.node(0).offer(1, 5_000, 0);
        bench.run(100);
        assertThat(List.of(first, second)).allMatch(link -> link.commands().isEmpty());

        bench.committing = true;
        bench.run(1);
        assertThat(List.of(first, second)).allMatch(link -> link.commands().size() == 1);
    }

    @Test
    void aCommandDiesOnTheUnitsClockWithinTheFenceWindowOfItsProposal() {
        long proposedMillis = TestLink.UNIT_ORIGIN_MILLIS + bench.time.nowMillis();
        bench.answer(0, 1, 5_000);

        for (TestLink link : List.of(first, second)) {
            assertThat(link.commands().getFirst().getCommands(0).getApplyByMs() - proposedMillis)
                    .isBetween(FENCE_MILLIS - 120L, FENCE_MILLIS - 3L);
        }
    }

    @Test
    void aHolderThatWakesAfterTheWindowSendsNothing() {
        bench.node(1).paused = true;
        bench.answer(0, 1, 5_000);
        bench.run(FENCE_MILLIS);
        bench.node(1).paused = false;
        bench.run(100);
        assertThat(second.commands()).isEmpty();
    }

    @Test
    void aHolderThatWakesASecondAfterItsLastProofOfAMajoritySendsNothing() {
        bench.node(1).paused = true;
        bench.answer(0, 1, 5_000);
        bench.node(0).paused = true;
        bench.node(2).paused = true;
        bench.run(1_000);
        bench.node(1).paused = false;
        bench.run(100);
        assertThat(second.commands()).isEmpty();
    }

    @Test
    void aCommitThatIsMerelySlowIsStillSent() {
        bench.committing = false;
        bench.node(0).offer(1, 5_000, 0);
        bench.run(1_200);
        bench.committing = true;
        bench.run(1);
        assertThat(List.of(first, second)).allMatch(link -> link.commands().size() == 1);
    }

    @Test
    void aRestartedHolderIgnoresItsFormerClock() {
        bench.committing = false;
        bench.node(0).offer(1, 5_000, 0);
        bench.restart(1);
        bench.committing = true;
        TestLink link = new TestLink(bench, 1, "acme");
        bench.run(1);
        link.report();
        bench.run(100);
        assertThat(link.commands()).isEmpty();
    }

    @Test
    void aUnitThatRebootedSinceTheProposalIsNotSentIt() {
        bench.committing = false;
        bench.node(0).offer(1, 5_000, 0);
        bench.run(10);
        first.bootId++;
        first.report();
        bench.committing = true;
        bench.run(10);
        assertThat(first.commands()).isEmpty();
    }

    @Test
    void aSuccessorWaitsOutTheWindowAndThenIssuesARevisionOfItsOwn() {
        bench.answer(0, 1, 5_000);
        bench.elect(1);
        bench.run(FENCE_MILLIS);
        assertThat(bench.allocations()).hasSize(1);

        bench.run(10);
        assertThat(second.commands()).extracting(Commands::getToken).containsExactly(1L, 2L);
        assertThat(second.commands()).extracting(Commands::getRevision).containsExactly(0, 1);
    }

    @Test
    void aSuccessorWaitsOutAWindowThatThePlannerWidened() {
        bench.node(0).planner.fenceMillis = 3_000;
        long proposedMillis = TestLink.UNIT_ORIGIN_MILLIS + bench.time.nowMillis();
        bench.answer(0, 1, 5_000);
        assertThat(second.commands().getFirst().getCommands(0).getApplyByMs() - proposedMillis)
                .isBetween(2_850L, 2_997L);

        bench.elect(1);
        bench.run(3_000);
        assertThat(bench.allocations()).hasSize(1);

        bench.run(10);
        assertThat(bench.allocations()).extracting(Allocation::getFenceMs).containsExactly(3_000, FENCE_MILLIS);
    }

    @Test
    void aSuccessorThatRestartedWaitsFromItsStartAndDoesNotReviveAnOldTarget() {
        bench.answer(0, 1, 5_000);
        bench.run(5_000);
        bench.restart(1);
        bench.elect(1);
        bench.run(300);
        List<Answer> answers = bench.node(1).offer(2, 6_000, 0);
        bench.run(FENCE_MILLIS - 300);
        assertThat(answers).isEmpty();

        bench.run(10);
        assertThat(answers).containsExactly(new Answer.Accepted(2));
        assertThat(bench.allocations()).extracting(Allocation::getRevision).containsOnly(0);
    }

    @Test
    void aPlannedHandoverDoesNotDelayTheNextTarget() {
        bench.answer(0, 1, 5_000);
        bench.node(0).replica.handOver(2);
        bench.run(2_000);
        bench.answer(0, 2, 6_000);
        bench.run(2_000);

        List<Answer> answers = bench.node(2).offer(3, 7_000, 0);
        bench.run(2);
        assertThat(answers).containsExactly(new Answer.Accepted(3));
        assertThat(bench.allocations().getLast().getNode()).isEqualTo(2);
    }
}
