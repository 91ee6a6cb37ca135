package tidewell.planner.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.Planner;
import tidewell.protocol.Aim;
import tidewell.protocol.Pools;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.Report;

/** Unit 0 meters exactly the target. Whether that proves it depends on what unit 1, which is silent, may be doing. */
class ProofTest {
    private static final int TARGET_WATTS = 8_000;
    private static final int PERIOD_MILLIS = 500;
    private static final int HOLD_MILLIS = 3_700;
    private static final int LAST_CALL_MILLIS = 3_700;

    private final Planner planner = Planner.create();
    private long nowMillis;
    private int revision;
    private boolean recording;
    private boolean bridged;
    private boolean fromReadings;

    ProofTest() {
        planner.enrol(
                Pools.defaults("p", 10_000),
                IntStream.range(0, 2)
                        .mapToObj(slot -> Unit.newBuilder()
                                .setSlot(slot)
                                .setDischargeW(10_000)
                                .setChargeW(10_000)
                                .setCapacityWh(20_000)
                                .build())
                        .toList());
    }

    @Test
    void aSilentUnitThatWasAskedForNothingLeavesNoDoubt() {
        runWithUnitOneAt(0);

        assertThat(lastCall(this::commit)).isInstanceOf(Outlook.Met.class);
    }

    @Test
    void aStrayReportOfAnEarlierBootDoesNotEndASetpoint() {
        runWithUnitOneAt(-5_000);
        planner.heard(
                ReportRow.of(
                        report(1, 0).setBootId(7).clearEpoch().clearRevision().build()),
                nowMillis);

        assertThat(lastCall(this::commit)).isNotInstanceOf(Outlook.Met.class);
    }

    @Test
    void aRevisionThatWasSkippedMayHaveLoadedASilentUnit() {
        runWithUnitOneAt(0);
        planner.commandsMissed(nowMillis);

        assertThat(lastCall(this::commit)).isNotInstanceOf(Outlook.Met.class);
    }

    @Test
    void aReportFromBeforeASkippedRevisionDoesNotBackdateIt() {
        runWithUnitOneAt(0);
        for (int i = 0; i < 12; i++) {
            nowMillis += PERIOD_MILLIS;
            planner.heard(ReportRow.of(report(0, TARGET_WATTS).build()), nowMillis);
        }
        planner.commandsMissed(nowMillis);

        assertThat(lastCall(this::commit)).isNotInstanceOf(Outlook.Met.class);
    }

    @Test
    void aSkippedCommandMayBeAppliedAFenceWindowLate() {
        runWithUnitOneAt(0);
        planner.commandsMissed(nowMillis);
        for (int i = 0; i < 6; i++) {
            commit();
            nowMillis += PERIOD_MILLIS;
            planner.heard(ReportRow.of(report(0, TARGET_WATTS).build()), nowMillis);
        }

        assertThat(lastCall(this::commit)).isNotInstanceOf(Outlook.Met.class);
    }

    @Test
    void aReplicaThatNoLongerHearsTheLogProvesNothing() {
        runWithUnitOneAt(0);

        assertThat(lastCall(() -> {})).isNotInstanceOf(Outlook.Met.class);
    }

    @Test
    void aReplicaThatLagsBehindWhatTheUnitsHaveAppliedProvesNothing() {
        runWithUnitOneAt(0);
        planner.heard(ReportRow.of(report(1, 0).setEpoch(5).build()), nowMillis);

        assertThat(lastCall(this::commit)).isNotInstanceOf(Outlook.Met.class);
    }

    @Test
    void oneFalseClaimOfANewerCommandIsNotHeldAgainstThePoolForLong() {
        planner.heard(
                ReportRow.of(
                        report(0, 0).setSlot(1).setBootId(7).setEpoch(1_000).build()),
                nowMillis);
        runWithUnitOneAt(0);

        assertThat(lastCall(this::commit)).isInstanceOf(Outlook.Met.class);
    }

    @Test
    void anExactMeterThatRepeatsItsSetpointIsProofThoughItsUnitHasACeiling() {
        assertThat(repeatExactly(true)).isInstanceOf(Outlook.Met.class);
    }

    @Test
    void butNotUntilItsRecordsBearItOut() {
        assertThat(repeatExactly(false))
                .isInstanceOfSatisfying(
                        Outlook.Unconfirmed.class,
                        doubt -> assertThat(doubt.awaitingMeters()).isTrue());
    }

    /** Its agent made them of the very readings that are in doubt, since the counter stood still too. */
    @Test
    void norByRecordsThatWereBridged() {
        bridged = true;

        assertThat(repeatExactly(true)).isInstanceOf(Outlook.Unconfirmed.class);
    }

    @Test
    void norByThoseOfAUnitThatHasNoEnergyCounter() {
        fromReadings = true;

        assertThat(repeatExactly(true)).isInstanceOf(Outlook.Unconfirmed.class);
    }

    /** Its agent, like those of 0.5.0, does not say whether the load is added to a baseline that is kilowatts off. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void theSmallestLoadOnSuchAUnitLeavesNoProof(int onceWatts) {
        assertThat(loadAfterARest(24, onceWatts, _ -> {})).isInstanceOf(Outlook.Unconfirmed.class);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "50, true", "500, false", "-1, false"})
    void unlessItStatesADoubtThatTheBandHasRoomFor(int doubtWatts, boolean met) {
        assertThat(loadAfterARest(24, 10, report -> report.setDoubtW(doubtWatts)) instanceof Outlook.Met)
                .isEqualTo(met);
    }

    @Test
    void withNoLoadItNeedStateNone() {
        assertThat(loadAfterARest(99, 0, _ -> {})).isInstanceOf(Outlook.Met.class);
    }

    /** As of a battery that may be waiting to reverse. */
    @Test
    void butOneThatItStatesThenCounts() {
        assertThat(loadAfterARest(99, 0, report -> report.setDoubtW(1_500))).isInstanceOf(Outlook.Unconfirmed.class);
    }

