package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static tidewell.modbus.ModelledWindow.MODE;
import static tidewell.modbus.ModelledWindow.RATES;
import static tidewell.modbus.ModelledWindow.TIMER;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.modbus.ModelledWindow.Restart;
import tidewell.modbus.driver.Bus;

/** Inverters with model 124. */
@Tag("slow")
class WindowControlsTest {
    private final ModelledWindow window = new ModelledWindow(103);
    private final ModelledInverter device = window.device;

    private static Bench bench(ModelledWindow window) {
        return new Bench(window.device, window, null, Bench.STEADY);
    }

    private static Bench ready(ModelledWindow window) {
        Bench bench = bench(window);
        bench.pass(16_000);
        return bench;
    }

    private void start() throws IOException, InterruptedException {
        new Startup(bench(window).inverter, () -> device.nowMillis, device::pass).awaitBaseline(5_000);
    }

    private static void passWithoutTheAgent(ModelledWindow window, int millis) {
        window.device.pass(millis);
        window.device.pass(0);
    }

    @ParameterizedTest
    @CsvSource({"0, 2000, true", "1, 2000, false", "65535, 2000, false", "0, -300, false"})
    void oneThatFeedsItsHouseWithoutTheGridIsWithdrawn(int connection, int watts, boolean withdrawn) {
        int statusAt = device.addModel(122, 44);
        device.put(statusAt + 4, 1);
        Bench bench = ready(window);
        bench.keep(watts, 4_000);
        device.put(statusAt + 4, connection);
        bench.pass(1_000);

        assertThat(bench.report.getWithdrawn()).isEqualTo(withdrawn);
        assertThat(bench.report.getDeliveredW() == 0).isEqualTo(withdrawn);
    }

    @ParameterizedTest
    @ValueSource(ints = {101, 102, 103, 111, 112, 113})
    void itIsSteeredBothWaysAndGivenBack(int model) {
        var other = new ModelledWindow(model);
        Bench bench = ready(other);
        assertThat(other.wasEverHeld).isFalse();
        assertThat(bench.report.getChargePct()).isEqualTo(60);
        for (int watts : new int[] {2_000, -3_000, -300, 4_000, 0}) {
            bench.keep(watts, 2_000);
            assertThat(other.device.batteryWatts).isEqualTo(300 + watts);
            assertThat(bench.report.getDeliveredW()).isEqualTo(watts);
        }

        assertThat(List.of(MODE, RATES, RATES + 1))
                .map(at -> other.device.word(other.storageAt + at))
                .containsExactly(0, 10_000, 10_000);
        assertThat(bench.complaints).isEmpty();
        bench.assertTruthWithinDoubt(0);
    }

    @Test
    void aRateHalfwayBetweenTwoCountsLeavesNoWidth() {
        device.put(window.storageAt + 25, 0);
        device.window = watts -> {
            device.put(window.storageAt + MODE, device.nowMillis > 10_000 ? 0 : device.word(window.storageAt + MODE));
            return watts;
        };
        ready(window).command(25, 4_000);

        assertThat(List.of(RATES, RATES + 1))
                .map(at -> (int) (short) device.word(window.storageAt + at))
                .containsExactly(6, -6);
    }

