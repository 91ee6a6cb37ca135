package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.notices.RepeatNumbers;
import tidewell.dispatch.wire.PeerMessage;
import tidewell.planner.model.Outlook;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.log.Notice;

/** A client drops repeats of (epoch, kind, repeat), so no two warnings may share those. */
class DroppingRepeatsLosesNoWarningTest {
    private static final Outlook BLIND = new Outlook.Unconfirmed(50_000, "no unit answers");

    private final Bench bench =
            new Bench(Bench.POOL.toBuilder().setKeepTargetMs(3_600_000).build());

    @Test
    void afterAFollowerWarnedAloneAndWasRestarted() {
        warnAloneFor(40_000);
        bench.restart(1);
        bench.run(20_000);

        assertThatALossIsHeardInEachDeadline();
    }

    @Test
    void whileTheWarningsOfAFollowerThatWasCutOffReachTheLog() {
        warnAloneFor(20_000);
        bench.nodes.forEach(node -> node.planner.lapse = node.id == 1 ? null : BLIND);
        bench.heard.clear();
        bench.run(2_000);
        bench.node(1).cutOff = false;

        bench.run(1_900);

        assertThat(bench.heard).extracting(Notice::getKind).contains(Notice.Kind.UNCONFIRMED);
    }

    @Test
    void afterARestartOfAllThatForgetsWhatWasTold() {
        bench.answer(0, 1, 50_000);
        bench.run(5_000);
        bench.elect(ReplicatedLog.NOBODY);
        for (int restart = 0; restart < 2; restart++) {
            List.of(0, 1, 2).forEach(id -> bench.restart(id));

            assertThatALossIsHeardInEachDeadline();
        }
    }

    @Test
    void whenAnEpochThatWasWarnedOfGoesToAnotherTarget() {
        bench.committing = false;
        bench.node(0).offer(1, 50_000, 0);
        bench.run(3_900);
        bench.loseUncommitted();
        bench.elect(1);
        bench.committing = true;
        bench.run(2_000);
        bench.nodes.forEach(node -> node.planner.outlook = BLIND);

        bench.answer(1, 2, 60_000);
        bench.run(3_900);

        assertThat(bench.heard).extracting(Notice::getSeq).contains(1L, 2L);
    }

    /** A replica that catches up judges targets that it cannot date. The client heard that key when the target was new. */
    @Test
    void whenAPeerGivesAnOldTargetItsVerdictAgain() {
        bench.answer(0, 1, 50_000);
        bench.run(30_000);
        bench.nodes.forEach(node -> node.planner.lapse = BLIND);
        bench.run(2_500);
        var verdict = Notice.newBuilder()
                .setEpoch(1)
                .setKind(Notice.Kind.UNCONFIRMED)
                .setNode(1)
                .setRaisedUs(bench.time.wallMicros());

        bench.node(0)
                .replica
                .receive(1, PeerMessage.newBuilder().setNotice(verdict).build().toByteString());
        bench.run(1_400);

        assertThat(bench.heard).anyMatch(notice -> !RepeatNumbers.isVerdict(notice));
    }

    /** The client heard it from that peer at once. */
    @Test
    void whenAPeerWhoseClockIsAheadPassesItsWarningOnLate() {
        bench.answer(0, 1, 50_000);
        bench.run(5_000);
        bench.node(1).planner.lapse = BLIND;
        bench.node(1).cutOff = true;
        while (bench.node(1).notices.isEmpty()) {
            bench.run(1);
        }
        bench.node(1).paused = true;
        bench.nodes.forEach(node -> node.planner.lapse = BLIND);
        bench.run(2_000);
        var late = bench.node(1).notices.getFirst().toBuilder().setRaisedUs(bench.time.wallMicros());

        bench.node(0)
                .replica
                .receive(1, PeerMessage.newBuilder().setNotice(late).build().toByteString());
        bench.run(2_000);

        assertThat(bench.heard)
                .filteredOn(notice -> !RepeatNumbers.isVerdict(notice))
                .hasSizeGreaterThan(1);
    }

    private void warnAloneFor(long millis) {
        bench.answer(0, 1, 50_000);
        bench.run(5_000);
        bench.node(1).cutOff = true;
        bench.node(1).planner.lapse = BLIND;
        bench.run(millis);
    }

    private void assertThatALossIsHeardInEachDeadline() {
        bench.nodes.forEach(node -> node.planner.lapse = BLIND);
        for (int deadline = 0; deadline < 10; deadline++) {
            bench.heard.clear();
            bench.run(3_900);
            assertThat(bench.heard).as("deadline %d", deadline).isNotEmpty();
        }
    }
}
