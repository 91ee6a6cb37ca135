package tidewell.planner.split;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Two units of 5 kW. The energy of one favours all its power, and that of the other 1 kW. */
class WaterFillTest {
    @Test
    void aLightLoadFollowsEnergy() {
        WaterFill fill = WaterFill.of(3_000, 6_000, 10_000);

        assertThat(fill.watts(5_000, 5_000)).isEqualTo(2_500);
        assertThat(fill.watts(1_000, 5_000)).isEqualTo(500);
    }

    @Test
    void aHeavyLoadReachesIntoTheEmptierUnit() {
        WaterFill fill = WaterFill.of(8_000, 6_000, 10_000);

        assertThat(fill.watts(5_000, 5_000)).isEqualTo(5_000);
        assertThat(fill.watts(1_000, 5_000)).isEqualTo(3_000);
    }

    @Test
    void noUnitIsAskedForMoreThanItCanGive() {
        assertThat(WaterFill.of(50_000, 6_000, 10_000).watts(1_000, 5_000)).isEqualTo(5_000);
    }
}
