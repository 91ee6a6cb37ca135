package tidewell.dispatch.planning;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.dispatch.Bench;
import tidewell.dispatch.ScriptedPlanner;
import tidewell.dispatch.host.ZeroCopyParser;
import tidewell.dispatch.wire.PeerMessage;
import tidewell.planner.model.Figures;

class CheckpointKeeperTest {
    @ParameterizedTest
    @CsvSource({"0, ''", "1000, first", "3000, first", "23000, second"})
    void aReplicaIsTaughtByTheCoordinatorAfterItsStartAndThenInRounds(int inTouchMillis, String known) {
        var bench = new Bench();
        bench.node(0).planner.known = ByteString.copyFromUtf8("first");
        bench.run(CheckpointKeeper.RENEWED_MILLIS + 500);
        var pupil = bench.restart(1);
        pupil.cutOff = true;
        bench.run(1_000);

        pupil.cutOff = false;
        bench.run(Math.min(inTouchMillis, 1_000));
        bench.node(0).planner.known = ByteString.copyFromUtf8("second");
        bench.run(inTouchMillis - 1_000);

        assertThat(pupil.plannerIfElected().known.toStringUtf8()).isEqualTo(known);
    }

    @ParameterizedTest
    @CsvSource({"0, 3", "300000, 9"})
    void onceAReplicaHasRunForAWhileRoundsAreRarerUnlessAUnitIsSlow(int readingEveryMillis, int rounds) {
        var bench = new Bench();
        var unit = Bench.UNITS.getFirst().toBuilder().setReadingEveryMs(readingEveryMillis);
        bench.node(0).replica.define(2, Bench.POOL, List.of(unit.build(), Bench.UNITS.getLast()));
        bench.run(2 * CheckpointKeeper.RENEWED_SELDOM_MILLIS + 10_000);
        bench.node(1).received.clear();

        bench.run(3 * CheckpointKeeper.RENEWED_SELDOM_MILLIS);

        assertThat(lessonsSentTo(bench.node(1))).isEqualTo(rounds);
    }

    @Test
    void aSuddenLossBringsTheNextRoundForward() {
        var bench = new Bench();
        ScriptedPlanner leaders = bench.node(0).planner;
        for (long usableWatts : new long[] {100_000, 98_000}) {
            var way = new Figures.Direction(usableWatts, 0, 0, 0, 0, 0, 0, 0);
            leaders.figures = new Figures(0, 0, 0, 0, 0, way, way, List.of());
            leaders.known = ByteString.copyFromUtf8("at " + usableWatts);
            bench.run(CheckpointKeeper.RENEWED_SOON_MILLIS + 1_500);
        }

        assertThat(bench.node(1).plannerIfElected().known.toStringUtf8()).isEqualTo("at 98000");
    }

    @Test
    void answersThatAreMerelySlowAreNotAskedForAgainAndAgain() {
        var bench = new Bench();
        bench.delayMillis = 400;
        bench.run(2 * CheckpointKeeper.RENEWED_MILLIS);
        bench.node(1).received.clear();

        bench.run(CheckpointKeeper.RENEWED_MILLIS);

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
                .filter(bytes ->
                        ZeroCopyParser.trusted(PeerMessage.parser(), bytes).hasLessons())
                .count();
    }
}
