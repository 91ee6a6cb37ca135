package tidewell.planner.figures;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.planner.model.Figures;

class RebalanceTest {
    private static final long SOLD_WATTS = 1_000;

    @ParameterizedTest
    @CsvSource({
        "2000, 2000, 1800,    0",
        "2600, 1400, 1800,  600",
        "1400, 2600, 1800, -600",
        " 100, 3900, 1800, -800",
        " 100, 3900,  900,    0"
    })
    void theAdviceEvensOutEnergyWithFirmPowerThatIsNotSold(long upWh, long downWh, long firmWatts, long advisedWatts) {
        assertThat(Rebalance.watts(side(firmWatts, upWh), side(firmWatts, downWh), SOLD_WATTS))
                .isEqualTo(advisedWatts);
    }

    private static Figures.Direction side(long firmWatts, long wattHours) {
        return new Figures.Direction(firmWatts, firmWatts, 0, firmWatts, firmWatts, wattHours, 0, 0);
    }
}
