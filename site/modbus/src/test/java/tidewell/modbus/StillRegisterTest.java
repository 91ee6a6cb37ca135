package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A power register that repeats itself may be quiet or frozen, and the records are made of it. */
@Tag("slow")
class StillRegisterTest {
    private final ModelledInverter device = new ModelledInverter();

    @ParameterizedTest
    @ValueSource(ints = {2_000, -2_000})
    void aFrozenOneIsClaimedForTwelveSecondsAtMostAndThenUnknownUntilItMoves(int watts) {
        var bench = Bench.ready(device);
        bench.keep(watts, 2_000);
        device.meter = _ -> 300 + watts;
        bench.keep(watts, 60_000);

        assertThat(bench.report.getRecordsFromReadings()).isTrue();
        assertThat(bench.report.hasDeliveredW()).isFalse();
        assertThat(device.steered()).isFalse();
        assertThat(Math.abs(bench.recordedJoules())).isLessThanOrEqualTo(2_000 * 14);

        device.meter = shown -> shown;
        bench.pass(4_000);
        bench.keep(watts, 2_000);
        assertThat(bench.report.getDeliveredW()).isEqualTo(watts);
    }

    /** The last two cannot give more than 1.5 kW. */
    @ParameterizedTest
    @CsvSource({
        "1, 0, 5000",
        "10, 1000, 5000",
        "10, 4000, 5000",
        "200, 0, 5000",
        "200, 4000, 5000",
        "10, 0, 1500",
        "10, 4000, 1500"
    })
    void aQuietOneIsMadeToMove(int stepWatts, int lagMillis, int mostWatts) {
        device.meter = watts -> Math.round((float) watts / stepWatts) * stepWatts;
        device.ownWatts = 400;
        device.lagMillis = lagMillis;
        device.mostWatts = mostWatts;
        var bench = new Bench(device);
        bench.pass(12_000);
        for (int command = 0; command < 60; command++) {
            bench.keep(2_000, 2_000);
            assertThat(bench.report.hasDeliveredW()).isTrue();
        }
        bench.command(0, 10_000);
        bench.pass(15_000);

        assertThat(bench.recordedJoules()).isCloseTo(device.trueJoules, withinPercentage(1));
        assertThat(device.trueJoules).isCloseTo(120.0 * Math.min(2_000, mostWatts - 400), withinPercentage(10));
    }

    /** It reaches its reserve while it serves the house, and stands still. Only charging can move it. */
    @Test
    void aBatteryThatHasRunEmptyStillCharges() {
        device.ownWatts = 1_500;
        var bench = Bench.ready(device);
        bench.keep(-1_200, 4_000);
        device.mostWatts = 0;
        bench.keep(-1_200, 20_000);
        bench.pass(20_000);
        bench.keep(-2_500, 2_000);

        assertThat(device.batteryWatts).isEqualTo(-2_500);
    }

