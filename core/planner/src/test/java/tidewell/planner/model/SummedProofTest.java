package tidewell.planner.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SummedProofTest {
    private static final int TICKS = 41;

    /** Power rises by a watt each millisecond of the proof's clock, for 10 s. */
    private static Proof ramp(long startMillis, double variance) {
        double[] watts = IntStream.range(0, TICKS)
                .mapToDouble(tick -> (double) (startMillis + (long) tick * Proof.TICK_MILLIS))
                .toArray();
        double[] variances = new double[TICKS];
        Arrays.fill(variances, variance);
        return new Proof(startMillis, watts, watts.clone(), new double[TICKS], variances);
    }

    @Test
    void boundsAndVariancesAddUpAcrossGridsThatDoNotMatch() {
        Proof sum = ramp(0, 36).plus(ramp(1_100, 64));

        assertThat(sum.extremes(0, 5_500).highWatts()).isCloseTo(2 * 5_000 - 3.5 * 10, within(1e-6));
    }

    @Test
    void aSumProvesNothingOfATimeThatOnePartDoesNotCover() {
        assertThat(ramp(0, 0).plus(ramp(8_000, 0)).extremes(0, 8_000).highWatts())
                .isInfinite();
        assertThat(ramp(0, 0).plus(Proof.NONE).ticks()).isZero();
    }

    @Test
    void doubtAboutAClockWidensTheBoundsBothWays() {
        Proof.Extremes proved = ramp(0, 0).shifted(1_000, 1_500).extremes(3_000, 6_500);

        assertThat(proved).isEqualTo(new Proof.Extremes(6_000 - 1_500, 3_750 - 1_000));
    }

    @Test
    void aProofCrossesTheWireWhole() {
        Proof proof = ramp(700, 25);

        assertThat(Proof.fromFloats(proof.startMillis(), proof.toFloats()))
                .usingRecursiveComparison()
                .isEqualTo(proof);
    }
}
