package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.modbus.driver.BatteryReading;

class LossesTest {
    /** Victron's profile has only the DC side, and gives that as the AC power too. */
    @ParameterizedTest
    @CsvSource({"3000, 0", "-3000, 0", "3000, 2000", "-1500, 2000"})
    void aDcReadingInPlaceOfTheAcOneHasEveryLossWithinItsDoubt(double dcWatts, double sunWatts) {
        var losses = new Losses();
        var atRest = new BatteryReading(sunWatts, 0, sunWatts);
        var loaded = new BatteryReading(sunWatts + dcWatts, dcWatts, sunWatts);
        for (int look = 0; look < 200; look++) {
            losses.see(look < 100 ? atRest : loaded, 5_000);
        }

        for (double lostShare : new double[] {0.02, 0.05, 0.09}) {
            assertThat(dcWatts - lostShare * Math.abs(dcWatts))
                    .isCloseTo(losses.batteryWatts(loaded, atRest), within(losses.doubtWatts(loaded, atRest) + 1e-6));
        }
    }
}
