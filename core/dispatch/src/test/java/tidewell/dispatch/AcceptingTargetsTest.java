package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Offer;
import tidewell.dispatch.state.PoolState;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;

class AcceptingTargetsTest {
    private final Bench bench = new Bench();

    @Test
    void aTargetIsAcceptedOnlyOnceCommitted() {
        bench.committing = false;
        List<Answer> answers = bench.node(0).offer(1, 5_000, 0);
        bench.run(500);
        assertThat(answers).isEmpty();

        bench.committing = true;
        bench.run(1);
        assertThat(answers).containsExactly(new Answer.Accepted(1));
    }

    @Test
    void aTargetThatNeverCommitsIsUnknownAndOneBehindItIsRefused() {
        bench.committing = false;
        List<Answer> first = bench.node(0).offer(1, 5_000, 0);
        List<Answer> second = bench.node(0).offer(2, 6_000, 0);
        bench.run(2_500);

        assertThat(first).singleElement().isInstanceOf(Answer.Unknown.class);
        assertThat(second).singleElement().isInstanceOf(Answer.Refused.class);
        assertThat(bench.allocations()).extracting(Allocation::getSeq).containsExactly(1L);
    }

    /** On slow links each revision that went first would hold it up for a round trip. */
    @Test
    void aTargetBehindOthersThatAreRefusedGoesBeforeAnyRevision() {
        bench.committing = false;
        bench.node(0).offer(1, 5_000, 0);
        for (int retry = 0; retry < 8; retry++) {
            bench.node(0).offer(2, 6_000, 3_100);
        }
        bench.node(0).offer(3, 7_000, 0);
        bench.node(0).planner.revisionsDue = 3;

        bench.committing = true;
        bench.run(1_000);

        assertThat(bench.allocations()).extracting(Allocation::getSeq).startsWith(1L, 3L);
    }

    @Test
    void aRetryOnAnyNodeGetsTheSameEpoch() {
        assertThat(bench.answer(1, 10, 5_000)).isEqualTo(new Answer.Accepted(1));
        assertThat(bench.answer(0, 11, 6_000)).isEqualTo(new Answer.Accepted(2));
        assertThat(bench.answer(2, 10, 5_000)).isEqualTo(new Answer.Accepted(1, true));
        assertThat(bench.allocations()).hasSize(2);
    }

    @Test
    void soDoesOneThatHasBecomeAbsurdSince() {
        bench.answer(0, 10, 90_000);
        bench.nodes.forEach(node ->
                node.replica.define(2, Bench.POOL.toBuilder().setSoldW(100).build(), Bench.UNITS));
        bench.run(500);

        assertThat(bench.answer(1, 10, 90_000)).isEqualTo(new Answer.Accepted(1));
        assertRefused(bench.answer(1, 11, 90_000), Answer.Cause.INVALID);
    }

    @Test
    void anOldSeqOrAnotherValueIsAConflict() {
        bench.answer(0, 10, 5_000);
        assertRefused(bench.answer(1, 9, 5_000), Answer.Cause.CONFLICT);
        assertRefused(bench.answer(1, 10, 5_001), Answer.Cause.CONFLICT);
    }

    @Test
    void wattsTakenForKilowattsAreRefused() {
        assertRefused(bench.answer(0, 1, 1_000 * Bench.POOL.getSoldW()), Answer.Cause.INVALID);
        assertRefused(bench.answer(0, 1, Long.MIN_VALUE), Answer.Cause.INVALID);
    }

    @Test
    void aCutOffNodeRefusesNewTargetsAndDoesNotConfirmOldOnes() {
        bench.answer(0, 1, 5_000);
        bench.node(0).cutOff = true;
        assertThat(bench.answer(0, 1, 5_000)).isInstanceOf(Answer.Unknown.class);

        bench.run(1_000);
        assertRefused(bench.answer(0, 2, 6_000), Answer.Cause.UNAVAILABLE);
        assertRefused(bench.answer(1, 2, 6_000), Answer.Cause.UNAVAILABLE);
    }

    @Test
    void aForwardedTargetThatWaitedOutTheCoordinatorsPauseHasAllItsAge() {
        bench.node(0).paused = true;
        bench.node(1).offer(1, 5_000, 0);
        bench.run(600);
        bench.node(0).paused = false;
        bench.run(300);
        assertThat(bench.allocations().getFirst().getAgeMs()).isBetween(600, 620);

        bench.node(0).paused = true;
        bench.node(1).offer(2, 5_000, 0);
        bench.run(3_100);
        bench.node(0).paused = false;
        bench.run(300);
        assertThat(bench.allocations()).extracting(Allocation::getSeq).containsOnly(1L);
    }

    /** The echoes leave one message's delay in doubt, which counts against the deadline, and must not count as requested. */
    @Test
    void aForwardedTargetIsRecordedAsDueWhenItWas() {
        bench.delayMillis = 150;
        bench.restart(1);
        bench.run(3_000);
        long dueMicros = bench.time.wallMicros() - 40_000;
        bench.node(1).offer(1, 5_000, 40);
        bench.run(500);

        assertThat(bench.allocations().getFirst().getAgeMs()).isGreaterThanOrEqualTo(340);
        assertThat(bench.allocations().getFirst().getDueUs()).isEqualTo(dueMicros);
    }

