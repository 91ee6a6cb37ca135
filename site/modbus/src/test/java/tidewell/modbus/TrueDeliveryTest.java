package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.agent.Agent;
import tidewell.protocol.unit.DeliveryRecord;

/** What is reported and recorded is what the battery did for the pool. */
@Tag("slow")
class TrueDeliveryTest {
    private final ModelledInverter device = new ModelledInverter();

    private void assertRecordsAreTrue(Bench bench) {
        bench.pass(12_000);
        assertThat(bench.recordedJoules()).isCloseTo(device.trueJoules, within(1_000.0));
    }

    @ParameterizedTest
    @CsvSource({"3000, 100", "3000, 1000", "-3000, 1000", "32767, 100", "32767, 900"})
    void aWrongReadingIsNotTheBaseline(int wrongWatts, int millis) {
        var bench = Bench.ready(device);
        device.meter = _ -> wrongWatts;
        bench.pass(millis);
        device.meter = watts -> watts;
        bench.keep(2_000, 20_000);

        assertThat(device.batteryWatts).isEqualTo(2_300);
        assertRecordsAreTrue(bench);
    }

    @ParameterizedTest
    @ValueSource(ints = {32_767, 6_000, -6_000, 0})
    void aWrongReadingIsNeitherReportedNorRecorded(int wrongWatts) {
        var bench = Bench.ready(device);
        bench.keep(2_000, 4_000);
        bench.pass(400);
        device.meter = _ -> wrongWatts;
        bench.pass(100);
        device.meter = watts -> watts;

        assertThat(bench.report.getDeliveredW()).isEqualTo(2_000);
        assertRecordsAreTrue(bench);
    }

    @Test
    void aReadingOfTheWrongSignIsReportedAndNotRecorded() {
        var bench = Bench.ready(device);
        bench.keep(2_000, 4_000);
        device.meter = watts -> -watts;
        bench.keep(2_000, 12_000);

        assertThat(bench.report.getDeliveredW()).isEqualTo(-2_600);
        assertThat(bench.journal.records()).allMatch(record -> record.getDeliveredW() >= 0);
    }

    @Test
    void norIsOneFarBeyondTheSetpoint() {
        var bench = Bench.ready(device);
        device.meter = watts -> 2 * watts;
        bench.keep(2_000, 12_000);

        assertThat(bench.report.getDeliveredW()).isEqualTo(4_300);
        assertThat(bench.recordedJoules()).isZero();
    }

    @Test
    void anInverterThatLeavesRemoteControlDeliversNothingAndGetsANewBaseline() {
        var bench = Bench.ready(device);
        bench.keep(2_000, 6_000);
        device.leaveRemoteControl();
        device.ownWatts = 2_300;
        bench.pass(500);
        assertThat(bench.report.getDeliveredW()).isZero();
        assertThat(bench.report.getWithdrawn()).isTrue();

        bench.keep(2_000, 20_000);
        assertThat(device.batteryWatts).isIn(4_300, 4_300 - Bench.NUDGE_WATTS);
        assertThat(bench.latestBatteryWatts(4_000)).containsOnly(4_300, 4_300 - Bench.NUDGE_WATTS);
        assertRecordsAreTrue(bench);
    }

    @Test
    void anInverterThatOnlyAcknowledgesDeliversNothing() {
        var bench = Bench.ready(device);
        for (int command = 0; command < 20; command++) {
            bench.command(2_000, 4_000);
            device.leaveRemoteControl();
            device.ownWatts = 2_300;
            bench.pass(500);
            assertThat(bench.report.getDeliveredW()).isZero();
        }
        assertThat(bench.recordedJoules()).isZero();
    }

    @Test
    void aRefusedReleaseIsRepeatedOnlyUntilTheTimerHasEndedTheSetpoint() {
        var bench = Bench.ready(device);
        device.refusesRelease = true;
        bench.command(2_000, 4_000);
        bench.pass(1_000);
        bench.command(0, 4_000);
        bench.pass(10_000);
        device.ownWatts = 1_800;
        bench.pass(60_000);

        assertThat(bench.report.getDeliveredW()).isZero();
        assertThat(bench.report.getBaselineW()).isEqualTo(1_800);
        assertThat(device.releases).isBetween(1, 20);
    }

    /** The pool lets it rest for 16 s, but its timer takes 10 of them. The house changes after those. */
    @Test
    void aRefusedReleaseDoesNotCostItItsNewBaseline() {
        var bench = Bench.ready(device);
        device.refusesRelease = true;
        bench.command(20, 10_000);
        bench.pass(100);
        bench.command(0, 4_000);
        bench.pass(11_000);
        device.ownWatts = 1_800;
        bench.pass(5_000);
        bench.keep(1_000, 20_000);

        assertThat(device.batteryWatts).isEqualTo(2_800);
        assertRecordsAreTrue(bench);
    }

