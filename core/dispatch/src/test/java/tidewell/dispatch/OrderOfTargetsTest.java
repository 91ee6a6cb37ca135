package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Offer;
import tidewell.dispatch.lead.TargetIntake;
import tidewell.dispatch.state.PoolState;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Notice;

/** A target that was sent before an accepted one never takes effect after it. */
class OrderOfTargetsTest {
    private final Bench bench = new Bench();

    /** Sends these seqs a period apart, and gives those that were accepted. */
    private List<Long> acceptedOf(long... seqs) {
        List<Long> accepted = new ArrayList<>();
        for (long seq : seqs) {
            bench.run(2_000);
            if (bench.answer(1, seq, 7_000) instanceof Answer.Accepted) {
                accepted.add(seq);
            }
        }
        return accepted;
    }

    private Answer setpoint(long seq, long watts, long id) {
        var answers = new ArrayList<Answer>();
        bench.node(1).replica.offer(new Offer(seq, watts, 0, id), answers::add);
        bench.run(1_000);
        return answers.getFirst();
    }

    /** As a congested link lets them go. They look just like an operator that has started again. */
    @Test
    void staleTargetsThatComeAtTheOperatorsPaceAfterASilenceAreRefused() {
        List.of(1, 2, 10, 12).forEach(seq -> bench.answer(0, seq, 5_000));
        bench.run(169_000);

        assertThat(acceptedOf(3, 4, 5, 6, 7, 8, 9, 10, 11)).isEmpty();
        assertThat(bench.allocations()).extracting(Allocation::getSeq).isSorted();
    }

    @Test
    void anOperatorThatHasLostItsCountIsToldWhereToGoOnAndIsFollowedAtOnce() {
        bench.answer(0, 1_000_000_000_000L, 5_000);

        for (int node = 0; node < 3; node++) {
            assertThat(bench.answer(node, 1, 7_000))
                    .isInstanceOfSatisfying(
                            Answer.Refused.class,
                            refused -> assertThat(refused.lastSeq()).isEqualTo(OptionalLong.of(1_000_000_000_000L)));
        }
        assertThat(bench.answer(1, 1_000_000_000_001L, 7_000)).isEqualTo(new Answer.Accepted(2));
    }

    @Test
    void theHighestSeqThatAMistakeCanReachLeavesRoomToCountOn() {
        long highest = 1L << 62;

        assertThat(acceptedOf(PoolState.MAX_SEQ, highest + 1, highest, highest + 1, highest + 1_000_000, 1))
                .containsExactly(highest, highest + 1, highest + 1_000_000);
    }

    @Test
    void aLateRepeatDoesNotBringBackAHeldSetpointThatHasRunOut() {
        assertThat(setpoint(0, 30_000, 71)).isEqualTo(new Answer.Accepted(1));
        long repeat = bench.lastTarget(1).seq() + 1;
        bench.run(Bench.POOL.getKeepTargetMs());

        assertThat(setpoint(repeat, 30_000, 71)).isInstanceOf(Answer.Refused.class);
        assertThat(setpoint(repeat, 30_000, 72)).isEqualTo(new Answer.Accepted(2));
    }

    @Test
    void targetsThatWereStuckOverHttpDoNotReplaceASetpoint() {
        bench.answer(0, 7, 5_000);
        assertThat(setpoint(8, -3_000, 71)).isEqualTo(new Answer.Accepted(2));

        assertThat(acceptedOf(8, 9, 10, 1_000_000)).isEmpty();
        long last = bench.lastTarget(1).seq();
        assertThat(acceptedOf(last + 1)).containsExactly(last + 1);
    }

    @Test
    void norThoseOfAClientThatWasToldToGoOnAboveAnEarlierSetpoint() {
        setpoint(0, -3_000, 71);
        long told = ((Answer.Refused) bench.answer(0, 1, 5_000)).lastSeq().orElseThrow();
        setpoint(told + 1, -3_000, 71);
        assertThat(bench.lastTarget(1).seq()).as("a repeat of a held one").isEqualTo(told + 1);

        assertThat(setpoint(told + 2, -4_000, 72)).isEqualTo(new Answer.Accepted(3));

        assertThat(acceptedOf(told + 3, told + 1_000_000)).isEmpty();
        long last = bench.lastTarget(1).seq();
        setpoint(last + 1, -4_000, 73);
        setpoint(bench.lastTarget(1).seq() + 1, -4_000, 74);
        assertThat(bench.lastTarget(1).seq()).as("one leap for each telling").isEqualTo(last + TargetIntake.LEAP + 2);
    }

