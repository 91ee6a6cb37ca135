package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A 5 kW hybrid with a site meter. It turns its sun down at a limit on feeding in, which no register shows. */
@Tag("slow")
class FeedInLimitTest {
    private final ModelledInverter device = new ModelledInverter();
    private final ModelledSite site;
    private int shiningWatts;
    private int limitWatts;
    private int trueWatts;
    private double trueJoules;

    FeedInLimitTest() {
        device.addPorts(1);
        site = new ModelledSite(device);
    }

    private Bench under(int limit, int shining, int house) {
        site.control = _ -> 0;
        return under(limit, shining, house, Options.Control.NONE);
    }

    private Bench under(int limit, int shining, int house, Options.Control control) {
        limitWatts = limit;
        shiningWatts = shining;
        site.houseWatts = house;
        var random = new Random(1);
        device.showsSun = true;
        device.meter = device.dcMeter = watts -> watts + random.nextInt(-3, 4);
        Runnable metering = device.afterStep;
        device.afterStep = () -> {
            int ceilingWatts = limitWatts + site.houseWatts;
            device.sunWatts = Math.clamp(ceilingWatts - (long) device.batteryWatts, 0, shiningWatts);
            trueWatts = device.batteryWatts
                    + device.sunWatts
                    - Math.min(shiningWatts + site.control.applyAsInt(site.houseWatts - shiningWatts), ceilingWatts);
            trueJoules += 0.02 * trueWatts;
            device.trueJoules = trueJoules;
            metering.run();
        };
        return Bench.ready(new Bench(device, null, new Options(5_000, false, false, control)));
    }

    private void keepTrue(Bench bench, int watts, int seconds) {
        for (int second = 0; second < seconds; second++) {
            bench.command(watts, 4_000);
            bench.pass(1_000);
            assertThat(bench.report.getDeliveredW())
                    .as("second %d", second)
                    .isCloseTo(trueWatts, within(bench.report.getDoubtW() + 40));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 1_400, 1_450, 1_480, 1_500, 1_520, 1_550, 1_700})
    void aSunThatComesOutBehindADischargeIsNeverSure(int firstSun) {
        Bench bench = under(2_500, firstSun, 500);
        keepTrue(bench, 1_500, 5);
        shiningWatts = 2_900;
        keepTrue(bench, 1_500, 30);
        shiningWatts = firstSun;

        bench.assertTruthWithinDoubt(1_500);
        assertThat(bench.countedJoules()).isCloseTo(trueJoules, within(10_000.0));
    }

    @ParameterizedTest
    @CsvSource({"1500, 1550", "1000, 1700"})
    void norAsTheSetpointRisesToTheLimit(int firstWatts, int laterWatts) {
        Bench bench = under(2_500, 1_500, 500);
        keepTrue(bench, firstWatts, 5);
        keepTrue(bench, laterWatts, 1);
        shiningWatts = 2_900;
        keepTrue(bench, laterWatts, 30);
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 2_030, 2_200, 9_000})
    void norBehindAFullBatteryThatFollowsItsHouse(int limit) {
        site.control = watts -> Math.max(0, watts);
        device.showCharge(100);
        Bench bench = under(limit, 500, 3_500, Options.Control.STEADY);
        site.houseWatts = 1_000;
        bench.pass(14_000);
        keepTrue(bench, 2_000, 10);
        assertThat(bench.report.getDoubtW()).isLessThan(60);
        shiningWatts = 3_500;
        keepTrue(bench, 2_000, 30);

        bench.assertTruthWithinDoubt(2_000);
    }

    @Test
    void norWhileADischargeMakesItsPeakJustAtTheLimit() {
        Bench bench = under(2_500, 1_500, 500);
        keepTrue(bench, 1_500, 1);
        shiningWatts = 2_900;
        keepTrue(bench, 1_500, 30);
    }

    @Test
    void aNewPeakIsSureAfterThreeSeconds() {
        Bench bench = under(9_000, 1_500, 500);
        for (int watts = 1_000; watts <= 3_000; watts += 500) {
            keepTrue(bench, watts, 3);

            assertThat(bench.report.getDoubtW()).as("at %d W", watts).isLessThan(watts / 10);
        }
    }

    @Test
    void norIsOneThatADischargeHasPutOut() {
        Bench bench = under(500, 250, 500);
        keepTrue(bench, 1_500, 5);
        shiningWatts = 2_900;
        keepTrue(bench, 1_500, 30);
    }

    @ParameterizedTest
    @CsvSource({"-2000, 4000, 500", "-2000, 4000, 1500", "-500, 4000, 1700", "1500, 1000, 500", "1500, 1000, 400"})
    void norALoadWhoseHouseDrawsLess(int watts, int sun, int laterHouse) {
        Bench bench = under(2_000, sun, 2_500);
        keepTrue(bench, watts, 10);
        site.houseWatts = laterHouse;
        keepTrue(bench, watts, 5);
        shiningWatts = 4_000;
        keepTrue(bench, watts, 30);

        bench.assertTruthWithinDoubt(watts);
        assertThat(bench.countedJoules()).isCloseTo(trueJoules, within(10_000.0));
    }

    @ParameterizedTest
    @CsvSource({"-1500, 0", "-1500, 2000"})
    void farFromItsLimitALoadIsSureAndNeedsNoRest(int watts, int lateMillis) {
        assertThat(doubtedSecondsFarFromItsLimit(watts, lateMillis))
                .as("as its peak is made anew")
                .isLessThan(10);
    }

    /** Each agent draws how often it makes its peak anew: up to four times, and again each time that the house then draws less. */
    @ParameterizedTest
    @CsvSource({"0, 9", "1000, 15"})
    void aDischargeIsInDoubtOnlyAsItsPeakIsMadeAnew(int lateMillis, int mostInTheMedian) {
        int[] seconds = ofManyAgents(lateMillis);

        assertThat(seconds[seconds.length / 2]).isLessThanOrEqualTo(mostInTheMedian);
        assertThat(seconds[seconds.length - 1]).isLessThanOrEqualTo(8 * 4);
    }

    /** Their seconds in doubt under a discharge, sorted. */
    private static int[] ofManyAgents(int lateMillis) {
        return IntStream.range(0, 41)
                .map(_ -> new FeedInLimitTest().doubtedSecondsFarFromItsLimit(1_500, lateMillis))
                .sorted()
                .toArray();
    }

    private int doubtedSecondsFarFromItsLimit(int watts, int lateMillis) {
        site.lateMillis = lateMillis;
        Bench bench = under(9_000, 2_000, 500);
        keepTrue(bench, watts, 4);
        int doubtedSeconds = 0;
        for (int second = 0; second < 120; second++) {
            site.houseWatts = second % 30 < 15 ? 500 : 1_200;
            keepTrue(bench, watts, 1);
            assertThat(trueWatts).isCloseTo(watts, within(50));
            doubtedSeconds += bench.report.getDoubtW() < 120 ? 0 : 1;
        }
        return doubtedSeconds;
    }

    /** No reading under load differs from those under a limit that has stayed. */
    @ParameterizedTest
    @CsvSource({"1500, 1500, 2500, 70", "-2000, 4000, 1550, 310"})
    void aLimitThatIsLoweredUnseenIsFoundInTime(int watts, int sun, int laterLimit, int seconds) {
        Bench bench = under(9_000, sun, 500);
        keepTrue(bench, watts, 10);
        limitWatts = laterLimit - 50;
        shiningWatts = 4_000;
        bench.keep(watts, 1_000L * seconds);

        keepTrue(bench, watts, 20);
    }
}