    @Test
    void aDoubtEndsWhenItsAgentSaysSo() {
        assertThat(loadAfterARest(24, 10, report -> report.setDoubtW(nowMillis < 14_000 ? 5_000 : 0)))
                .isInstanceOf(Outlook.Met.class);
    }

    private Outlook loadAfterARest(int loadedStep, int onceWatts, Consumer<Report.Builder> agent) {
        for (int step = 0; step < 37; step++) {
            int loadWatts = step < loadedStep ? 0 : 10;
            if (step == 30) {
                planner.aim(2, new Aim(TARGET_WATTS, 0), nowMillis);
            }
            commit(Setpoints.newBuilder()
                    .addSlots(0)
                    .addWatts(TARGET_WATTS)
                    .addHoldMs(HOLD_MILLIS)
                    .addSlots(1)
                    .addWatts(loadWatts)
                    .addHoldMs(HOLD_MILLIS));
            nowMillis += PERIOD_MILLIS;
            planner.heard(ReportRow.of(report(0, TARGET_WATTS).build()), nowMillis);
            Report.Builder report =
                    report(1, loadWatts).setRecordsFromReadings(true).setDeliveredW(step == 26 ? onceWatts : 0);
            agent.accept(report);
            planner.heard(ReportRow.of(report.build()), nowMillis);
        }
        return planner.outlook(2, nowMillis + 150, true);
    }

    private Outlook repeatExactly(boolean withRecords) {
        recording = withRecords;
        for (int i = 0; i < 12; i++) {
            stepExactly(9_000, 9_000);
        }
        for (int i = 0; i < 4; i++) {
            stepExactly(9_000, 8_200);
        }
        planner.aim(2, new Aim(TARGET_WATTS, 0), nowMillis);
        for (int i = 0; i < 7; i++) {
            stepExactly(TARGET_WATTS, TARGET_WATTS);
        }

        return planner.outlook(2, nowMillis + 150, true);
    }

    /** The other unit is sent a zero. Until a command has come back from it, it may be under one from before the start. */
    private void stepExactly(int setpointWatts, int deliveredWatts) {
        commit(Setpoints.newBuilder()
                .addSlots(0)
                .addWatts(setpointWatts)
                .addHoldMs(HOLD_MILLIS)
                .addSlots(1)
                .addWatts(0)
                .addHoldMs(HOLD_MILLIS));
        nowMillis += PERIOD_MILLIS;
        Report.Builder report = report(0, setpointWatts).setDeliveredW(deliveredWatts);
        if (recording) {
            report.setRecordsFromReadings(fromReadings)
                    .addRecordsBuilder()
                    .setEpoch(1)
                    .setRevision(revision - 1)
                    .setDeliveredW(deliveredWatts)
                    .setInForceMs(PERIOD_MILLIS)
                    .setCounters(Counters.newBuilder().setBridged(bridged));
        }
        planner.heard(ReportRow.of(report.build()), nowMillis);
        planner.heard(ReportRow.of(report(1, 0).build()), nowMillis);
    }

    private void runWithUnitOneAt(int watts) {
        for (int i = 0; i < 24; i++) {
            commit(Setpoints.newBuilder()
                    .addSlots(0)
                    .addWatts(TARGET_WATTS)
                    .addHoldMs(HOLD_MILLIS)
                    .addSlots(1)
                    .addWatts(watts)
                    .addHoldMs(HOLD_MILLIS));
            nowMillis += PERIOD_MILLIS;
            planner.heard(ReportRow.of(report(0, TARGET_WATTS).build()), nowMillis);
            planner.heard(ReportRow.of(report(1, watts).build()), nowMillis);
        }
    }

    private Outlook lastCall(Runnable eachPeriod) {
        long lastCallMillis = nowMillis + LAST_CALL_MILLIS;
        planner.aim(2, new Aim(TARGET_WATTS, 0), nowMillis);
        while (nowMillis + PERIOD_MILLIS < lastCallMillis) {
            eachPeriod.run();
            nowMillis += PERIOD_MILLIS;
            planner.heard(ReportRow.of(report(0, TARGET_WATTS).build()), nowMillis);
        }
        return planner.outlook(2, lastCallMillis, true);
    }

    private void commit() {
        commit(Setpoints.newBuilder().addSlots(0).addWatts(TARGET_WATTS).addHoldMs(HOLD_MILLIS));
    }

    private void commit(Setpoints.Builder setpoints) {
        planner.commanded(Stamp.of(1, ++revision), setpoints.build(), nowMillis);
    }

    private Report.Builder report(int slot, int watts) {
        int ageMillis = PERIOD_MILLIS - 50;
        return Report.newBuilder()
                .setSlot(slot)
                .setBootId(1)
                .setClockMs(nowMillis)
                .setEpoch(1)
                .setRevision(revision)
                .setAppliedAgeMs(ageMillis)
                .setSetpointW(watts)
                .setHoldLeftMs(HOLD_MILLIS - ageMillis)
                .setDeliveredW(watts + (watts == 0 ? 0 : (int) (nowMillis / PERIOD_MILLIS % 2)))
                .setChargePct(50)
                .setDischargeLimitW(10_000)
                .setChargeLimitW(10_000);
    }
}
