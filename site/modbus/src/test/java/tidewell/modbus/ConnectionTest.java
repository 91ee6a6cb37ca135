package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import tidewell.modbus.Options.Control;

/** A site with limits on what it gives the grid and takes from it. They are judged by its true power. */
@Tag("slow")
class ConnectionTest {
    private static final int SLACK_WATTS = 60;

    private final ModelledInverter device = new ModelledInverter();
    private ModelledSite site = new ModelledSite(device);
    private long excessMillis;
    private long longestExcessMillis;

    private Bench limited(int exportWatts, int importWatts, boolean gap, Control control) {
        var random = new Random(1);
        device.meter = watts -> watts + random.nextInt(-4, 5);
        Runnable step = device.afterStep;
        device.afterStep = () -> {
            step.run();
            int watts = exportedWatts();
            int ownersWatts = watts - device.batteryWatts + device.ownWatts;
            boolean exceeds = watts > Math.max(exportWatts, ownersWatts) + SLACK_WATTS
                    || watts < Math.min(-importWatts, ownersWatts) - SLACK_WATTS;
            excessMillis = exceeds ? excessMillis + 20 : 0;
            longestExcessMillis = Math.max(longestExcessMillis, excessMillis);
        };
        var bench = new Bench(device, null, new Options(5_000, true, gap, control, exportWatts, importWatts));
        bench.pass(14_000);
        return bench;
    }

    private int exportedWatts() {
        return device.batteryWatts + device.sunWatts - site.houseWatts;
    }