    /** A node that is no replica passed it on, in at most 300 ms. Its wall clock says 10, or is an hour off. */
    @ParameterizedTest
    @CsvSource({"10, 10", "-3600000, 0", "3600000, 300"})
    void aWallClockDatesATargetOnlyWithinItsDoubt(long byWallMillis, long recordedAgeMillis) {
        long nowMicros = bench.time.wallMicros();
        var offer = new Offer(1, 5_000, 300).afterWayOfAtMost(300, nowMicros - byWallMillis * 1_000, nowMicros);
        bench.node(1).replica.offer(offer, _ -> {});
        bench.run(100);

        assertThat(bench.allocations().getFirst().getAgeMs()).isGreaterThanOrEqualTo(300);
        assertThat(bench.allocations().getFirst().getDueUs()).isEqualTo(nowMicros - recordedAgeMillis * 1_000);
    }

    @Test
    void aTargetIsHeldThroughTheLongestFenceWait() {
        var slow = new Bench(
                Bench.POOL.toBuilder().setFenceMs(3_000).setDeadlineMs(8_000).build());
        slow.answer(0, 1, 5_000);
        slow.elect(1);
        slow.run(100);

        List<Answer> answers = slow.node(1).offer(2, 6_000, 0);
        slow.run(2_850);
        assertThat(answers).as("within 3 s").singleElement().isInstanceOf(Answer.Unknown.class);
        slow.run(150);

        assertThat(slow.allocations().getLast().getSeq()).as("with no retry").isEqualTo(2);
        assertThat(slow.answer(1, 2, 6_000)).isEqualTo(new Answer.Accepted(2));
    }

    @Test
    void aTargetTooOldForATimelyNoticeIsRefused() {
        assertRefused(bench.node(0).offer(1, 50_000, 3_100).getFirst(), Answer.Cause.INVALID);
        bench.run(100);
        assertThat(bench.allocations()).isEmpty();
    }

    @Test
    void aRestartedCoordinatorRefusesALateRetryThatItCannotTime() {
        bench.answer(0, 1, 5_000);
        List.of(0, 1, 2).forEach(bench::restart);
        bench.elect(1);
        bench.run(3_000);
        assertRefused(bench.node(1).offer(2, 6_000, 1_800).getFirst(), Answer.Cause.INVALID);
        assertThat(bench.answer(1, 3, 7_000)).isEqualTo(new Answer.Accepted(2));
    }

    @Test
    void aTargetThatIsOvertakenIsRecordedButMovesNothing() {
        bench.node(0).offer(1, 5_000, 0);
        List<Answer> answers = bench.node(0).offer(2, 50_000, 0);
        bench.node(0).offer(3, 6_000, 0);
        bench.run(200);

        assertThat(answers).containsExactly(new Answer.Accepted(2, true));
        assertThat(bench.allocations())
                .extracting(step -> step.getSetpoints().getSlotsCount())
                .containsExactly(1, 0, 1);
        assertThat(bench.node(1).notices)
                .singleElement()
                .returns(Notice.Kind.UNCONFIRMED, Notice::getKind)
                .returns(44_000L, Notice::getWatts);
    }

    @Test
    void aTargetThatLayInASocketPastItsDeadlineIsRefusedWhenANewerOneShowsIt() {
        bench.answer(0, 1, 5_000);
        bench.run(1_000);
        bench.committing = false;
        bench.node(0).offer(2, 5_000, 0);
        bench.run(1_000 + 2_000 + 3_500);
        List<Answer> answers = bench.node(0).offer(3, 50_000, 0);
        bench.node(0).offer(4, 6_000, 0);
        bench.committing = true;
        bench.run(200);

        assertThat(answers).singleElement().isInstanceOf(Answer.Refused.class);
        assertThat(bench.allocations())
                .extracting(Allocation::getSeq)
                .contains(4L)
                .doesNotContain(3L);
    }

    @Test
    void onSlowLinksAnOvertakenTargetIsRefusedAndCostsNoCommit() {
        bench.delayMillis = 400;
        bench.run(4_000);
        bench.node(0).offer(1, 5_000, 0);
        List<Answer> answers = bench.node(0).offer(2, 50_000, 0);
        bench.node(0).offer(3, 6_000, 0);
        bench.run(200);

        assertRefused(answers.getFirst(), Answer.Cause.CONFLICT);
        assertThat(bench.allocations()).extracting(Allocation::getSeq).containsExactly(1L, 3L);
    }

    @Test
    void aSnapshotCarriesTheAcceptedTargets() {
        bench.answer(0, 10, 5_000);
        List<ByteString> snapshot = bench.node(0).replica.snapshot();
        assertThat(bench.node(1).replica.snapshot()).isEqualTo(snapshot);

        var restored = new PoolState();
        assertThat(restored.restore(snapshot, restored::apply)).isEmpty();
        assertThat(restored.accepted(10).orElseThrow().getEpoch()).isEqualTo(1);
        assertThat(restored.roster().named("u1")).contains(Bench.UNITS.get(1));
        assertThat(restored.snapshot()).isEqualTo(snapshot);
    }

    private static void assertRefused(Answer answer, Answer.Cause cause) {
        assertThat(answer)
                .isInstanceOfSatisfying(
                        Answer.Refused.class,
                        refused -> assertThat(refused.cause()).isEqualTo(cause));
    }
}