    /** The battery goes on obeying, so a setpoint on top of the frozen value would double its power. */
    @ParameterizedTest
    @ValueSource(ints = {2_000, 330_000})
    void aFrozenOneNeverBecomesTheBaseline(int steeredMillis) {
        var bench = Bench.ready(device);
        bench.keep(2_000, 2_000);
        device.meter = _ -> 2_300;
        bench.keep(2_000, steeredMillis);
        bench.keep(0, 16_000);
        bench.keep(40, 2_000);

        assertThat(device.batteryWatts).isEqualTo(300);
        assertThat(bench.report.hasDeliveredW()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {700, -3_500})
    void norIfAnotherSetpointCameBeforeTheRest(int watts) {
        var bench = Bench.ready(device);
        bench.keep(2_000, 2_000);
        device.meter = _ -> 2_300;
        bench.keep(2_000, 1_000);
        bench.keep(watts, 10_000);
        bench.keep(0, 16_000);
        bench.keep(40, 2_000);

        assertThat(device.batteryWatts).isEqualTo(300);
    }

    @Test
    void norDoesOneThatFrozeBeforeTheAgentStarted() {
        device.meter = _ -> 2_300;
        Bench.ready(device).keep(40, 20_000);

        assertThat(device.batteryWatts).isBetween(300, 340);
    }

    /** The house changes unseen, and the pool lets the unit rest between its loads. */
    @ParameterizedTest
    @ValueSource(ints = {40, -40, 2_000, -2_000})
    void norOneThatFrozeAtRest(int watts) {
        var bench = Bench.ready(device);
        device.meter = _ -> 300;
        device.ownWatts = -2_000;
        for (int load = 0; load < 3; load++) {
            bench.keep(0, 10_000);
            bench.keep(watts, 6_000);
        }

        assertThat(device.batteryWatts).isEqualTo(-2_000);
        assertThat(bench.report.hasDeliveredW()).isFalse();
    }

    @Test
    void norOneThatFrozeNearZero() {
        device.meter = _ -> 0;
        Bench.ready(device).keep(40, 60_000);

        assertThat(device.batteryWatts).isBetween(300, 340);
    }

    @Test
    void oneThatAnswersNoLargeLoadEitherWayIsFrozenUntilItMoves() {
        device.meter = _ -> 0;
        var bench = Bench.ready(device);
        bench.keep(2_000, 48_000);
        assertThat(device.steered()).isFalse();
        bench.keep(-2_000, 44_000);
        assertThat(device.steered()).as("it might only be empty").isTrue();
        assertThat(bench.unstatedErrorWatts()).isNotPositive();
        bench.keep(-2_000, 4_000);
        assertThat(bench.report.hasDeliveredW()).isFalse();
        assertThat(device.steered()).isFalse();

        device.meter = watts -> watts;
        bench.keep(2_000, 12_000);
        assertThat(bench.report.getDeliveredW()).isCloseTo(2_000, within(Bench.NUDGE_WATTS));
    }

    @Test
    void aBatteryThatCouldNotMoveIsTriedAgainAfterAnHour() {
        device.ownWatts = device.batteryWatts = device.mostWatts = 0;
        var bench = Bench.ready(device);
        bench.keep(2_000, 48_000);
        device.mostWatts = 5_000;
        bench.pass(3_600_000);
        bench.keep(2_000, 2_000);

        assertThat(device.batteryWatts).isEqualTo(2_000);
    }

    @Test
    void oneThatFrozeAtRestOnAnInverterWithAGapIsLeftToItsHouse() {
        device.meter = _ -> 1_000;
        var bench = new Bench(device, true, true);
        bench.pass(8_000);
        bench.keep(500, 60_000);

        assertThat(device.batteryWatts).isEqualTo(300);
    }

    /** The load is under the register's step, or the battery is at its limit. The pool waits for a change. */
    @ParameterizedTest
    @CsvSource({"400, 5000, 40", "400, 5000, -40", "0, 5000, 40", "0, 0, -40", "1600, 1600, 2000"})
    void aSoundOneThatItsFirstLoadDoesNotMoveIsMadeToMoveOnce(int ownWatts, int mostWatts, int watts) {
        device.meter = shown -> Math.round(shown / 200f) * 200;
        device.ownWatts = ownWatts;
        device.mostWatts = mostWatts;
        var bench = Bench.ready(device);
        bench.keep(watts, 20_000);
        assertThat(bench.report.getMeterAgeMs()).isLessThan(20_000);

        bench.keep(watts, 30_000);
        assertThat(bench.report.hasDeliveredW()).isTrue();
        assertThat(bench.latestBatteryWatts(30_000)).containsOnly(Math.min(mostWatts, ownWatts + watts));
    }

    /** No nudge that was due for the load which it could not give takes the place of one that it can. */
    @ParameterizedTest
    @CsvSource({"8000, 0", "8000, 4000", "14000, 0", "14000, 4000"})
    void anEmptyBatteryChargesAtOnce(int askedMillis, int restMillis) {
        device.ownWatts = device.mostWatts = 0;
        device.meter = shown -> Math.abs(shown) < 500 ? 0 : shown;
        var bench = Bench.ready(device);
        bench.keep(2_000, askedMillis);
        bench.keep(0, restMillis);
        bench.command(-2_000, 4_000);
        bench.pass(100);

        assertThat(device.batteryWatts).isEqualTo(-2_000);
    }

    @Test
    void loadsThatAreTooShortForASlowBatteryDoNotMakeItFrozen() {
        device.lagMillis = 4_000;
        var bench = Bench.ready(device);
        for (int load = 0; load < 20; load++) {
            bench.keep(2_000, 2_000);
            bench.keep(0, 8_000);
        }

        assertThat(bench.report.hasDeliveredW()).isTrue();
    }

    @Test
    void aFreezeOfANoisyOneIsPaidForThreeSeconds() {
        assertThat(secondsPaidOfAFreeze()).isLessThan(3.5);
    }

    /** The house moved it at rest, and the setpoint now moves by less than its step, or beyond the battery's limit. */
    @ParameterizedTest
    @CsvSource({"100, 5000, 12", "1, 2000, 300"})
    void aSoundOneThatStandsUnderAMovingSetpointIsPaid(int stepWatts, int mostWatts, int riseWatts) {
        device.meter = watts -> Math.round((float) watts / stepWatts) * stepWatts;
        device.mostWatts = mostWatts;
        var bench = Bench.ready(device);
        for (int change = 0; change < 40; change++) {
            device.ownWatts = 300 + 300 * (change % 2);
            bench.pass(500);
        }
        bench.pass(1_500);
        for (int command = 0; command < 35; command++) {
            bench.keep(2_000 + riseWatts * (command % 9), 2_000);
        }
        bench.pass(12_000);

        assertThat(bench.recordedJoules()).isCloseTo(device.trueJoules, withinPercentage(2));
    }

    /** It starts once it has been asked for the same for 10 s. */
    @Test
    void noNudgeKeepsABatteryFromWaking() {
        device.ownWatts = device.batteryWatts = 0;
        device.lagMillis = 10_000;
        var bench = new Bench(device);
        bench.pass(20_000);
        bench.keep(2_000, 12_000);

        assertThat(device.batteryWatts).isEqualTo(2_000);
    }

    /** Until a nudge is overdue, a sound and quiet register shows just the same. Nothing else here is in doubt. */
    @ParameterizedTest
    @CsvSource({"0, true", "8, true", "8, false"})
    void whatIsPaidOfAFreezeIsStatedAsDoubt(int noiseWatts, boolean stops) {
        var random = new Random(1);
        device.ownWatts = device.batteryWatts = 0;
        device.meter = watts -> watts + random.nextInt(-noiseWatts, noiseWatts + 1);
        var bench = new Bench(device, null, new Options(5_000, true, false, Options.Control.NONE));
        bench.pass(8_000);
        bench.keep(2_000, 40_000);
        assertThat(bench.doubtJoules()).as("of 80 kJ before the freeze").isLessThan(1_000);
        int lastWatts = device.meter.applyAsInt(device.batteryWatts);
        device.meter = _ -> lastWatts;
        device.mostWatts = stops ? 0 : device.mostWatts;
        bench.keep(2_000, 30_000);

        bench.assertTruthWithinDoubt(0);
        assertThat(bench.doubtJoules())
                .as("12 s until it is known, and 6 s of its release")
                .isLessThan(2_000 * 18);
    }

    @Test
    void soAreTheFirstSecondsOfOneThatSoonEnds() {
        device.ownWatts = device.batteryWatts = 0;
        var bench = new Bench(device, null, new Options(5_000, true, false, Options.Control.NONE));
        bench.pass(8_000);
        bench.keep(2_000, 2_000);
        device.meter = _ -> 2_000;
        device.mostWatts = 0;
        bench.keep(2_000, 4_000);
        device.meter = watts -> watts;
        device.mostWatts = 5_000;
        bench.keep(2_000, 2_000);

        bench.assertTruthWithinDoubt(0);
    }

    /** The battery stops as its register freezes. */
    private double secondsPaidOfAFreeze() {
        var random = new Random(1);
        device.meter = watts -> watts + random.nextInt(-8, 9);
        var bench = Bench.ready(device);
        bench.keep(2_000, 40_000);
        int lastWatts = device.meter.applyAsInt(device.batteryWatts);
        device.meter = _ -> lastWatts;
        device.mostWatts = device.ownWatts;
        bench.keep(2_000, 30_000);
        return (bench.recordedJoules() - device.trueJoules) / 2_000;
    }

    /** A nudge would be a new setpoint. So a release is the only probe, and what is paid stays true. */
    @ParameterizedTest
    @ValueSource(ints = {40, 2_000})
    void oneWhoseMakerDemandsAGapIsNeverNudged(int watts) {
        Bench bench = withAGap(watts);

        assertThat(bench.latestBatteryWatts(60_000)).isSubsetOf(400, 400 + watts);
        bench.pass(12_000);
        assertThat(bench.report.hasDeliveredW()).isTrue();
        assertThat(bench.countedJoules()).isCloseTo(device.trueJoules, within(3_000.0));
    }

    /** A stated limit: its quiet register shows the same as a frozen one. */
    @Test
    void soItLosesASteadyLoadAndSaysSo() {
        device.ownWatts = 400;
        var bench = new Bench(device, true, true);
        bench.pass(8_000);
        bench.keep(2_000, 12_000);
        assertThat(bench.latestBatteryWatts(11_000)).containsOnly(2_400);
        bench.keep(2_000, 2_000);

        assertThat(device.steered()).isFalse();
        assertThat(bench.report.getWithdrawn()).isTrue();
    }

    private Bench withAGap(int watts) {
        device.meter = shown -> Math.round(shown / 200f) * 200;
        device.ownWatts = 400;
        var bench = new Bench(device, true, true);
        bench.pass(8_000);
        bench.keep(watts, 60_000);
        return bench;
    }

    @Test
    void aNudgeLeavesTheTimerToEndTheHold() {
        var bench = Bench.ready(device);
        bench.command(2_000, 6_000);
        bench.pass(5_000);
        for (int step = 0; step <= 100; step++) {
            device.pass(20);
        }

        assertThat(device.steered()).isFalse();
    }
}
