package tidewell.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.protocol.unit.Report;

class LossWatchTest {
    private final LossWatch watch = new LossWatch();

    @ParameterizedTest
    @CsvSource({
        "3000, 3000, 0, 3000, true",
        "0, 0, 2000, 0, true",
        "3000, 3000, 4500, 3000, false",
        "3000, 3000, 5000, 1400, true",
        "-3000, -2900, 5000, 0, true",
        "-3000, 3000, 5000, 0, false",
        "500, 3000, 5000, 600, false",
        "100, 100, 5000, 0, false",
        "0, 3000, 5000, 0, false"
    })
    void onlyAFallThatNoSetpointExplainsIsALoss(int setpoint, int before, int limit, int after, boolean loss) {
        watch.see(reading(5_000, before), setpoint);
        assertThat(watch.takeTurn(0)).isFalse();

        watch.see(reading(limit, after), setpoint);
        assertThat(watch.takeTurn(100)).isEqualTo(loss);
    }

    @Test
    void anInverterThatDoesNotAnswerHasLostNothing() {
        watch.see(reading(5_000, 3_000), 3_000);
        watch.see(Report.getDefaultInstance(), 3_000);

        assertThat(watch.takeTurn(0)).isFalse();
    }

    @Test
    void aSecondLossWaitsForItsSecond() {
        watch.see(reading(5_000, 0), 0);
        watch.see(reading(2_000, 0), 0);
        assertThat(watch.takeTurn(0)).isTrue();
        watch.told();

        watch.see(reading(2_000, 0).setWithdrawn(true), 0);
        assertThat(watch.takeTurn(999)).isFalse();
        assertThat(watch.takeTurn(1_000)).isTrue();
        watch.told();
        assertThat(watch.takeTurn(5_000)).isFalse();
    }

    private static Report.Builder reading(int limitWatts, int deliveredWatts) {
        return Report.newBuilder().setDischargeLimitW(limitWatts).setDeliveredW(deliveredWatts);
    }
}
