package tidewell.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.protocol.Aim;
import tidewell.protocol.Pools;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/** A survey serves verdicts for half a second, in which reports go on coming. */
class DoubtOfItsSurveyTest {
    private static final int LOAD_WATTS = 4_000;

    private static Report.Builder report(int millis) {
        return Report.newBuilder()
                .setBootId(1)
                .setClockMs(millis)
                .setDeliveredW(0)
                .setChargePct(50)
                .setDischargeLimitW(5_000)
                .setChargeLimitW(5_000);
    }

    private static ReportRow loaded(int millis, int deliveredWatts) {
        return ReportRow.of(report(millis)
                .setEpoch(1)
                .setAppliedAgeMs(millis - 10_050)
                .setHoldLeftMs(18_050 - millis)
                .setSetpointW(LOAD_WATTS)
                .setDeliveredW(deliveredWatts)
                .build());
    }

    private static Planner surveyedWithItsUnitUnderWay() {
        Planner planner = Planner.create();
        var unit = Unit.newBuilder()
                .setMaker("m")
                .setDischargeW(5_000)
                .setChargeW(5_000)
                .setCapacityWh(10_000);
        planner.enrol(Pools.defaults("p", 5_000), List.of(unit.build()));
        for (int millis = 0; millis <= 10_000; millis += 500) {
            planner.heard(ReportRow.of(report(millis).build()), millis);
        }
        planner.aim(1, new Aim(LOAD_WATTS, 0), 10_000);
        var load = Setpoints.newBuilder().addSlots(0).addWatts(LOAD_WATTS).addHoldMs(8_000);
        planner.commanded(Stamp.of(1, 0), load.build(), 10_000);
        planner.heard(loaded(10_500, 0), 10_500);
        var _ = planner.plan(10_990);
        return planner;
    }

    @Test
    void aLaterReportTakesNoDoubtFromAnEstimateThatLacksIt() {
        long doubtWatts = surveyedWithItsUnitUnderWay().aggregate(10_990).doubtWatts();
        Planner planner = surveyedWithItsUnitUnderWay();
        planner.heard(loaded(11_000, LOAD_WATTS), 11_000);

        assertThat(doubtWatts).isPositive();
        assertThat(planner.aggregate(11_100).doubtWatts()).isEqualTo(doubtWatts);
    }
}
