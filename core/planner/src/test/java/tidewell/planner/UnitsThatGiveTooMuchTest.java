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
import tidewell.testkit.ExpectedToFail;

/** From 20 s on a unit meters 6.2% more than its setpoint, which is over two bands. */
class UnitsThatGiveTooMuchTest {
    private static final int UNIT_WATTS = 10_000;
    private static final int SET_WATTS = 6_000;
    private static final int READ_WATTS = 6_372;

    @Test
    @ExpectedToFail("X307")
    void theReadingsAtTheirWordShowAPlainOvershoot() {
        Planner planner = Planner.create();
        var unit = Unit.newBuilder().setMaker("m").setCapacityWh(40_000);
        planner.enrol(
                Pools.defaults("p", UNIT_WATTS),
                List.of(unit.setDischargeW(UNIT_WATTS).setChargeW(UNIT_WATTS).build()));
        for (int millis = 500; millis <= 28_000; millis += 500) {
            planner.heard(ReportRow.of(report(millis)), millis);
            var setpoints =
                    Setpoints.newBuilder().addSlots(0).addWatts(SET_WATTS).addHoldMs(4_000);
            planner.commanded(Stamp.of(1, millis / 500), setpoints.build(), millis);
        }

        assertThat(planner.proof(28_000).middleGapWatts(SET_WATTS, 22_000, 26_000))
                .isLessThan(-0.045 * SET_WATTS);
    }

    private static Report report(int millis) {
        return Report.newBuilder()
                .setBootId(1)
                .setClockMs(millis)
                .setEpoch(1)
                .setRevision(millis / 500 - 1)
                .setAppliedAgeMs(480)
                .setHoldLeftMs(3_520)
                .setSetpointW(SET_WATTS)
                .setDeliveredW((millis < 20_000 ? SET_WATTS : READ_WATTS) + millis / 500 % 2)
                .setChargePct(50)
                .setDischargeLimitW(UNIT_WATTS)
                .setChargeLimitW(UNIT_WATTS)
                .build();
    }
}