    @Test
    void aSetpointThatIsStillFadingAtARestartIsNotTheBaseline() {
        device.lagMillis = 4_000;
        var earlier = Bench.ready(device);
        earlier.keep(3_000, 20_000);
        earlier.inverter.steer(0);
        device.pass(2_000);

        var bench = new Bench(device);
        bench.pass(500);
        bench.keep(1_000, 60_000);

        assertThat(bench.report.getDeliveredW()).isIn(1_000, 1_000 - Bench.NUDGE_WATTS);
        assertThat(bench.report.getBaselineW()).isEqualTo(300);
        assertThat(device.batteryWatts).isIn(1_300, 1_300 - Bench.NUDGE_WATTS);
        assertThat(bench.latestBatteryWatts(16_000)).containsOnly(1_300, 1_300 - Bench.NUDGE_WATTS);
    }

    @Test
    void theRecordOfAPausedAgentEndsWithItsHold() {
        var bench = Bench.ready(device);
        bench.command(2_000, 10_000);
        bench.pass(2_000);
        for (int step = 0; step < 600; step++) {
            device.pass(20);
        }
        bench.pass(1_000);

        assertThat(bench.journal.records()).singleElement().returns(10_000, DeliveryRecord::getInForceMs);
    }

    @Test
    void theHouseIsNotTakenForAFadingSetpoint() {
        var bench = Bench.ready(device);
        bench.keep(2_000, 4_000);
        bench.command(0, 10_000);
        bench.pass(1_000);
        device.ownWatts = 2_300;

        assertRecordsAreTrue(bench);
    }

    /** Each load has ended before the meter shows it, or its last step. */
    @ParameterizedTest
    @CsvSource({"3000, 0, 2500", "3000, 0, -2500", "2000, 0, 200", "4000, 1000, 3000", "3000, 2000, -2000"})
    void whatALateMeterShowsAfterAReleaseIsDelivery(int lateMillis, int firstWatts, int lastWatts) {
        var bench = Bench.ready(device);
        device.meter = _ -> bench.latestBatteryWatts(lateMillis).getFirst();
        for (int load = 0; load < 4; load++) {
            bench.keep(firstWatts, 8_000);
            bench.command(lastWatts, 1_500);
            bench.pass(10_000);
        }
        bench.keep(0, 2_000);
        bench.pass(4_000);

        assertThat(bench.countedJoules()).isCloseTo(device.trueJoules, withinPercentage(2));
    }

    /** It has not shown how late it is, and no setpoint explains the change. */
    @Test
    void butNotAHouseThatChangesAfterASmallLoad() {
        device.ownWatts = 2_300;
        var bench = Bench.ready(device);
        bench.keep(-40, 2_000);
        bench.command(0, 10_000);
        bench.pass(1_000);
        device.ownWatts = 300;

        assertRecordsAreTrue(bench);
    }

    @ParameterizedTest
    @ValueSource(ints = {714, 802})
    void theSunIsNoDelivery(int model) {
        if (model == 714) {
            device.addPorts(1);
        } else {
            device.addBatteryModel();
        }
        var bench = Bench.ready(device);
        bench.keep(2_000, 2_000);
        assertThat(bench.report.getDeliveredW()).isEqualTo(2_000);
        device.sunWatts = 2_000;
        bench.keep(2_000, 60_000);
        bench.pass(12_000);

        assertThat(bench.recordedJoules()).isCloseTo(device.trueJoules, withinPercentage(2));
    }

    @Test
    void aHybridThatHidesItsBatteryIsRefused() {
        device.addPorts(5);
        assertThat(Bench.ready(device).complaints).isNotEmpty().allMatch(text -> text.contains("has a PV port"));
    }

    @Test
    void theBaselineIsTakenAnewWithinFiveMinutes() {
        var bench = Bench.ready(device);
        bench.keep(2_000, 2_000);
        device.ownWatts = 1_300;
        int withdrawnMillis = 0;
        for (int passed = 0; passed < 310_000 && bench.report.getBaselineW() == 300; passed += 2_000) {
            bench.keep(2_000, 2_000);
            withdrawnMillis += bench.report.getWithdrawn() ? 2_000 : 0;
        }
        bench.keep(2_000, 2_000);

        assertThat(withdrawnMillis).isBetween(6_000, 8_000);
        assertThat(device.batteryWatts).isEqualTo(3_300);
    }

