package tidewell.planner.figures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReserveTest {
    @Test
    void firmPowerLeavesOutTheLargestDomain() {
        var reserve = new Reserve(3);
        reserve.add(0, 150_000, 0);
        reserve.add(1, 500_000, 0);
        reserve.add(2, 350_000, 0);

        assertThat(reserve.firmWatts()).isEqualTo(500_000);
    }

    @Test
    void randomDropoutsCostTheirMeanThreeDeviationsAndTheirTail() {
        var reserve = new Reserve(2);
        for (int unit = 0; unit < 200; unit++) {
            reserve.add(unit % 2, 10_000, 0.1);
        }

        // 100 units are left: 900 kW on average, with a deviation of 30 kW. Twenty drop out twice in a thousand times.
        assertThat(reserve.firmWatts()).isCloseTo(900_000 - 92_700 - 11_398, within(1L));
    }

    @Test
    void aPoolOfOneMakerHasNoFirmPower() {
        var reserve = new Reserve(1);
        reserve.add(0, 1e6, 0.01);

        assertThat(reserve.firmWatts()).isZero();
    }

    /** Beside small ones. More of the large units than the second number drop out less than once in a thousand times. */
    @ParameterizedTest
    @CsvSource({"1, 1", "5, 1", "10, 2", "30, 3", "100, 5"})
    void aFewLargeUnitsDropOutWhole(int large, int lost) {
        var reserve = new Reserve(2);
        reserve.add(0, 1e9, 0);
        reserve.add(1, 500_000, 0);
        for (int unit = 0; unit < large; unit++) {
            reserve.add(1, 200_000, 0.01);
        }

        long leftWatts = 500_000 + (large - lost) * 200_000L;
        assertThat(reserve.firmWatts()).isBetween(Math.max(500_000, leftWatts - 250_000) - 1, leftWatts);
    }
}
