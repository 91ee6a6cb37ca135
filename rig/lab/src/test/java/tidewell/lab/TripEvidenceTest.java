package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.checker.PoolScore;
import tidewell.scenario.Recipe;
import tidewell.testkit.ManySeeds;

/** A unit that says that its inverter has stopped is taken at its word, and again when it says that it is back. */
@Tag("slow")
class TripEvidenceTest {
    private static Recipe trip(double forSeconds) {
        return Run.recipe("{at_s: 30.3, do: inverter_trip, units: {maker: m3}, for_s: " + forSeconds + "}")
                .with("units", 600);
    }

    @Test
    void itsLoadIsGivenToOthersWithNoWaitForItsOrdersToRunDown() {
        ManySeeds.upTo(12).staysUnder("time outside the corridor after a reported trip, s", 1.9, 3, seed -> {
            PoolScore score = Run.of(trip(20).with("hardware", "real").with("seed", seed), Contender.TIDEWELL)
                    .score();

            assertThat(score.overshoot()).isLessThan(0.03);
            return score.outsideSeconds();
        });
    }

    @Test
    void powerDoesNotSagAsSlowSubstitutesTakeOver() {
        Run run = Run.of(trip(20).with("hardware", "real").with("seed", 3), Contender.TIDEWELL);

        assertThat(run.score().outsideSeconds()).isLessThan(2.5);
    }

    @Test
    void onceBackItNeedNotProveItself() {
        Run tripped = Run.of(trip(4), Contender.TIDEWELL);
        Node node = tripped.coordinator();

        var up = node.planner.aggregate(node.nowMillis()).up();

        assertThat(up.doubtedWatts()).isLessThan(up.usableWatts() / 40);
    }
}