    @Test
    void norIfAnotherCoordinatorHasToldItThat() {
        setpoint(0, -3_000, 71);
        long told = ((Answer.Refused) bench.answer(0, 1, 5_000)).lastSeq().orElseThrow();
        bench.elect(2);
        bench.run(3_000);
        setpoint(told + 1, -4_000, 72);

        assertThat(acceptedOf(told + 1_000_000)).isEmpty();
    }

    @Test
    void norThoseThatAreNumberedByTheClock() {
        long millisIn2090 = 3_790_000_000_000L;
        setpoint(0, -3_000, 71);

        assertThat(acceptedOf(millisIn2090, 1_000 * millisIn2090)).isEmpty();
    }

    @Test
    void norTheFirstThatAPoolEverGets() {
        assertThat(setpoint(bench.lastTarget(1).seq() + 1, -3_000, 71)).isEqualTo(new Answer.Accepted(1));

        assertThat(acceptedOf(1, 2, 3)).isEmpty();
    }

    @Test
    void aSetpointLosesToATargetThatCameAfterItsStationLookedEvenOneWithSeqZero() {
        long seen = bench.lastTarget(1).seq();
        bench.answer(0, 0, 5_000);

        assertThat(setpoint(seen + 1, -3_000, 71)).isInstanceOf(Answer.Refused.class);
    }

    @Test
    void theRetryOfASetpointThatHasLeaptGetsItsEpochAndLaterSetpointsCountOn() {
        bench.answer(0, 7, 5_000);
        setpoint(8, -3_000, 71);
        assertThat(setpoint(8, -3_000, 71)).isEqualTo(new Answer.Accepted(2));

        IntStream.range(0, 3).forEach(bench::restart);
        bench.elect(0);
        bench.run(3_000);
        setpoint(bench.lastTarget(1).seq() + 1, -4_000, 72);

        setpoint(bench.lastTarget(1).seq() + 1, -4_000, 73);
        assertThat(bench.lastTarget(1).seq())
                .as("one leap for each term")
                .isEqualTo(10 + TargetIntake.ABOVE_CLOCKS + TargetIntake.LEAP);
    }

    @Test
    void aBurstOfStaleTargetsIsRefused() {
        bench.answer(0, 100, 5_000);
        bench.run(60_000);

        assertThat(List.of(90, 91, 92, 93, 94)).allMatch(seq -> bench.answer(0, seq, 7_000) instanceof Answer.Refused);
    }

    @Test
    void aSecondOperatorCannotTakeOverWhileTheFirstIsSending() {
        for (int turn = 1; turn < 20; turn++) {
            bench.answer(0, 100 + turn, 5_000);
            assertThat(acceptedOf(turn)).isEmpty();
        }
    }

    @Test
    void aSeqWithNoRoomAboveItIsRefused() {
        assertThat(acceptedOf(Long.MAX_VALUE, Long.MAX_VALUE - 1, 1)).containsExactly(1L);
    }

    @Test
    void aPoolThatAnEarlierReleaseLockedTellsAProtocolWithNoSeqWhereToCountFrom() {
        bench.answer(0, 7, 1_000);
        assertThat(bench.lastTarget(0).seq()).isEqualTo(7);
        var locking = bench.allocations().getLast().toBuilder()
                .setEpoch(2)
                .setRevision(0)
                .setSeq(Long.MAX_VALUE);
        bench.node(0)
                .propose(Entry.newBuilder()
                        .setToken(1)
                        .setAllocation(locking)
                        .build()
                        .toByteString());
        bench.run(2_000);

        long next = bench.lastTarget(1).seq() + 1;

        assertThat(bench.answer(1, next, 2_000)).isEqualTo(new Answer.Accepted(3, false));
    }

    @Test
    void anOldTargetThatIsSentAsNewIsMarkedAndToldAndRecorded() {
        bench.answer(0, 1, 7_000);
        acceptedOf(2, 3, 4, 5);

        assertThat(bench.answer(0, 1, 7_000)).isEqualTo(new Answer.Accepted(1, true));
        assertThat(bench.node(0).notices).extracting(Notice::getSeq).containsExactly(1L);
        bench.run(2_000);
        assertThat(bench.log()).filteredOn(Entry::hasNotice).hasSize(1);
    }
}
