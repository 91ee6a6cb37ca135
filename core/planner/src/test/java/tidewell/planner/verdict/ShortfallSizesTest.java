package tidewell.planner.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.planner.model.Aggregate;
import tidewell.planner.model.Proof;
import tidewell.planner.model.ShortfallSize;
import tidewell.planner.survey.RecentTargets;

class ShortfallSizesTest {
    @Test
    void aStepBetweenTheTicksAroundADeadlineMayHaveComeInTime() {
        ShortfallSize size = sizeOfAStep(3_000, 5_000, 13_000);

        assertThat(size.leastWatts()).isLessThanOrEqualTo(1_000);
        assertThat(size.mostWatts()).isGreaterThanOrEqualTo(11_000);
    }

    @Test
    void aRiseThatALateMeterShowsAfterTheDeadlineMayHaveComeBeforeIt() {
        assertThat(sizeOfAStep(3_000, 6_000, 13_000).leastWatts()).isLessThanOrEqualTo(1_000);
    }

    @Test
    void aFallThatALateMeterShowsAfterTheDueTimeMayHaveComeBeforeIt() {
        assertThat(sizeOfAStep(13_000, 2_000, 3_000).mostWatts()).isGreaterThanOrEqualTo(11_000);
    }

    @Test
    void steadyPowerLeavesNoDoubt() {
        assertThat(sizeOfAStep(3_000, 0, 3_000))
                .returns(11_000L, ShortfallSize::leastWatts)
                .returns(11_000L, ShortfallSize::mostWatts);
    }

    /** Of a target of 14 kW that is due at 1.2 s, and has its deadline at 5.2 s. */
    private static ShortfallSize sizeOfAStep(double fromWatts, int lastMillis, double toWatts) {
        double[] watts = new double[30];
        Arrays.setAll(watts, tick -> tick * Proof.TICK_MILLIS <= lastMillis ? fromWatts : toWatts);
        var proof = new Proof(0, watts, watts, new double[watts.length], new double[watts.length]);
        var target = new RecentTargets.Target(1, 14_000, 420, 1.2, 5.2);
        var side = new Aggregate.Side(20_000, 20_000, 20_000, 0, 0, 20_000, 20_000);
        var supply = new TargetSupply(target, new Aggregate(side, side, 0, List.of(), List.of(), 0, 0), 0);
        return ShortfallSizes.byDeadline(11_000, 7_500, new TargetApproach(target), proof, supply, true);
    }
}
