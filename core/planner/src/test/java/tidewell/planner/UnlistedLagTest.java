package tidewell.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.protocol.Pools;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/** A unit follows at once, behind a register whose lag the fleet table leaves out. */
class UnlistedLagTest {
    private static final int UNIT_WATTS = 10_000;
    private static final int LAG_MILLIS = 1_100;
    private static final int REFRESH_MILLIS = 1_000;
    private static final int STEP_MILLIS = 6_500;
    private static final int LAST_FALL_MILLIS = 10 * STEP_MILLIS;

    private final Planner planner = Planner.create();

    @Test
    void noLoadIsProvedOnceItHasBeenTakenOff() {
        var unit = Unit.newBuilder().setMaker("m").setCapacityWh(40_000);
        planner.enrol(
                Pools.defaults("p", UNIT_WATTS),
                List.of(unit.setDischargeW(UNIT_WATTS).setChargeW(UNIT_WATTS).build()));
        for (int millis = 500; millis <= LAST_FALL_MILLIS + 5_000; millis += 500) {
            planner.heard(ReportRow.of(report(millis)), millis);
            var setpoints = Setpoints.newBuilder().addSlots(0).addWatts(toldWatts(millis));
            planner.commanded(
                    Stamp.of(1, millis / 500), setpoints.addHoldMs(4_000).build(), millis);
        }

        assertThat(planner.proof(LAST_FALL_MILLIS + 5_000)
                        .possible(LAST_FALL_MILLIS + 200, LAST_FALL_MILLIS + 300)
                        .lowWatts())
                .isLessThanOrEqualTo(toldWatts(LAST_FALL_MILLIS));
    }

    private static int toldWatts(int millis) {
        return millis / STEP_MILLIS % 2 == 0 ? 2_000 : 8_000;
    }

    private static Report report(int millis) {
        int ageMillis = millis % REFRESH_MILLIS;
        return Report.newBuilder()
                .setBootId(1)
                .setClockMs(millis)
                .setEpoch(millis > 500 ? 1 : 0)
                .setRevision(millis / 500 - 1)
                .setAppliedAgeMs(480)
                .setHoldLeftMs(3_520)
                .setSetpointW(millis > 500 ? toldWatts(millis - 500) : 0)
                .setDeliveredW(
                        millis < 2_000 ? 0 : toldWatts(millis - ageMillis - LAG_MILLIS) + millis / REFRESH_MILLIS % 2)
                .setMeterAgeMs(ageMillis)
                .setMeterSpanMs(REFRESH_MILLIS)
                .setChargePct(50)
                .setDischargeLimitW(UNIT_WATTS)
                .setChargeLimitW(UNIT_WATTS)
                .build();
    }
}
