package tidewell.sunspec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import tidewell.testkit.ExpectedToFail;

/** A heater takes up whatever its site exports, so it would be off without the load. */
class SurplusHeaterTest {
    private static final int HOUSE_WATTS = 400;

    @Test
    void itIsNoPartOfTheBaseline() {
        expectNoPartOfTheBaseline(0);
    }

    @Test
    @ExpectedToFail("S32")
    void norIsOneThatWaitsBeforeItStarts() {
        expectNoPartOfTheBaseline(6_000);
    }

    private static void expectNoPartOfTheBaseline(int waitsMillis) {
        var device = new ModelledInverter();
        var site = new ModelledSite(device);
        site.houseWatts = 3_500;
        Bench bench = Bench.ready(Bench.steady(device));
        site.houseWatts = HOUSE_WATTS;
        bench.pass(14_000);
        bench.keep(1_000, waitsMillis);

        for (int second = 0; second < 20; second++) {
            bench.command(1_000, 4_000);
            bench.pass(1_000);
            assertThat(bench.report.getDeliveredW())
                    .isCloseTo(device.batteryWatts - HOUSE_WATTS, within(bench.report.getDoubtW() + 40));
            site.houseWatts += (device.batteryWatts - site.houseWatts) / 3;
        }
    }
}