    /** Its own control would stand still too, and the next setpoint asks for just that. */
    @ParameterizedTest
    @CsvSource({"stops, 4000", "charge, 0", "limit, 0"})
    void aBatteryThatRunsEmptyUnderASetpointLosesItsBaseline(String shownBy, int askedOnMillis) {
        device.ownWatts = 2_000;
        var bench = Bench.ready(device);
        bench.keep(-1_000, 10_000);
        device.mostWatts = device.ownWatts = 0;
        switch (shownBy) {
            case "charge" -> device.showCharge(0);
            case "limit" -> device.showLimits(0);
            default -> {}
        }
        bench.keep(-1_000, askedOnMillis);
        bench.keep(-2_000, 30_000);
        assertThat(bench.report.getBaselineW()).isZero();

        bench.pass(12_000);
        assertThat(bench.recordedJoules()).as("but for 2 s of 2 kW").isCloseTo(device.trueJoules, within(4_000.0));
    }

    /** It is under the next setpoint, or has been released, as it waits to discharge again. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10_000})
    void aRestBeforeAReversalIsNoBaseline(int releasedMillis) {
        device.ownWatts = 1_500;
        device.reversalMillis = 20_000;
        var bench = Bench.ready(device);
        bench.keep(-3_000, 34_000);
        bench.keep(0, releasedMillis);
        bench.keep(1_000, 30_000);

        assertThat(bench.report.getBaselineW()).isEqualTo(1_500);
        assertThat(device.batteryWatts).isIn(2_500, 2_500 - Bench.NUDGE_WATTS);
    }

    /** Its house then lacks what it was steered against, so a target of zero is not met. */
    @Test
    void andIsStatedAsDoubtAfterARelease() {
        device.ownWatts = 1_500;
        device.reversalMillis = 20_000;
        var bench = Bench.ready(device);
        bench.keep(-3_000, 34_000);
        device.ownWatts = 2_500;
        for (int command = 0; command < 15; command++) {
            bench.keep(0, 2_000);
            assertThat(bench.unstatedErrorWatts()).isNotPositive();
        }
        assertThat(bench.report.getDoubtW()).isZero();
    }

    @Test
    void norIsItsStandbyDrawBesideASmallOne() {
        device.ownWatts = 500;
        device.reversalMillis = 20_000;
        device.standbyWatts = 60;
        var bench = Bench.ready(device);
        bench.keep(-3_000, 34_000);
        bench.keep(1_000, 30_000);

        assertThat(bench.report.getBaselineW()).isEqualTo(500);
    }

    @Test
    void norIsOneAfterALoadThatWasTooSmallToTellFromStandstill() {
        device.ownWatts = 900;
        device.reversalMillis = 20_000;
        var bench = Bench.ready(device);
        bench.keep(-1_150, 34_000);
        bench.keep(-1_050, 32_000);
        bench.keep(1_000, 16_000);

        assertThat(bench.report.getBaselineW()).isEqualTo(900);
        assertThat(device.releases).isZero();
    }

    @Test
    void norIsItForAnAgentThatStartsDuringIt() {
        device.ownWatts = 1_500;
        device.reversalMillis = 20_000;
        var before = Bench.ready(device);
        before.keep(-3_000, 34_000);
        before.unit.stop();
        var bench = Bench.ready(device);
        bench.keep(1_000, 30_000);

        assertThat(bench.report.getBaselineW()).isEqualTo(1_500);
    }

    @Test
    void oneThatShowsItselfFullAndChargesOnKeepsIt() {
        device.ownWatts = -2_000;
        device.showCharge(100);
        Bench.ready(device).keep(1_000, 30_000);

        assertThat(device.releases).isZero();
    }

    /** One house draws 2 kW more while its inverter still follows, and the other only as it leaves remote control. */
    @Test
    void aHouseThatDrawsMoreShowsInNoReportAndNothingIsReportedOnceControlIsLeft() {
        var twin = new ModelledInverter();
        List<Bench> benches = List.of(Bench.ready(device), Bench.ready(twin));
        benches.forEach(bench -> bench.keep(2_000, 6_000));
        device.ownWatts = 2_300;
        benches.forEach(bench -> bench.keep(2_000, 2_000));
        assertThat(benches.getFirst().report.toBuilder().clearBootId().build())
                .isEqualTo(benches.getLast().report.toBuilder().clearBootId().build());

        device.leaveRemoteControl();
        benches.getFirst().pass(Agent.LOOK_PERIOD_MILLIS);
        assertThat(benches.getFirst().inverter.meterWatts()).hasValue(0);
    }
}
