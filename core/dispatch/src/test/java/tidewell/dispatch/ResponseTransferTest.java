package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.wire.PeerMessage;

class ResponseTransferTest {
    @Test
    void aReplicaIsTaughtByTheCoordinatorAfterItsStartAndThenInRounds() {
        var bench = new Bench();
        bench.node(0).planner.known = ByteString.copyFrom(new byte[] {3, 5});
        var pupil = bench.restart(1);
        pupil.cutOff = true;
        bench.run(1_000);
        assertThat(pupil.planner.known.toByteArray()).isEmpty();

        pupil.cutOff = false;
        bench.run(1_000);
        assertThat(pupil.planner.known.toByteArray()).containsExactly(3, 5);

        bench.node(0).planner.known = ByteString.copyFrom(new byte[] {7, 9});
        bench.run(2_000);
        assertThat(pupil.planner.known.toByteArray()).containsExactly(3, 5);
        bench.run(ResponseTransfer.REST_MILLIS);
        assertThat(pupil.planner.known.toByteArray()).containsExactly(7, 9);
    }

    @Test
    void answersThatAreMerelySlowAreNotAskedForAgainAndAgain() {
        var bench = new Bench();
        bench.delayMillis = 400;
        bench.run(2 * ResponseTransfer.REST_MILLIS);
        bench.node(1).received.clear();

        bench.run(ResponseTransfer.REST_MILLIS);

        assertThat(lessonsSentTo(bench.node(1))).isOne();
    }

    /** They would be for a roster that it has yet to reach, and would take the link from its log. */
    @Test
    void aReplicaThatIsCatchingUpAsksForNone() {
        var bench = new Bench();
        var pupil = bench.restart(1);
        pupil.caughtUp = false;

        bench.run(3_000);

        assertThat(lessonsSentTo(pupil)).isZero();
    }

    private static long lessonsSentTo(Bench.Node pupil) {
        return pupil.received.stream()
                .filter(bytes -> Messages.trusted(PeerMessage.parser(), bytes).hasLessons())
                .count();
    }
}