    @Test
    void aHybridProvesItsDeliveryThroughACloudAndAStepOfItsHouse() {
        window.addModules("StCha 3", "StDisCha 4");
        device.sunWatts = 2_000;
        var site = new ModelledSite(device);
        Bench bench = ready(window);
        site.houseWatts = 4_000;
        bench.pass(8_000);
        site.houseWatts = 300;
        bench.pass(8_000);
        bench.keep(1_000, 10_000);
        assertThat(device.batteryWatts).isCloseTo(-700, within(40));
        device.sunWatts = 500;
        site.houseWatts = 1_000;
        bench.keep(1_000, 30_000);

        assertThat(device.batteryWatts).isCloseTo(1_500, within(40));
        assertThat(bench.report.getDeliveredW()).isCloseTo(1_000, within(40));
        assertThat(bench.report.getDoubtW()).isLessThan(40);
        assertThat(bench.report.getDischargeLimitW()).isCloseTo(4_500, within(40));
        bench.assertTruthWithinDoubt(1_000);
        assertThat(bench.countedJoules()).isCloseTo(device.trueJoules, withinPercentage(2));
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, -2_000})
    void withNoSiteMeterItsSunIsStillNoDelivery(int watts) {
        window.addModules("StCha 3", "StDisCha 4");
        Bench bench = ready(window);
        bench.keep(watts, 4_000);
        device.sunWatts = 1_500;
        bench.keep(watts, 10_000);

        assertThat(device.batteryWatts).isCloseTo(300 + watts, within(40));
        assertThat(bench.report.getDeliveredW()).isCloseTo(watts, within(40));
    }

    @Test
    void oneThatDoesNotNameItsBatterysModulesIsRefused() {
        window.addModules("String 2", "String 3");
        assertThatThrownBy(this::start).hasMessageContaining("has a PV port");
    }

    @ParameterizedTest
    @CsvSource({
        "124, 17, 0, 5000, 0, false", // It may not charge from the grid.
        "124, 7, 6000, 0, 5000, false", // It is at its reserve.
        "124, 11, 2, 0, 5000, false",
        "124, 11, 5, 5000, 0, false",
        "124, 11, 7, 5000, 5000, true",
        "103, 38, 7, 5000, 5000, true",
        "120, 3, 300, 3000, 3000, false",
        "120, 23, 2000, 5000, 2000, false",
        "120, 25, 2000, 2000, 5000, false",
        "123, 9, 1, 1000, 5000, false"
    })
    void whatItsRegistersRuleOutIsNeitherOfferedNorChanged(
            int model, int offset, int value, int upWatts, int downWatts, boolean withdrawn) {
        int at = offset
                + switch (model) {
                    case 103 -> window.inverterAt;
                    case 120 -> window.nameplateAt;
                    case 123 -> window.capAt;
                    default -> window.storageAt;
                };
        device.put(window.capAt + 5, 20);
        device.put(at, value);
        Bench bench = ready(window);
        bench.keep(9_000, 2_000);
        assertThat(device.batteryWatts).isEqualTo(withdrawn ? 300 : upWatts);
        bench.keep(-9_000, 2_000);

        assertThat(device.batteryWatts).isEqualTo(withdrawn ? 300 : -downWatts);
        assertThat(bench.report.getDischargeLimitW()).isEqualTo(upWatts);
        assertThat(bench.report.getChargeLimitW()).isEqualTo(downWatts);
        assertThat(bench.report.getWithdrawn()).isEqualTo(withdrawn);
        assertThat(device.word(at)).isEqualTo(value);
    }

    @Test
    void aDelayThatAnotherClientLeftIsCleared() {
        device.put(window.storageAt + 14, 60, 5, 30);
        ready(window);
        assertThat(List.of(14, 16))
                .map(at -> device.word(window.storageAt + at))
                .containsOnly(0);
    }

    @ParameterizedTest
    @CsvSource({
        "missing, no revert timer",
        "read only, does not keep the revert timer",
        "no control, does not keep the StorCtl_Mod",
        "dead, did not clear",
        "slow, did not clear",
        "another client, Stop any other Modbus client"
    })
    void oneWhoseTimerIsNotSeenToWorkNeverGetsASetpoint(String fault, String cause) {
        switch (fault) {
            case "missing" -> device.put(window.storageAt + TIMER, 0xFFFF);
            case "read only" -> window.drops = offset -> offset == TIMER;
            case "no control" -> window.drops = offset -> offset == MODE;
            case "dead" -> device.countedSeconds = _ -> 0;
            case "slow" -> device.countedSeconds = _ -> 13;
            default -> device.afterStep = () -> window.mayRestart(Restart.ANY_REQUEST);
        }
        assertThatThrownBy(this::start).hasMessageContaining(cause);
        bench(window).keep(2_000, 60_000);

        assertThat(window.wasEverHeld).isFalse();
        assertThat(device.word(window.storageAt + MODE)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noFailedCallChangesTheTrialsVerdict(boolean sound) {
        for (int first = 1; first <= 60; first++) {
            var other = new ModelledWindow(103);
            other.device.countedSeconds = seconds -> sound ? seconds : 0;
            other.device.failingFrom = 1 + first / 2;
            other.device.failingCalls = 1;
            other.device.failedWritesAct = first % 2 == 0;
            bench(other).keep(2_000, 40_000);

            assertThat(other.wasEverHeld).as("case %d", first).isEqualTo(sound);
        }
    }

    @Test
    void norDoesAPauseOfTheAgentLetASlowTimerPass() {
        device.countedSeconds = _ -> 20;
        Bench bench = bench(window);
        bench.pass(2_000);
        passWithoutTheAgent(window, 20_000);
        bench.keep(2_000, 40_000);

        assertThat(window.wasEverHeld).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneThatWasAwayIsTriedAgain(boolean sound) {
        Bench bench = ready(window);
        bench.keep(2_000, 2_000);
        device.failingFrom = 0;
        device.failingCalls = Integer.MAX_VALUE;
        bench.pass(40_000);
        assertThat(window.isHeld()).isFalse();
        window.wasEverHeld = false;
        device.countedSeconds = seconds -> sound ? seconds : 0;
        device.failingCalls = 0;
        bench.keep(2_000, 40_000);

        assertThat(window.wasEverHeld).isEqualTo(sound);
    }

    @ParameterizedTest
    @CsvSource({"ANY_REQUEST, false", "ANY_REQUEST, true", "RATES, false", "MODE, false"})
    void wheneverTheAgentDiesTheTimerEndsTheSetpointWithinASecondOfItsHold(Restart restart, boolean gap) {
        for (int diesMillis = 0; diesMillis < 10_000; diesMillis += 700) {
            var other = new ModelledWindow(103);
            other.restart = restart;
            other.device.meter = watts -> watts + (int) (other.device.nowMillis / 100 % 7);
            var bench = new Bench(other.device, other, null, new Options(5_000, true, gap, Options.Control.STEADY));
            bench.pass(16_000);
            bench.command(2_000, 10_000);
            bench.pass(diesMillis);
            passWithoutTheAgent(other, 9_900 - diesMillis);
            assertThat(other.isHeld()).as("dead from %d ms", diesMillis).isTrue();
            passWithoutTheAgent(other, 1_100);
            assertThat(other.isHeld()).as("dead from %d ms", diesMillis).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"true, 9000", "false, 4100"})
    void theAgentsOwnRequestsDoNotKeepASetpointThatItCannotEnd(boolean refusesAll, int endedMillis) {
        Bench bench = ready(window);
        bench.command(2_000, 4_000);
        window.beforeWrite = offset -> {
            if (refusesAll || offset == MODE) {
                throw new Bus.Refusal("exception 4", 4);
            }
        };
        bench.pass(endedMillis);
        assertThat(window.isHeld()).isFalse();

        window.beforeWrite = _ -> {};
        bench.pass(30_000);
        bench.keep(-1_000, 2_000);
        assertThat(device.batteryWatts).isEqualTo(-700);
    }

    @Test
    void norDoTheCommandsThatKeepComing() {
        Bench bench = ready(window);
        bench.command(2_000, 4_000);
        window.beforeWrite = _ -> {
            throw new Bus.Refusal("exception 4", 4);
        };
        bench.keep(1_000, 10_000);

        assertThat(window.isHeld()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "7, false", "7, true"})
    void whicheverCallsFailASetpointEnds(int calls, boolean failedWritesAct) {
        for (int first = 1; first <= 250; first++) {
            var other = new ModelledWindow(103);
            Bench bench = ready(other);
            other.device.failingFrom = other.device.calls + first;
            other.device.failingCalls = calls;
            other.device.failedWritesAct = failedWritesAct;
            bench.keep(2_000, 4_000);
            bench.command(-1_000, 3_000);
            bench.pass(7_000);
            assertThat(other.isHeld()).as("from call %d", first).isFalse();

            bench.pass(25_000);
            bench.keep(-1_000, 2_000);
            assertThat(other.device.batteryWatts).as("from call %d", first).isEqualTo(-700);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -1_000})
    void soDoesOneOnADeviceThatBeginsToDropItsWrites(int nextWatts) {
        Bench bench = ready(window);
        bench.command(2_000, 4_000);
        window.drops = _ -> true;
        bench.keep(nextWatts, 10_000);

        assertThat(window.isHeld()).isFalse();
    }

    @Test
    void aSetpointFromBeforeARestartIsEndedAtOnceAndIsNoBaseline() {
        ready(window).command(2_000, 10_000);
        Bench next = bench(window);
        next.pass(100);
        assertThat(window.isHeld()).isFalse();
        next.pass(16_000);

        assertThat(next.report.getBaselineW()).isEqualTo(300);
    }

    @Test
    void aBatteryThatStandsStillJoinsOnceItCannotBeWaitingToReverse() throws Exception {
        device.ownWatts = 0;
        start();
        assertThat(device.nowMillis).isBetween(30_000L, 34_000L);
    }
}
