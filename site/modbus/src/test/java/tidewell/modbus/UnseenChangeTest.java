package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** A site with a believed meter, whose inverter has been seen to follow its house between 300 and 1,500 W. */
@Tag("slow")
class UnseenChangeTest {
    private static final int NOISE_WATTS = 50;

    private final ModelledInverter device = new ModelledInverter();
    private final ModelledSite site = new ModelledSite(device);

    private Bench loaded(Bench bench) {
        Bench.ready(bench);
        for (int houseWatts : new int[] {1_500, 300, 1_500}) {
            site.houseWatts = houseWatts;
            bench.keep(0, 8_000);
        }
        bench.keep(2_000, 20_000);
        return bench;
    }

    @Test
    void aHouseThatStepsUnderASteadyLoadIsFollowed() {
        Bench bench = loaded(Bench.steady(device));
        site.houseWatts = 300;
        bench.keep(2_000, 2_000);

        assertThat(bench.report.getDeliveredW()).isBetween(2_000 - NOISE_WATTS, 2_000 + NOISE_WATTS);
        assertThat(bench.unstatedErrorWatts()).isLessThan(NOISE_WATTS);
    }

    /** The pool takes two reports in a row that are so far beyond their setpoint for a wrong meter. */
    @Test
    void oneThatStepsJustAfterANewSetpointIsStatedAsDoubtUntilItIsFollowed() {
        Bench bench = loaded(Bench.steady(device));
        bench.keep(800, 2_000);
        bench.keep(2_000, 2_000);
        bench.keep(800, 2_000);
        site.houseWatts = 300;
        bench.keep(800, 2_000);

        assertThat(bench.report.getDeliveredW()).isLessThan(800 + NOISE_WATTS);
        assertThat(bench.unstatedErrorWatts()).isLessThan(NOISE_WATTS);

        bench.keep(800, 4_000);
        assertThat(device.batteryWatts).isBetween(1_100 - NOISE_WATTS, 1_100 + NOISE_WATTS);
        assertThat(bench.report.getDoubtW()).isLessThan(NOISE_WATTS);
    }

    @ParameterizedTest
    @CsvSource({"1500, 300, 800, false", "300, 1500, 400, false", "300, 1500, -100, false", "1500, 300, 800, true"})
    void norDoesASlowBatteryOrACommandGapMakeAMeterSeemWrongOrStuck(
            int fromWatts, int toWatts, int watts, boolean gap) {
        Bench bench = loaded(new Bench(device, null, new Options(5_000, true, gap, Options.Control.STEADY)));
        site.houseWatts = fromWatts;
        bench.keep(0, 20_000);
        bench.keep(watts, 8_000);
        device.lagMillis = 2_000;
        site.houseWatts = toWatts;
        var readings = new HashSet<Integer>();
        for (int second = 0; second < 3; second++) {
            bench.command(watts, 4_000);
            bench.pass(1_000);
            assertThat(bench.report.getDeliveredW())
                    .isBetween(Math.min(watts, 0) - NOISE_WATTS, Math.max(watts, 0) + NOISE_WATTS);
            assertThat(bench.unstatedErrorWatts()).isLessThan(NOISE_WATTS);
            readings.add(bench.report.getDeliveredW());
        }
        assertThat(readings).hasSizeGreaterThan(1);
    }

    @Test
    void theTruthIsWithinTheDoubtThoughTheInverterWouldNowChargeByItsTariff() {
        Bench bench = loaded(new Bench(device));
        site.control = _ -> -1_500;
        bench.keep(2_000, 20_000);

        assertThat(bench.unstatedErrorWatts()).isLessThan(NOISE_WATTS);
    }

    /** No rest ever shows it. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soIsTheEnergyOfATariffOrAnUnservedLoadThatEndsUnderTheSameLoad(boolean tariff) {
        Bench bench = loaded(new Bench(device));
        site.control = watts -> tariff ? -5_000 : watts - 1_200;
        bench.keep(2_000, 40_000);
        assertThat(bench.unstatedErrorWatts()).isLessThan(NOISE_WATTS);
        site.control = watts -> watts;

        bench.assertTruthWithinDoubt(0);
        assertThat(bench.warnings).singleElement().asString().contains("--own-control");
    }

    @Test
    void thatNeedsNoOption() {
        String given = new CommandLine(new SunSpecCommand())
                .getCommandSpec()
                .findOption("--own-control")
                .getValue();
        assertThat(given).isEqualTo("unknown");
    }

    @ParameterizedTest
    @CsvSource({"true, -1500", "true, 300", "false, -1500", "false, 1500"})
    void aRestThatBeliesTheInstallerPutsTheLoadBeforeItInDoubtAndTheNextHour(boolean followed, int ownWatts) {
        site.control = watts -> followed ? watts : 0;
        Bench bench = loaded(Bench.steady(device));
        assertThat(bench.report.getDoubtW()).isLessThan(NOISE_WATTS);
        site.control = _ -> ownWatts;
        bench.keep(2_000, 60_000);
        bench.keep(0, 20_000);
        bench.keep(2_000, 2_000);

        assertThat(bench.report.getDoubtW()).isGreaterThanOrEqualTo(5_000);
        assertThat(bench.warnings).last().asString().contains("in spite of --own-control steady");
        bench.assertTruthWithinDoubt(0);

        bench.pass(3_600_000);
        bench.keep(2_000, 4_000);
        assertThat(bench.report.getDoubtW()).isLessThan(NOISE_WATTS);
    }

    @Test
    void thatDoubtWaitsForNoFurtherLoad() {
        site.control = _ -> 0;
        Bench bench = loaded(Bench.steady(device));
        site.control = _ -> 1_500;
        bench.keep(2_000, 60_000);
        bench.pass(30_000);

        bench.assertTruthWithinDoubt(0);
    }

    @Test
    void andOutlivesARestartBeforeAnyRecord() {
        site.control = _ -> 0;
        Bench bench = loaded(Bench.steady(device));
        site.control = _ -> 1_500;
        bench.keep(2_000, 60_000);
        bench.pass(30_000);

        Bench.ready(bench.restarted()).assertTruthWithinDoubt(0);
    }

    @Test
    void aBatteryThatShowsItselfEmptyBeliesNobody() {
        Bench bench = loaded(Bench.steady(device));
        bench.keep(0, 10_000);
        device.showCharge(0);
        site.control = _ -> 0;
        bench.keep(0, 20_000);
        bench.keep(-2_000, 4_000);

        assertThat(bench.report.getDoubtW()).isLessThan(NOISE_WATTS);
    }
}
