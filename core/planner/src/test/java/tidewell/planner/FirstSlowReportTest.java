package tidewell.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.model.Aggregate;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.KeptSetpoint;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.log.UnreadUnit;
import tidewell.protocol.unit.Report;

/** A planner with no lessons takes the first setpoint that it learns of a slow unit to have stood all along. */
class FirstSlowReportTest {
    private static final int WATTS = 4_000;

    private Planner planner = enrolled();

    private static Planner enrolled() {
        Planner planner = Planner.create();
        planner.enrol(
                PoolSettings.newBuilder().setSoldW(5_000).setDeadlineMs(4_000).build(),
                List.of(Unit.newBuilder()
                        .setMaker("acme")
                        .setDischargeW(5_000)
                        .setChargeW(5_000)
                        .setCapacityWh(10_000)
                        .setCommandDelayMs(30_000)
                        .setRevertMs(120_000)
                        .build()));
        return planner;
    }

    private long wattsAfterAReport() {
        planner.heard(
                ReportRow.of(Report.newBuilder()
                        .setBootId(1)
                        .setClockMs(1_000)
                        .setEpoch(1)
                        .setSetpointW(WATTS)
                        .setHoldLeftMs(5_000)
                        .setDeliveredW(WATTS)
                        .setChargePct(50)
                        .setDischargeLimitW(5_000)
                        .setChargeLimitW(5_000)
                        .build()),
                1_000);
        return planner.aggregate(1_100).forecastWatts().getFirst();
    }

    @Test
    void ifAReportBringsIt() {
        assertThat(wattsAfterAReport()).isEqualTo(WATTS);
    }

    @Test
    void ifAPredecessorsCommandDoes() {
        planner.commanded(
                Stamp.of(1, 0),
                Setpoints.newBuilder()
                        .addSlots(0)
                        .addWatts(WATTS)
                        .addHoldMs(7_000)
                        .build(),
                500);

        assertThat(wattsAfterAReport()).isEqualTo(WATTS);
    }

    @Test
    void aReleaseThatItsAgentNeverAnswersTakesNothingOff() {
        assertThat(wattsAfterAReport()).isEqualTo(WATTS);
        planner.commanded(
                Stamp.of(2, 0),
                Setpoints.newBuilder().addSlots(0).addWatts(0).addHoldMs(7_000).build(),
                1_500);

        assertThat(planner.aggregate(60_000).forecastWatts().getFirst()).isEqualTo(WATTS);
        assertThat(planner.aggregate(200_000).forecastWatts().getFirst()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, WATTS})
    void aLoadThatMayHaveEndedIsAsItsReadingShowsAndIsNeverCancelled(int readWatts) {
        var row = KeptSetpoint.newBuilder().setCommandDelayMs(30_000).setMostW(5_000);
        planner.loggedUnread(Map.of(0, UnreadUnit.newBuilder().setKept(row).build()));
        planner.heard(
                ReportRow.of(Report.newBuilder()
                        .setBootId(1)
                        .setClockMs(1_000)
                        .setDeliveredW(readWatts)
                        .setChargePct(50)
                        .setDischargeLimitW(5_000)
                        .setChargeLimitW(5_000)
                        .build()),
                1_000);

        Aggregate sums = planner.aggregate(1_000);

        assertThat(sums.forecastWatts().getFirst()).isEqualTo(readWatts);
        assertThat(sums.heldWatts()).isEqualTo(readWatts);
    }

    /** A successor replays the last reports that it has, which may be older than its lessons. */
    @Test
    void aReportFromBeforeTheLessonTakesNothingOffIt() {
        assertThat(wattsAfterAReport()).isEqualTo(WATTS);
        ByteString lessons = planner.lessons(0, 1, 1, 1_100);
        planner = enrolled();
        planner.learn(0, 1, lessons, 1_100);

        assertThat(wattsAfterAReport()).isEqualTo(WATTS);
    }
}
