package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the inverter would do for its house is followed where a site meter shows it, and stated as doubt otherwise. */
@Tag("slow")
class SecondSourceTest {
    private static final int SLACK_WATTS = 40;

    private final ModelledInverter device = new ModelledInverter();

    /** The agent has seen the house change at rest. */
    private static Bench taught(Bench bench, ModelledSite site) {
        site.houseWatts += 2_100;
        bench.pass(14_000);
        site.houseWatts -= 2_100;
        bench.pass(8_000);
        return bench;
    }

    private static void assertProves(Bench bench, int watts) {
        assertThat(bench.report.getDeliveredW()).isCloseTo(watts, within(SLACK_WATTS));
        assertThat(bench.report.getDoubtW()).isLessThan(SLACK_WATTS);
        assertThat(bench.unstatedErrorWatts()).isLessThan(SLACK_WATTS);
    }

    private static void assertProvesNothing(Bench bench) {
        assertThat(bench.report.getDoubtW()).isGreaterThanOrEqualTo(5_000);
    }

    @Test
    void withNoSiteMeterWhatTheHouseWouldHaveDrawnIsStatedAsDoubt() {
        var bench = Bench.ready(Bench.steady(device));
        assertThat(bench.report.getDoubtW()).isZero();
        bench.keep(2_000, 6_000);
        device.ownWatts = 2_300;
        bench.keep(2_000, 54_000);

        assertProvesNothing(bench);
        bench.assertTruthWithinDoubt(0);
        assertThat(bench.doubtJoules())
                .as("its rating and its baseline, until it has faded")
                .isLessThan(5_300 * 68);
        assertThat(bench.warnings).singleElement().asString().contains("--site-meter");
    }

    @ParameterizedTest
    @CsvSource({"0, true", "300, false"})
    void oneWithNoControlOfItsOwnNeedsNoneUnlessItsRestBeliesThat(int ownWatts, boolean proves) {
        device.ownWatts = ownWatts;
        var bench = new Bench(device, null, new Options(5_000, true, false, Options.Control.NONE));
        bench.pass(8_000);
        bench.keep(2_000, 6_000);

        assertThat(bench.report.getDoubtW() == 0).isEqualTo(proves);
        assertThat(bench.warnings.isEmpty()).isEqualTo(proves);
    }

    @ParameterizedTest
    @CsvSource({"201, 1, true", "202, -1, false", "203, -1, true", "204, 1, false", "211, 1, true", "214, -1, false"})
    void withOneTheBaselineFollowsTheHouse(int model, int sign, boolean inItsOwnMap) {
        ModelledInverter host = inItsOwnMap ? device : new ModelledInverter();
        var site = new ModelledSite(device, host, model);
        site.meter = (house, inverter) -> sign * (house - inverter);
        Bench bench = taught(new Bench(device, inItsOwnMap ? null : host, Bench.STEADY), site);
        bench.keep(2_000, 6_000);
        site.houseWatts = 2_300;
        bench.keep(2_000, 2_000);
        assertProves(bench, 2_000);
        assertThat(device.batteryWatts).isCloseTo(4_300, within(SLACK_WATTS));
        bench.keep(2_000, 52_000);

        assertThat(device.releases).isZero();
        bench.assertTruthWithinDoubt(2_000);
        assertThat(bench.countedJoules()).isCloseTo(device.trueJoules, within(1_000.0));
        assertThat(bench.doubtJoules()).as("the meter's first trial").isLessThan(5_000);
    }

    @Test
    void oneRestShowsThatItDoesIfTheHouseWasSteadyBefore() {
        var site = new ModelledSite(device);
        var bench = Bench.ready(Bench.steady(device));
        bench.keep(2_000, 6_000);
        assertProves(bench, 2_000);
        site.houseWatts = 2_300;
        bench.pass(1_000);
        assertThat(bench.unstatedErrorWatts()).isLessThan(SLACK_WATTS);
        bench.keep(2_000, 20_000);
        site.houseWatts = 1_000;
        bench.keep(2_000, 20_000);

        assertProves(bench, 2_000);
        assertThat(device.releases).isOne();
        bench.assertTruthWithinDoubt(2_000);
        assertThat(bench.doubtJoules()).isLessThan(0.2 * device.trueJoules);
    }

    /** The one discharges by the clock, at first by as much as its house draws. The other is at its reserve. */
    @ParameterizedTest
    @ValueSource(ints = {300, 0})
    void oneThatIgnoresItsHouseKeepsItsBaseline(int ownWatts) {
        var site = new ModelledSite(device);
        site.control = _ -> ownWatts;
        var bench = Bench.steady(device);
        bench.pass(14_000);
        for (int houseWatts : new int[] {300, 1_300, 2_300, 800, 3_000}) {
            site.houseWatts = houseWatts;
            bench.keep(2_000, 20_000);
        }

        assertProves(bench, 2_000);
        assertThat(device.releases).as("one for each new peak").isLessThanOrEqualTo(3);
        bench.assertTruthWithinDoubt(2_000);
    }

