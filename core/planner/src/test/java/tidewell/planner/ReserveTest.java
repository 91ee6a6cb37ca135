package tidewell.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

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
    void randomDropoutsCostTheirMeanAndThreeDeviations() {
        var reserve = new Reserve(2);
        for (int unit = 0; unit < 200; unit++) {
            reserve.add(unit % 2, 10_000, 0.1);
        }

        // 100 units are left: 900 kW on average, with a deviation of 30 kW.
        assertThat(reserve.firmWatts()).isCloseTo(900_000 - 92_700, within(1L));
    }

    @Test
    void aPoolOfOneMakerHasNoFirmPower() {
        var reserve = new Reserve(1);
        reserve.add(0, 1e6, 0.01);

        assertThat(reserve.firmWatts()).isZero();
    }
}
