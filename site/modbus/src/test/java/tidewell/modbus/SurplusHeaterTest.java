package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A heater takes up whatever its site exports, so it would be off without the load. The installer has not ruled one out. */
class SurplusHeaterTest {
    private static final int HOUSE_WATTS = 400;
    private static final int RELAY_WATTS = 2_000;

    private final ModelledInverter device = new ModelledInverter();
    private final ModelledSite site = new ModelledSite(device);
    private final Bench bench;

    SurplusHeaterTest() {
        site.houseWatts = 3_500;
        bench = Bench.ready(new Bench(device, null, new Options(5_000, true, false, Options.Control.STEADY)));
        site.houseWatts = HOUSE_WATTS;
        bench.pass(14_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 6_000, 60_000})
    void itIsNoPartOfTheBaselineHoweverLongItWaits(int waitsMillis) {
        bench.keep(1_000, waitsMillis);

        for (int second = 0; second < 20; second++) {
            expectTheTruth(1_000, HOUSE_WATTS, 1);
            site.houseWatts += (device.batteryWatts - site.houseWatts) / 3;
        }
    }

    @Test
    void norIsOneThatTakesMoreThanTheLoadAndStaysOnThroughARest() {
        expectTheTruth(1_000, HOUSE_WATTS, 2);
        site.houseWatts += RELAY_WATTS;
        expectTheTruth(1_000, HOUSE_WATTS, 20);

        bench.keep(0, 30_000);

        expectTheTruth(1_000, HOUSE_WATTS, 20);
        assertThat(bench.warnings).anyMatch(warning -> warning.contains("--no-surplus-loads"));
    }

    @Test
    void anotherApplianceThatGoesOffDoesNotHideIt() {
        site.houseWatts = HOUSE_WATTS + 800;
        bench.pass(14_000);
        expectTheTruth(1_000, HOUSE_WATTS + 800, 2);
        site.houseWatts += RELAY_WATTS;
        expectTheTruth(1_000, HOUSE_WATTS + 800, 10);

        site.houseWatts -= 800;

        bench.keep(1_000, 4_000);
        expectTheTruth(1_000, HOUSE_WATTS, 10);
    }

    @Test
    void norDoesItGiveWayToAChargeUnseen() {
        site.houseWatts = HOUSE_WATTS + RELAY_WATTS;
        bench.pass(14_000);
        expectTheTruth(-1_000, HOUSE_WATTS + RELAY_WATTS, 6);

        site.houseWatts = HOUSE_WATTS;

        expectTheTruth(-1_000, HOUSE_WATTS + RELAY_WATTS, 20);
    }

    @Test
    void aHouseThatIsBackAtItsLeastIsSureAgain() {
        bench.keep(1_000, 6_000);
        site.houseWatts += RELAY_WATTS;
        bench.keep(1_000, 20_000);
        assertThat(bench.report.getDoubtW()).isGreaterThan(RELAY_WATTS - 100);

        site.houseWatts = HOUSE_WATTS;
        bench.keep(1_000, 20_000);

        assertThat(bench.report.getDoubtW()).isLessThan(60);
    }

    /** @param baselineWatts what the battery would give if it had never had a setpoint */
    private void expectTheTruth(int watts, int baselineWatts, int seconds) {
        for (int second = 0; second < seconds; second++) {
            bench.command(watts, 4_000);
            bench.pass(1_000);
            assertThat(bench.report.getDeliveredW())
                    .as("second %d", second)
                    .isCloseTo(device.batteryWatts - baselineWatts, within(bench.report.getDoubtW() + 40));
        }
    }
}
