package tidewell.planner.proof;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The meters of units at rest sum to a spike at one tick. */
class NoiseAtRestTest {
    private static final double DEVIATION_WATTS = 100;
    private static final long SPIKE_TICK = 90;

    @ParameterizedTest
    @CsvSource({"450, 0, 450", "-450, -450, 0", "700, 700, 700", "-700, -700, -700"})
    void oneThatAnHourOfNoiseCanBringIsAllowedForAndNotProved(double watts, double leastWatts, double mostWatts) {
        var ticks = new ProofTicks();
        ticks.advanceTo(SPIKE_TICK + 10);
        var rest = new RestReadings();
        for (long tick = ticks.oldest(); tick <= ticks.newest(); tick++) {
            rest.add(tick, tick == SPIKE_TICK ? watts : 1, DEVIATION_WATTS * DEVIATION_WATTS, 0);
        }
        var sums = new ProofSums();

        rest.addTo(sums, ticks);

        assertThat(sums.get(SPIKE_TICK, ProofSums.LEAST)).isEqualTo(leastWatts);
        assertThat(sums.get(SPIKE_TICK, ProofSums.MOST)).isEqualTo(mostWatts);
    }
}