    @Test
    void butNotOnceAnImportHasBecomeAnExport() {
        var site = new ModelledSite(device);
        site.control = watts -> Math.min(watts, 0);
        var bench = Bench.steady(device);
        bench.pass(14_000);
        bench.keep(1_000, 10_000);
        site.houseWatts = -1_500;
        bench.pass(1_000);
        assertThat(bench.unstatedErrorWatts()).isLessThan(SLACK_WATTS);
        bench.keep(1_000, 20_000);

        assertProves(bench, 1_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"house", "inverter", "half"})
    void aMeterThatIsNotTheGridConnectionsIsNotBelieved(String shows) {
        var site = new ModelledSite(device);
        site.meter = (house, inverter) -> switch (shows) {
            case "house" -> house;
            case "inverter" -> inverter;
            default -> (house - inverter) / 2;
        };
        Bench bench = taught(Bench.steady(device), site);
        bench.keep(2_000, 30_000);

        assertProvesNothing(bench);
        assertThat(device.batteryWatts).isCloseTo(2_300, within(SLACK_WATTS));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneThatFreezesOrFallsSilentProvesNothingAndSteersNothing(boolean freezes) {
        var host = new ModelledInverter();
        var site = new ModelledSite(device, host, 213);
        Bench bench = taught(new Bench(device, host, Bench.STEADY), site);
        bench.keep(2_000, 6_000);
        site.noiseWatts = 0;
        site.meter = (_, _) -> -2_000;
        host.beforeRead = _ -> {
            if (!freezes) {
                throw new IOException("timed out");
            }
        };
        site.houseWatts = 1_300;
        bench.keep(500, 30_000);

        assertProvesNothing(bench);
        assertThat(device.batteryWatts).isCloseTo(800, within(SLACK_WATTS));
        bench.assertTruthWithinDoubt(2_000);

        site.noiseWatts = 4;
        site.meter = (house, inverter) -> house - inverter;
        host.beforeRead = _ -> {};
        bench.pass(60_000);
        bench.keep(2_000, 4_000);
        assertProves(bench, 2_000);
    }

    /** Either may be the later one, and a step of the battery must not pass for one of the house. */
    @ParameterizedTest
    @CsvSource({"2500, 20, 0", "0, 2500, 0", "1000, 20, 1000"})
    void aLateMeterDoesNotMakeItSwing(int siteLateMillis, int inverterLateMillis, int lagMillis) {
        var site = new ModelledSite(device);
        site.lateMillis = siteLateMillis;
        device.lagMillis = lagMillis;
        var bench = Bench.steady(device);
        var random = new Random(1);
        device.meter = watts -> random.nextInt(-4, 5)
                + (device.nowMillis < 3_000
                        ? watts
                        : bench.latestBatteryWatts(inverterLateMillis).getFirst());
        taught(bench, site);
        for (int watts : new int[] {2_000, 500, 1_500, 2_000}) {
            bench.keep(watts, 8_000);
            assertThat(bench.latestBatteryWatts(6_000))
                    .allMatch(given -> Math.abs(given - 300 - watts) <= 2 * SLACK_WATTS);
        }
        assertProves(bench, 2_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void atTheGridNeitherCloudsNorLossesMatter(boolean setpointHasSun) {
        device.addPorts(1);
        device.showsSun = true;
        device.lossShare = 0.06;
        device.sunWatts = 2_000;
        device.setpointHasSun = setpointHasSun;
        var site = new ModelledSite(device);
        Bench bench = taught(
                new Bench(
                        device,
                        null,
                        new Options(5_000, setpointHasSun, false, Options.Control.STEADY).withNoSurplusLoads()),
                site);
        bench.keep(1_000, 10_000);
        device.sunWatts = 500;
        bench.keep(1_000, 30_000);

        assertProves(bench, 1_000);
        assertThat(device.releases).isZero();
        bench.assertTruthWithinDoubt(1_000);
        assertThat(bench.countedJoules()).isCloseTo(device.trueJoules, withinPercentage(2));
    }

    @Test
    void aHouseThatTheBatteryCouldNotServeIsNotFollowed() {
        var site = new ModelledSite(device);
        Bench bench = taught(Bench.steady(device), site);
        bench.keep(-1_000, 6_000);
        site.houseWatts = 7_000;
        bench.keep(-1_000, 30_000);

        assertProves(bench, -1_000);
        bench.assertTruthWithinDoubt(2_000);
    }

    @ParameterizedTest
    @CsvSource({"100, true", "102, true", "115, false", "85, false"})
    void aPowerRegisterThatItsEnergyCounterDisputesProvesNothing(int percent, boolean proves) {
        var random = new Random(1);
        device.ownWatts = device.batteryWatts = 0;
        device.counts = true;
        device.meter = watts -> watts * percent / 100 + random.nextInt(-4, 5);
        var bench = new Bench(device, null, new Options(5_000, true, false, Options.Control.NONE));
        bench.pass(8_000);
        bench.keep(3_000, 120_000);

        assertThat(bench.report.getDoubtW() == 0).isEqualTo(proves);
        if (!proves) {
            bench.assertTruthWithinDoubt(0);
        }
    }
}
