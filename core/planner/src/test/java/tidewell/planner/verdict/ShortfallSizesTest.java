package tidewell.planner.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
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

    @Test
    void aPulseMayHaveBeenHigherThanItsMean() {
        assertThat(sizeOf(millis -> millis == 3_000 ? 8_000 : 3_000).leastWatts())
                .isZero();
    }

    @Test
    void aLoadThatStoodForSomeReadingsWasNot() {
        assertThat(sizeOf(millis -> millis >= 3_000 && millis <= 4_250 ? 8_000 : 3_000)
                        .leastWatts())
                .isEqualTo(5_500);
    }

    private static ShortfallSize sizeOfAStep(double fromWatts, int lastMillis, double toWatts) {
        return sizeOf(millis -> millis <= lastMillis ? fromWatts : toWatts);
    }

    /** Of a target of 14 kW that is due at 1.2 s, and has its deadline at 5.2 s. The next target has come. */
    private static ShortfallSize sizeOf(IntToDoubleFunction wattsAtMillis) {
        double[] watts = new double[30];
        Arrays.setAll(watts, tick -> wattsAtMillis.applyAsDouble(tick * Proof.TICK_MILLIS));
        var proof = new Proof(0, watts, watts, new double[watts.length], new double[watts.length]);
        var target = new RecentTargets.Target(1, 14_000, 420, 1.2, 5.2);
        var side = new Aggregate.Side(20_000, 20_000, 20_000, 0, 0, 20_000, 20_000);
        var supply = new TargetSupply(target, new Aggregate(side, side, 0, List.of(), List.of(), 0, 0), 0);
        var approach = new TargetApproach(target);
        approach.replaced();
        return ShortfallSizes.byDeadline(11_000, 7_500, approach, proof, supply, true);
    }
}
