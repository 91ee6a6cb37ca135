package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the agent has read of a site was wrong, passing, or is no longer so. */
@Tag("slow")
class MisleadingSiteTest {
    private final ModelledInverter device = new ModelledInverter();
    private final ModelledSite site = new ModelledSite(device);

    /** The inverter has been seen to follow such a house, and one of 400 W. */
    private Bench followed(int houseWatts) {
        var random = new Random(1);
        device.meter = watts -> watts + random.nextInt(-4, 5);
        Bench bench = Bench.steady(device);
        site.houseWatts = houseWatts;
        bench.pass(14_000);
        site.houseWatts = 400;
        bench.pass(14_000);
        return bench;
    }

    @ParameterizedTest
    @CsvSource({"-4000, 94, 96, 0", "4000, 12, 10, 0", "-4000, 60, 60, 2000000"})
    void aPowerThatWasFollowedAtAnotherChargeOrLongAgoIsInDoubt(
            int watts, int thenPercent, int nowPercent, int millis) {
        device.showCharge(thenPercent);
        Bench bench = followed(watts);
        device.showCharge(nowPercent);
        site.control = wanted -> Math.clamp(wanted, -2_100, 2_100);
        bench.pass(millis);
        bench.keep(-watts / 2, 10_000);
        site.houseWatts = watts;

        for (int command = 0; command < 20; command++) {
            bench.keep(-watts / 2, 2_000);
            assertThat(bench.unstatedErrorWatts()).isLessThan(40);
        }
        bench.assertTruthWithinDoubt(watts);
    }

    @Test
    void aMeterThatIsOnItsWayBackIsNotTakenForZero() {
        Bench bench = followed(3_500);
        site.control = watts -> watts - 90;
        bench.pass(1_500);
        bench.keep(1_000, 2_000);
        site.control = watts -> watts;
        bench.keep(1_000, 10_000);

        assertThat(bench.unstatedErrorWatts()).isLessThan(15);
        assertThat(device.batteryWatts).isCloseTo(1_400, within(30));
    }

    @Test
    void aLargeBatteryWidensNoToleranceOfItsSmallInverter() {
        device.put(ModelledInverter.RATINGS + 10, 25_000, 25_000);
        var options = new Options(5_000, true, false, Options.Control.STEADY, 9_000, 9_000);
        var bench = new Bench(device, null, options);
        bench.pass(14_000);

        assertThat(bench.report.getDischargeLimitW()).as("with its trial load").isEqualTo(900);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 0, -1, 2})
    void oneWrongRefreshOfTheSiteMeterSteersNothing(int factor) {
        Bench bench = followed(3_500);
        bench.keep(2_000, 10_000);
        site.meter = (house, inverter) -> factor * (house - inverter);
        bench.pass(1_000);
        site.meter = (house, inverter) -> house - inverter;
        bench.keep(2_000, 10_000);

        assertThat(bench.latestBatteryWatts(11_000)).allMatch(watts -> Math.abs(watts - 2_400) < 40);
    }

    @Test
    void norDoesOneInWhichALoadBegins() {
        Bench bench = followed(3_500);
        bench.keep(2_000, 4_000);
        bench.pass(14_000);
        beginUnderAWrongReading(bench, 2_000, -20_000);
        bench.keep(2_000, 4_000);

        assertThat(bench.latestBatteryWatts(4_400)).allMatch(watts -> Math.abs(watts - 2_400) < 40);
    }

    @ParameterizedTest
    @CsvSource({"2000, -20000, 350", "-2000, 20000, 450"})
    void norDoesItOnceTheHouseMovesALittleItsWay(int watts, int wrongWatts, int houseWatts) {
        Bench bench = followed(3_500);
        bench.keep(watts, 4_000);
        bench.pass(40_000);
        beginUnderAWrongReading(bench, watts, wrongWatts);
        bench.pass(1_000);
        site.houseWatts = houseWatts;
        bench.keep(watts, 4_000);

        assertThat(bench.latestBatteryWatts(5_000)).allMatch(each -> Math.abs(each - watts - 400) < 90);
    }

    @Test
    void norWhenALaterStepShowsTheMetersSign() {
        Bench bench = followed(3_500);
        beginUnderAWrongReading(bench, 1_000, -20_000);
        bench.keep(1_000, 8_000);
        bench.keep(2_000, 6_000);

        assertThat(bench.latestBatteryWatts(5_800)).allMatch(watts -> Math.abs(watts - 2_400) < 40);
    }

    private void beginUnderAWrongReading(Bench bench, int watts, int wrongWatts) {
        site.meter = (_, _) -> wrongWatts;
        bench.pass(500);
        bench.command(watts, 4_000);
        bench.pass(500);
        site.meter = (house, inverter) -> house - inverter;
    }

    @Test
    void recordsAreMarkedBesideAMeterThatStandsStill() {
        site.noiseWatts = 0;
        site.meter = (_, _) -> 0;
        Bench bench = Bench.ready(device);
        bench.keep(1_000, 6_000);

        assertThat(bench.journal.records())
                .isNotEmpty()
                .allMatch(record -> record.getCounters().getBridged());
    }

    @Test
    void aMeterWhoseModelComesLateIsFound() {
        var gateway = new ModelledInverter();
        var options = new Options(5_000, true, false, Options.Control.STEADY, 4_000, 9_000);
        Bench bench = Bench.ready(new Bench(device, gateway, options));
        new ModelledSite(device, gateway, 203).houseWatts = 300;
        bench.pass(70_000);

        assertThat(bench.report.getWithdrawn()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recordsAreMarkedIfNoSiteMeterShowsTheHouse(boolean metered) {
        Bench bench = Bench.ready(metered ? device : new ModelledInverter());
        bench.keep(1_000, 10_000);

        assertThat(bench.journal.records())
                .isNotEmpty()
                .allMatch(record -> record.getCounters().getBridged() != metered);
    }
}
