package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The sun gives 2 kW from before the agent starts, and the battery 300 W for its house. */
@Tag("slow")
class HybridTest {
    private final ModelledInverter device = new ModelledInverter();

    private Bench inTheSun(int model, boolean setpointHasSun) {
        if (model == 714) {
            device.addPorts(1);
        } else {
            device.addBatteryModel();
        }
        device.sunWatts = 2_000;
        device.setpointHasSun = setpointHasSun;
        var bench = new Bench(device, setpointHasSun);
        bench.pass(8_000);
        return bench;
    }

    @ParameterizedTest
    @CsvSource({"714, true, 1000", "714, true, -1000", "802, true, 1000", "714, false, 1000", "802, false, -1000"})
    void theBatteryMovesByItsSetpoint(int model, boolean setpointHasSun, int watts) {
        Bench bench = inTheSun(model, setpointHasSun);
        bench.keep(watts, 60_000);
        assertThat(List.of(watts, watts - Integer.signum(watts) * Bench.NUDGE_WATTS))
                .anySatisfy(asked -> assertThat(device.batteryWatts).isCloseTo(300 + asked, within(10)));
        assertThat(bench.latestBatteryWatts(4_000))
                .filteredOn(given -> Math.abs(given - 300 - watts) <= 10)
                .as("steps without a nudge")
                .hasSizeGreaterThanOrEqualTo(100);

        bench.pass(12_000);
        assertThat(bench.recordedJoules()).isCloseTo(device.trueJoules, withinPercentage(2));
    }

    @ParameterizedTest
    @CsvSource({"714, 0.06, 2000", "714, 0.06, -2000", "802, 0.085, 2500", "714, 0.085, -5000", "802, 0.025, 2000"})
    void itsLossesAreNoDeliveryAndNoChangeOfTheSun(int model, double lossShare, int watts) {
        device.lossShare = lossShare;
        Bench bench = inTheSun(model, true);
        bench.keep(watts, 60_000);
        bench.pass(12_000);

        assertThat(bench.recordedJoules()).isCloseTo(device.trueJoules, withinPercentage(1));
        assertThat(device.releases).isOne();
    }

    @Test
    void soTheyAreInASunThatGivesLessThanThey() {
        device.showsSun = true;
        assertPaidRightInAWeakSun(714);
    }

    @Test
    void alsoWithNoPortThatShowsTheSun() {
        assertPaidRightInAWeakSun(802);
    }

    /** The sun shows only while the battery gives little, which may be at rest, under the setpoint, or never. */
    @ParameterizedTest
    @CsvSource({"4000, -3800", "4000, -2000", "3500, 1000", "-4000, 4000", "-4000, 1500", "0, -4000", "0, 4000"})
    void whateverTheBatteryDoesForItsHouse(int ownWatts, int watts) {
        device.lossShare = 0.06;
        device.ownWatts = ownWatts;
        Bench bench = inTheSun(802, true);
        device.sunWatts = 150;
        bench.pass(20_000);
        double beforeJoules = device.trueJoules;
        bench.keep(watts, 60_000);
        bench.pass(12_000);

        assertThat(bench.recordedJoules()).isCloseTo(device.trueJoules - beforeJoules, withinPercentage(1));
    }

    /** A change of the sun as small as its losses would show the same. Nothing else of this unit is in doubt. */
    @ParameterizedTest
    @CsvSource({"0.02, 200", "0.06, 200", "0.08, -200", "0.06, 2000"})
    void whatItHasNotLearnedOfThemIsStatedAsDoubt(double lossShare, int watts) {
        device.lossShare = lossShare;
        device.ownWatts = device.batteryWatts = 0;
        device.addPorts(1);
        device.sunWatts = 2_000;
        device.showsSun = device.setpointHasSun = true;
        if (watts < 0) {
            new ModelledSite(device).control = _ -> 0;
        }
        var bench = new Bench(device, null, new Options(5_000, true, false, Options.Control.NONE));
        bench.pass(8_000);
        if (watts < 0) {
            // A charge in the sun needs a believed site meter. The step for that teaches only the least loss.
            device.lossShare = 0.02;
            bench.keep(-400, 2_000);
            bench.pass(14_000);
            device.lossShare = lossShare;
        }
        bench.keep(watts, 120_000);

        bench.assertTruthWithinDoubt(0);
        assertThat(bench.doubtJoules()).isLessThan(0.08 * Math.abs(device.trueJoules) + 2_000);
    }

