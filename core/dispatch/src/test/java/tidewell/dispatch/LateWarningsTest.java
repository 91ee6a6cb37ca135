package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.notices.NoticeOutlet;
import tidewell.dispatch.state.PoolState;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Order;
import tidewell.testkit.VirtualTime;

/** The warnings that a node kept while it was cut off, on their way into the log. */
@Tag("slow")
class LateWarningsTest {
    private static Notice.Builder warning(long epoch, int repeat) {
        return Notice.newBuilder()
                .setEpoch(epoch)
                .setKind(Notice.Kind.UNCONFIRMED)
                .setRepeat(repeat);
    }

    @Test
    void theMostThatANodeKeepsAreDoneWithOnceTheyAreLogged() {
        var outlet = new NoticeOutlet(0, new VirtualTime(0), _ -> {});
        List<Notice> kept = IntStream.range(0, 4_096)
                .mapToObj(repeat -> warning(1, repeat).build())
                .toList();
        outlet.log(kept);
        kept.forEach(notice -> outlet.logged(notice, true));

        outlet.logged(warning(2, 0).build(), true);

        assertThat(outlet.log(kept)).isTrue();
    }

    @Test
    void oneOfATargetThatWasNeverAcceptedIsNotRecordedUnderAnotherEpoch() {
        var bench = new Bench();
        bench.answer(0, 1, 50_000);
        bench.node(0).replica.order(Order.newBuilder().setKind(Order.Kind.STOP).build(), _ -> {});
        bench.run(1_000);

        bench.node(1).replica.log(List.of(warning(2, 7).setSeq(2).build()));
        bench.run(3_000);

        assertThat(bench.log()).map(Entry::getNotice).noneMatch(notice -> notice.getSeq() == 2);
    }

    @Test
    void norOnceTheTargetThatGotItsEpochIsForgotten() {
        assertThat(recordedAfterALongCut(true)).isEmpty();
    }

    @Test
    void butOneWhoseProposalWasCommittedUnseenIsRecordedHoweverLate() {
        assertThat(recordedAfterALongCut(false)).isNotEmpty().noneMatch(Notice::hasProposalToken);
    }

    /** Of node 2's warnings for seq 1. It was cut off between that proposal and its commit. */
    private static List<Notice> recordedAfterALongCut(boolean proposalIsLost) {
        var bench = new Bench();
        bench.committing = false;
        bench.node(0).offer(1, 10_000, 0);
        bench.run(10);
        bench.node(2).cutOff = true;
        if (proposalIsLost) {
            bench.loseUncommitted();
        }
        bench.elect(1);
        bench.committing = true;
        bench.run(5_000);
        List<Notice> kept = bench.node(2).replica.watchdog().unlogged();
        bench.node(2).paused = true;
        assertThat(kept).anyMatch(notice -> notice.getEpoch() == 1 && notice.getSeq() == 1);
        for (int seq = 2; seq < 2_100; seq++) {
            assertThat(bench.answer(1, seq, 0)).isInstanceOf(Answer.Accepted.class);
        }
        bench.restartFromSnapshot(0);
        bench.run(1_000);

        bench.node(0).replica.log(kept);
        bench.run(3_000);

        assertThat(bench.node(0).replica.log(kept)).isTrue();
        return bench.log().stream()
                .map(Entry::getNotice)
                .filter(notice -> notice.getNode() == 2 && notice.getSeq() == 1)
                .toList();
    }

    @Test
    void aReplicaThatSkippedAWarningsEntryByASnapshotStopsOfferingIt() {
        var bench = new Bench();
        bench.answer(0, 1, 0);
        List<Notice> kept = List.of(warning(1, 7).build());
        bench.node(0).replica.log(kept);
        bench.run(1_000);
        bench.restartFromSnapshot(2);

        bench.node(2).replica.log(kept);
        bench.run(3_000);

        assertThat(bench.node(2).replica.watchdog().unlogged()).doesNotContainAnyElementsOf(kept);
        assertThat(bench.log()).map(Entry::getNotice).containsOnlyOnceElementsOf(kept);
    }

    @Test
    void noOtherNodeStreamsTheWarningOfALostProposal() {
        var bench = new Bench();
        bench.committing = false;
        bench.node(0).offer(1, 10_000, 0);
        bench.run(10);
        bench.node(2).cutOff = true;
        bench.loseUncommitted();
        bench.elect(1);
        bench.committing = true;
        bench.run(500);
        assertThat(bench.answer(1, 2, 20_000)).isEqualTo(new Answer.Accepted(1));
        bench.run(4_000);
        assertThat(bench.node(2).notices)
                .filteredOn(notice -> notice.getSeq() == 1)
                .isNotEmpty()
                .as("its own stream says that the epoch is unconfirmed")
                .allMatch(Notice::hasProposalToken);

        bench.node(2).cutOff = false;
        bench.node(2).replica.stop();
        bench.node(2).paused = true;
        bench.run(2_000);

        for (int node : List.of(0, 1)) {
            assertThat(bench.node(node).notices).noneMatch(notice -> notice.getSeq() == 1);
        }
    }

    /** It could only keep them, and its node would write its own files again. */
    @Test
    void aReplicaWithNoLeaderTakesNone() {
        var bench = new Bench();
        bench.answer(0, 1, 0);
        bench.elect(ReplicatedLog.NOBODY);
        List<Notice> kept = List.of(warning(1, 7).build());

        assertThat(bench.node(2).replica.log(kept)).isFalse();

        assertThat(bench.node(2).replica.watchdog().unlogged()).doesNotContainAnyElementsOf(kept);
    }

    @Test
    void anEpochThatALeapHasSkippedWentToNoProposal() {
        var state = new PoolState();
        for (long epoch : List.of(1L, 1_000L)) {
            var first = Allocation.newBuilder().setEpoch(epoch).setSeq(epoch);
            state.apply(Entry.newBuilder().setToken(epoch).setAllocation(first).build(), _ -> {});
        }

        assertThat(state.isOfItsEpoch(warning(1, 7).setProposalToken(1).build()))
                .isTrue();
        assertThat(state.isOfItsEpoch(warning(2, 7).setProposalToken(1).build()))
                .isFalse();
    }
}
