package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Reverts;
import tidewell.protocol.unit.DeliveryRecord;

/** A setpoint lasts for its hold, and no longer, whatever becomes of the agent. */
@Tag("slow")
class SetpointEndsTest {
    private final ModelledInverter device = new ModelledInverter();

    private void assertItEndsWithoutTheAgent() {
        device.pass(10_000);
        device.pass(20);
        assertThat(device.steered()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "true, 10", "false, 1"})
    void aTimerIsStatedOnlyOnceItHasEndedATrialSetpoint(boolean releases, int shortestSeconds) throws Exception {
        device.timerReleases = releases;
        device.keptSeconds = seconds -> seconds > 0 && seconds < shortestSeconds ? 60 : seconds;
        var bench = Bench.ready(device);
        assertThat(bench.report.getRevertMs()).isEqualTo(Reverts.NEVER);

        bench.inverter.tryTimer(millis -> {
            for (long passed = 0; passed < millis; passed += 20) {
                device.pass(20);
                assertThat(device.batteryWatts).isEqualTo(device.ownWatts);
            }
        });
        bench.pass(8_000);

        assertThat(device.steered()).isFalse();
        assertThat(bench.report.getRevertMs()).isEqualTo(releases ? 12_500 : Reverts.NEVER);
        assertThat(bench.warnings.toString().contains("unfenced_kw")).isEqualTo(!releases);
        bench.keep(2_000, 20_000);
        assertThat(device.batteryWatts).isCloseTo(2_000 + device.ownWatts, within(200));
    }

    @Test
    void anOrderlyStopReleasesTheInverterAndClosesTheOpenRecord() {
        var bench = Bench.ready(device);
        bench.command(2_000, 10_000);
        bench.pass(7_000);

        var caller = new Caller("p01", "u0", null);
        new Site(bench.unit, bench.inverter, caller, List.of(), () -> device.nowMillis, _ -> {}).close();
        bench.command(2_000, 10_000);

        assertThat(device.steered()).isFalse();
        assertThat(bench.journal.records())
                .extracting(DeliveryRecord::getEpoch, DeliveryRecord::getInForceMs)
                .containsExactly(tuple(1L, 7_000));
    }

    @Test
    void aStopJustAfterAFailedPollStillReleasesIt() {
        var bench = Bench.ready(device);
        bench.command(2_000, 10_000);
        device.failingFrom = device.calls + 1;
        device.failingCalls = 1;
        bench.pass(100);
        bench.unit.stop();

        assertThat(device.steered()).isFalse();
    }

    @Test
    void itLastsForItsOwnHoldAndNotForTheOneBefore() {
        var bench = Bench.ready(device);
        bench.command(2_000, 3_000);
        bench.pass(1_000);
        bench.command(2_500, 7_000);
        bench.pass(6_900);

        assertThat(device.steered()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3_600})
    void theLookThatSeesAChangedTimerEndsIt(int seconds) {
        var bench = Bench.ready(device);
        bench.command(2_000, 4_000);
        device.setTimer(seconds);
        bench.pass(100);

        assertItEndsWithoutTheAgent();
    }

    @Test
    void anInverterThatReplacesAShortTimeIsGivenTheLongest() {
        device.keptSeconds = seconds -> seconds > 0 && seconds < 10 ? 60 : seconds;
        var bench = Bench.ready(device);
        bench.keep(2_000, 20_000);
        bench.command(2_000, 4_000);

        assertThat(device.steered()).isTrue();
        assertItEndsWithoutTheAgent();
    }

    @Test
    void anInverterThatCountsALongerTimeOfItsOwnIsWithdrawn() {
        device.countedSeconds = _ -> 300;
        var bench = Bench.ready(device);
        bench.keep(2_000, 20_000);
        bench.command(2_000, 4_000);

        assertThat(bench.report.getWithdrawn()).isTrue();
        assertItEndsWithoutTheAgent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anInverterIsWithdrawnIfItsTimerDidNotEndWhatTheAgentCouldNot(boolean broken) {
        var bench = Bench.ready(device);
        device.timerReleases = !broken;
        bench.command(2_000, 4_000);
        device.failingFrom = device.calls + 1;
        device.failingCalls = 1_000_000;
        bench.pass(15_000);
        device.failingCalls = 0;
        bench.pass(20_000);

        assertThat(device.steered()).isFalse();
        assertThat(bench.report.getWithdrawn()).isEqualTo(broken);
        assertThat(bench.complaints.toString().contains("did not end a setpoint"))
                .isEqualTo(broken);
    }

    @Test
    void whatItGaveMeanwhileIsInDoubt() {
        var bench = Bench.ready(new Bench(device, null, new Options(5_000, true, false, Options.Control.NONE)));
        device.timerReleases = false;
        bench.keep(2_000, 4_000);
        device.failingFrom = device.calls + 1;
        device.failingCalls = 1_000_000;
        bench.pass(120_000);
        device.failingCalls = 0;
        bench.pass(20_000);

        bench.assertTruthWithinDoubt(2_000);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "7, false", "7, true"})
    void whicheverCallsToTheBusFail(int calls, boolean failedWritesAct) {
        for (int first = 1; first <= 400; first++) {
            var failing = new ModelledInverter();
            failing.countedSeconds = seconds -> 10;
            var bench = Bench.ready(failing);
            failing.failingFrom = failing.calls + first;
            failing.failingCalls = calls;
            failing.failedWritesAct = failedWritesAct;
            bench.keep(2_000, 4_000);
            bench.command(1_000, 3_000);
            bench.pass(5_000);
            assertThat(failing.steered()).as("steered, from call %d", first).isFalse();
            assertThat(bench.recordedJoules()).as("from call %d", first).isLessThan(failing.trueJoules + 1_000);

            bench.pass(20_000);
            bench.keep(-1_000, 2_000);
            assertThat(failing.batteryWatts)
                    .as("afterwards, from call %d", first)
                    .isEqualTo(-700);
        }
    }
}