    /** The other moves on, so the two together never stand still. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFrozenAcOrDcRegisterIsFoundOut(boolean ac) {
        device.addPorts(1);
        var bench = Bench.ready(device);
        bench.keep(2_000, 4_000);
        if (ac) {
            device.meter = _ -> 2_300;
        } else {
            var random = new Random(1);
            device.meter = watts -> watts + random.nextInt(-3, 4);
            device.dcMeter = _ -> 2_369;
        }
        bench.keep(ac ? 4_000 : 2_050, 60_000);

        assertThat(bench.report.hasDeliveredW()).isFalse();
    }

    /** Two such reports in a row would cost the unit its load for a minute. */
    @Test
    void aSuddenFallOfTheSunShowsInOneReportAtMost() {
        for (int phaseMillis = 0; phaseMillis < 500; phaseMillis += 100) {
            var hybrid = new ModelledInverter();
            hybrid.addPorts(1);
            hybrid.sunWatts = 2_000;
            hybrid.setpointHasSun = true;
            var bench = Bench.ready(hybrid);
            bench.command(1_000, 10_000);
            bench.pass(2_000 + phaseMillis);
            hybrid.sunWatts = 500;
            int unexplained = 0;
            for (int report = 0; report < 6; report++) {
                bench.pass(500);
                unexplained += bench.report.getDeliveredW() > 1_500 ? 1 : 0;
            }
            assertThat(unexplained).isLessThanOrEqualTo(1);
        }
    }

    private void assertPaidRightInAWeakSun(int model) {
        device.lossShare = 0.06;
        Bench bench = inTheSun(model, true);
        device.sunWatts = 150;
        bench.pass(20_000);
        bench.keep(4_000, 60_000);
        bench.pass(12_000);

        assertThat(bench.recordedJoules()).isCloseTo(device.trueJoules, withinPercentage(1));
    }

    @Test
    void atNightItsAcPowerCountsWhateverLossWasLearned() {
        device.addPorts(1);
        device.lossShare = 0.07;
        var bench = Bench.ready(device);
        bench.keep(-2_000, 4_000);
        device.lossShare = 0.03;
        bench.keep(1_400, 2_000);

        assertThat(bench.report.getDeliveredW()).isEqualTo(1_400);
    }

    /** The battery makes up for the sun until the baseline is taken anew, and may even go the wrong way. */
    @ParameterizedTest
    @CsvSource({"714, 500, 1000", "714, 500, -1000", "802, 3500, 1000", "802, 3500, -1000"})
    void aCloudCostsOnlySecondsAndTheRecordsStayTrue(int model, int sunWatts, int watts) {
        Bench bench = inTheSun(model, true);
        bench.keep(watts, 10_000);
        device.sunWatts = sunWatts;
        bench.keep(watts, 50_000);
        assertThat(device.batteryWatts).isCloseTo(300 + watts, within(10));

        bench.pass(12_000);
        assertThat(bench.recordedJoules()).as("but for 2 s of 1.5 kW").isCloseTo(device.trueJoules, within(3_000.0));
    }

    /** The change is too small for a new baseline, and large beside the setpoint. */
    @ParameterizedTest
    @CsvSource({"714, 1720, 200", "802, 2280, -400", "714, 2280, -200", "802, 1720, 400"})
    void aThinCloudIsRecordedToo(int model, int sunWatts, int watts) {
        Bench bench = inTheSun(model, true);
        bench.keep(watts, 10_000);
        device.sunWatts = sunWatts;
        bench.keep(watts, 50_000);
        bench.pass(12_000);

        assertThat(bench.recordedJoules()).isCloseTo(device.trueJoules, withinPercentage(3));
    }

    @Test
    void whatTheSunTakesOfTheInverterIsNotOffered() {
        Bench bench = inTheSun(714, true);
        assertThat(bench.report.getDischargeLimitW()).isCloseTo(3_000, within(10));

        bench.keep(5_000, 4_000);
        assertThat(device.batteryWatts + device.sunWatts).isEqualTo(5_000);
    }

    @Test
    void aBatteryThatIsHiddenAtAReconnectIsNotReadTogetherWithTheSun() {
        Bench bench = inTheSun(802, true);
        device.hidesBattery = true;
        device.failingFrom = device.calls + 1;
        device.failingCalls = 1;
        bench.pass(3_000);
        device.hidesBattery = false;
        bench.pass(8_000);

        assertThat(bench.report.getBaselineW()).isCloseTo(300, within(10));
    }
}