    @ParameterizedTest
    @CsvSource({"1, 0, UNKNOWN", "-1, 0, STEADY", "1, 2000, STEADY", "-1, 1000, NONE"})
    void bothAreKeptAndReported(int sign, int lateMillis, Control control) {
        site.meter = (house, inverter) -> sign * (house - inverter);
        site.lateMillis = lateMillis;
        site.control = watts -> control == Control.NONE ? 0 : watts;
        Bench bench = limited(1_500, 2_000, false, control);
        assertThat(bench.report.getDischargeLimitW() - bench.report.getBaselineW())
                .as("until the meter is believed")
                .isEqualTo(600);
        bench.keep(4_000, 20_000);
        assertThat(exportedWatts()).isCloseTo(1_500, within(SLACK_WATTS));
        bench.keep(-4_000, 20_000);

        assertThat(exportedWatts()).isCloseTo(-2_000, within(SLACK_WATTS));
        assertThat(bench.report.getDischargeLimitW()).isCloseTo(1_800, within(SLACK_WATTS));
        assertThat(bench.report.getChargeLimitW()).isCloseTo(1_700, within(SLACK_WATTS));
        assertThat(longestExcessMillis).isZero();
        bench.assertTruthWithinDoubt(2_000);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void aHouseThatDrawsLessUnderALoadCutsIt(boolean follows, boolean gap) {
        site.houseWatts = 2_000;
        site.control = watts -> follows ? watts : 0;
        Bench bench = limited(1_500, 9_000, gap, Control.UNKNOWN);
        bench.keep(-600, 4_000);
        bench.keep(4_000, 10_000);
        assertThat(exportedWatts()).isCloseTo(1_500, within(SLACK_WATTS));
        site.houseWatts = 300;
        bench.keep(4_000, 30_000);

        assertThat(longestExcessMillis).isBetween(20L, 1_000L);
        assertThat(exportedWatts()).isCloseTo(1_500, within(SLACK_WATTS));
    }

    @Test
    void aSiteThatPassesOneByItselfIsNeitherAddedToNorCorrected() {
        site.houseWatts = -3_000;
        site.control = _ -> 0;
        Bench bench = limited(1_500, 9_000, false, Control.NONE);
        bench.keep(-500, 4_000);
        assertThat(device.batteryWatts).isCloseTo(-500, within(SLACK_WATTS));
        bench.keep(2_000, 4_000);

        assertThat(device.batteryWatts).isCloseTo(0, within(SLACK_WATTS));
        assertThat(bench.report.getDischargeLimitW()).isLessThan(SLACK_WATTS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void aMeterThatIsNotYetBelievedStillEndsALoadThatPassesOne(int way) {
        site.houseWatts = -700 * way;
        site.control = _ -> 0;
        Bench bench = limited(1_500, 1_500, false, Control.NONE);
        bench.keep(280 * way, 10_000);
        site.houseWatts = -1_310 * way;
        bench.keep(280 * way, 30_000);

        assertThat(longestExcessMillis).isBetween(20L, 1_000L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void aStepOfTheHouseThatTeachesTheWrongSignVoidsNeither(int way) {
        site.control = _ -> 0;
        Bench bench = limited(1_500, 1_500, false, Control.NONE);
        site.houseWatts += 1_200 * way;
        bench.keep(4_000 * way, 12_000);
        site.houseWatts = 300;
        bench.keep(4_000 * way, 40_000);

        assertThat(longestExcessMillis).isLessThan(1_000L);
        assertThat(exportedWatts()).isCloseTo(1_500 * way, within(SLACK_WATTS));
    }

    @Test
    void anOvenEndsNoSmallLoad() {
        site.control = _ -> 0;
        Bench bench = limited(1_500, 9_000, false, Control.NONE);
        bench.keep(600, 10_000);
        site.houseWatts = 3_000;
        bench.keep(600, 30_000);

        assertThat(bench.latestBatteryWatts(10_000)).allMatch(watts -> Math.abs(watts - 600) < SLACK_WATTS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void aBatteryThatGivesMoreThanItIsAskedKeepsThemToo(int way) {
        site.control = _ -> 0;
        Runnable metering = device.afterStep;
        device.afterStep = () -> {
            device.batteryWatts += device.batteryWatts / 25;
            metering.run();
        };
        Bench bench = limited(4_000, 4_000, false, Control.NONE);
        bench.keep(5_000 * way, 30_000);

        assertThat(exportedWatts()).isCloseTo(4_000 * way, within(SLACK_WATTS));
        assertThat(longestExcessMillis).isLessThan(2_500);
    }

    @Test
    void aHybridsSunCountsAgainstTheExport() {
        device.addPorts(1);
        site = new ModelledSite(device);
        device.sunWatts = 1_000;
        device.showsSun = device.setpointHasSun = true;
        site.control = _ -> 0;
        Bench bench = limited(1_500, 9_000, false, Control.NONE);
        bench.keep(4_000, 10_000);

        assertThat(bench.report.getDischargeLimitW()).isCloseTo(800, within(SLACK_WATTS));
        assertThat(longestExcessMillis).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {-1_000, Short.MIN_VALUE})
    void aUnitWhoseMeterFreezesOrShowsNothingIsWithdrawnUntilItIsBack(int shown) {
        Bench bench = limited(1_500, 9_000, false, Control.STEADY);
        bench.keep(1_000, 10_000);
        site.noiseWatts = 0;
        site.meter = (_, _) -> shown;
        bench.keep(1_000, 4_000);
        assertThat(device.steered()).isFalse();
        bench.keep(1_000, 30_000);
        assertThat(bench.latestBatteryWatts(30_000)).containsOnly(300);
        assertThat(bench.report.getWithdrawn()).isTrue();
        assertThat(bench.warnings).last().asString().contains("limits are kept");

        site.noiseWatts = 4;
        site.meter = (house, inverter) -> house - inverter;
        bench.keep(1_000, 10_000);
        assertThat(exportedWatts()).isCloseTo(1_000, within(SLACK_WATTS));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void underSetpointsThatJumpNoStepOfTheHousePassesOneForOverSevenSeconds(int seed) {
        var random = new Random(seed);
        site.control = watts -> seed % 2 == 0 ? watts : 0;
        site.lateMillis = seed % 3 * 500;
        Bench bench = limited(1_500, 2_500, false, Control.UNKNOWN);
        for (int command = 0; command < 300; command++) {
            site.houseWatts = command % 10 == 9 ? random.nextInt(-1_000, 2_400) : site.houseWatts;
            bench.keep(random.nextInt(-4_000, 4_000), 2_000);
        }
        assertThat(longestExcessMillis).isBetween(20L, 7_000L + site.lateMillis);
    }

    @ParameterizedTest
    @CsvSource({"--export-limit-kw, -1", "--import-limit-kw, NaN", "--own-control, tariff"})
    void aBadValueIsRefusedWithItsOption(String option, String value) {
        var command = new SunSpecCommand();
        new CommandLine(command)
                .parseArgs(
                        "--inverter=inverter.invalid",
                        "--nodes=node.invalid:1",
                        "--pool=p",
                        "--unit=u",
                        "--journal=j",
                        option,
                        value);
        assertThatThrownBy(command::call).hasMessageContainingAll(option, "must be");
    }
}
