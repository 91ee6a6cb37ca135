package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Notice;

class StartingAgainTest {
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

    @Test
    void anOperatorThatCountsOnBelowAMistakeIsFollowedOnceTheMistakeHasRunOut() {
        bench.answer(0, 1_000_000_000_000L, 5_000);

        assertThat(acceptedOf(4, 5, 6, 7, 8, 9)).containsExactly(8L, 9L);
        assertThat(bench.answer(2, 8, 7_000)).isEqualTo(new Answer.Accepted(2, true));
        assertThat(bench.allocations()).extracting(Allocation::getSeq).endsWith(8L, 9L);
    }

    @Test
    void theFormerCountsSeqsMeanNewTargetsAfterwards() {
        List.of(1, 2, 3, 4, 5).forEach(seq -> bench.answer(0, seq, 5_000));
        bench.run(60_000);

        assertThat(acceptedOf(1, 2, 3, 4)).containsExactly(3L, 4L);
        assertThat(bench.answer(0, 2, 5_000)).isInstanceOf(Answer.Refused.class);
    }

    @Test
    void aBurstOfStaleTargetsIsNeverTakenForANewCount() {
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
