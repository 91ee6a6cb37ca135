package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An idle 5 kW hybrid that turns its sun down at a ceiling. True delivery is its AC power, less what that would have been. */
class CurtailedSunTest {
    private final ModelledInverter device = new ModelledInverter();
    private int shiningWatts;
    private int ceilingWatts;
    private int trueWatts;
    private double trueJoules;

    private Bench under(int ceiling, int shining) {
        ceilingWatts = ceiling;
        shiningWatts = shining;
        var random = new Random(1);
        device.addPorts(1);
        device.showsSun = true;
        device.ownWatts = 0;
        device.meter = device.dcMeter = watts -> watts + random.nextInt(-3, 4);
        device.afterStep = () -> {
            device.sunWatts = Math.clamp(ceilingWatts - (long) device.batteryWatts, 0, shiningWatts);
            trueWatts = device.batteryWatts + device.sunWatts - Math.min(shiningWatts, ceilingWatts);
            trueJoules += 0.02 * trueWatts;
            device.trueJoules = trueJoules;
        };
        return Bench.ready(new Bench(device, null, new Options(5_000, false, false, Options.Control.NONE)));
    }

    private void keepTrue(Bench bench, int watts, int seconds) {
        for (int second = 0; second < seconds; second++) {
            bench.command(watts, 4_000);
            bench.pass(1_000);
            assertThat(bench.report.getDeliveredW()).isCloseTo(trueWatts, within(bench.report.getDoubtW() + 40));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "5000, 7500, 7500, -2000",
        "3000, 4000, 4000, -2000",
        "3000, 3500, 3500, 1500",
        "3000, 2200, 2200, 1500",
        "3000, 3500, 3500, 200",
        "3000, 1700, 1700, 1500",
        "3000, 1700, 2900, 1500",
        "5000, 1000, 7500, 2000",
        "5000, 3000, 7500, 2000",
        "3000, 1000, 4000, 1500",
        "3000, 1000, 6000, -2000",
        "5000, 2500, 500, 2000"
    })
    void whatTheAcPowerDoesNotShowIsNeverSure(int ceiling, int firstSun, int laterSun, int watts) {
        Bench bench = under(ceiling, firstSun);
        keepTrue(bench, watts, 20);
        shiningWatts = laterSun;
        keepTrue(bench, watts, 60);

        bench.assertTruthWithinDoubt(watts);
        assertThat(bench.countedJoules()).isCloseTo(trueJoules, within(0.15 * Math.abs(trueJoules) + 4_000));
    }

    @Test
    void aClippedInverterOffersNoCharging() {
        assertThat(under(5_000, 7_500).report.getChargeLimitW()).isLessThan(10);
    }

    @Test
    void aCeilingThatARestHasShownIsKeptToUntilItAges() {
        Bench bench = under(3_000, 2_200);
        keepTrue(bench, 1_500, 30);
        assertThat(bench.report.getDischargeLimitW()).isCloseTo(700, within(20));

        ceilingWatts = 5_000;
        bench.pass(300_000);
        assertThat(bench.report.getDischargeLimitW()).isCloseTo(2_700, within(20));
    }

    @Test
    void aCloudIsNoCeiling() {
        Bench bench = under(5_000, 2_500);
        keepTrue(bench, 1_000, 10);
        shiningWatts = 500;
        keepTrue(bench, 4_000, 20);

        assertThat(trueWatts).isCloseTo(4_000, within(10));
    }

    @ParameterizedTest
    @CsvSource({"3000, 500, 1500", "1500, 3500, -1500"})
    void norAreChangesOfTheSunThatEndWithinTheirRests(int usualSun, int briefSun, int watts) {
        Bench bench = under(5_000, usualSun);
        for (int change = 0; change < 3; change++) {
            keepTrue(bench, watts, 20);
            assertThat(trueWatts).isCloseTo(watts, within(40));
            shiningWatts = briefSun;
            keepTrue(bench, watts, 4);
            shiningWatts = usualSun;
        }
    }

    /** The load just reaches a ceiling that no register shows, so nothing moves as the sun comes out. */
    @Test
    void aRestThatShowsMoreSunPutsTheLoadBeforeItInDoubt() {
        Bench bench = under(3_000, 1_500);
        bench.keep(1_500, 4_000);
        shiningWatts = 2_500;
        bench.keep(1_500, 330_000);

        bench.assertTruthWithinDoubt(1_500);
    }

    @Test
    void andSoDoesASunThatHasGoneAgainByThen() {
        Bench bench = under(3_000, 1_500);
        bench.keep(1_500, 4_000);
        shiningWatts = 2_500;
        bench.keep(1_500, 60_000);
        shiningWatts = 1_500;

        bench.assertTruthWithinDoubt(1_500);
    }

    @Test
    void aCeilingThatFallsToTheAcPowerOfAChargeIsNoticed() {
        Bench bench = under(5_000, 4_000);
        keepTrue(bench, -2_000, 10);
        ceilingWatts = 2_050;
        keepTrue(bench, -2_000, 20);
    }
}
