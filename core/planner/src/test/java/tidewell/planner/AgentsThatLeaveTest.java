package tidewell.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.model.InForce;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Reverts;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/** A loaded unit with no timer is moved, and its agent goes to the new pool before any reading has shown it at rest. */
class AgentsThatLeaveTest {
    private static final int WATTS = 4_000;

    private final Planner planner = Planner.create();

    private static Report.Builder report(long nowMillis) {
        return Report.newBuilder().setBootId(1).setClockMs(nowMillis + 1);
    }

    private static Report.Builder reading(int watts, long nowMillis) {
        return report(nowMillis)
                .setEpoch(nowMillis > 0 ? 1 : 0)
                .setDeliveredW(watts)
                .setChargePct(50)
                .setDischargeLimitW(5_000)
                .setChargeLimitW(5_000);
    }

    private void hear(Report.Builder report, long nowMillis) {
        planner.heard(ReportRow.of(report.build()), nowMillis);
        planner.proof(nowMillis);
    }

    private void loadAndMove(boolean slow) {
        var settings = PoolSettings.newBuilder()
                .setSoldW(5_000)
                .setDeadlineMs(4_000)
                .setUnfencedW(5_000)
                .build();
        var unit = Unit.newBuilder()
                .setMaker("acme")
                .setDischargeW(5_000)
                .setChargeW(5_000)
                .setCapacityWh(10_000)
                .setRevertMs(Reverts.NEVER)
                .setReadingEveryMs(slow ? 60_000 : 0);
        planner.enrol(settings, List.of(unit.build()));
        hear(reading(0, 0), 0);
        planner.commanded(
                Stamp.of(1, 0),
                Setpoints.newBuilder()
                        .addSlots(0)
                        .addWatts(WATTS)
                        .addHoldMs(4_000)
                        .build(),
                100);
        hear(reading(WATTS, 3_000).setSetpointW(WATTS).setHoldLeftMs(1_100), 3_000);
        unit.setStanding(Unit.Standing.RETIRED).setMoving(true).setTransfer(ByteString.copyFromUtf8("elsewhere"));
        planner.enrol(settings, List.of(unit.build()));
    }

    private double wattsLater() {
        var inForce = new InForce(1);
        planner.addInForce(inForce, 60_000);
        return inForce.watts(0, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLoadEndsOnceItHandsInItsRecordsAsWithdrawn(boolean slow) {
        loadAndMove(slow);
        hear(report(59_000).setBootId(2).setWithdrawn(true), 59_000);

        assertThat(wattsLater()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orIfItHadEndedTheSetpointBeforeItStopped(boolean slow) {
        loadAndMove(slow);
        hear(reading(WATTS - 1, 4_200), 4_200);

        assertThat(wattsLater()).isZero();
    }

    @Test
    void aSlowUnitThatIsStillReadGoesByItsReadings() {
        loadAndMove(true);
        for (long nowMillis = 4_200; nowMillis < 60_000; nowMillis += 1_000) {
            hear(reading(WATTS, nowMillis).setMeterAgeMs((int) nowMillis - 3_000), nowMillis);
        }

        assertThat(wattsLater()).isEqualTo(WATTS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butNotIfItCannotReachItsInverter(boolean slow) {
        loadAndMove(slow);
        hear(report(4_200).setEpoch(1), 4_200);

        assertThat(wattsLater()).isEqualTo(WATTS);
    }
}
