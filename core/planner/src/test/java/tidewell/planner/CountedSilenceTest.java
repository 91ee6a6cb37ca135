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

/** A unit gives 3 kW and falls silent, and is steered as if it heard. The size of a {@code short} rests on what is counted of it. */
class CountedSilenceTest {
    private static final int LOAD_WATTS = 3_000;
    private static final int HOLD_MILLIS = 8_000;

    private final Planner planner = Planner.create();

    private void command(int millis, int watts) {
        var order = Setpoints.newBuilder().addSlots(0).addWatts(watts).addHoldMs(HOLD_MILLIS);
        planner.commanded(Stamp.of(1, millis / 500), order.build(), millis);
    }

    private double countedAfterOrdersOf(int watts) {
        var unit = Unit.newBuilder()
                .setMaker("m")
                .setDischargeW(5_000)
                .setChargeW(5_000)
                .setCapacityWh(10_000);
        planner.enrol(Pools.defaults("p", 5_000), List.of(unit.build()));
        for (int millis = 0; millis < 10_000; millis += 500) {
            command(millis, LOAD_WATTS);
            var report = Report.newBuilder()
                    .setBootId(1)
                    .setClockMs(millis + 100)
                    .setEpoch(1)
                    .setRevision(millis / 500)
                    .setAppliedAgeMs(50)
                    .setHoldLeftMs(HOLD_MILLIS - 50)
                    .setSetpointW(LOAD_WATTS)
                    .setDeliveredW(LOAD_WATTS + millis % 7)
                    .setChargePct(50)
                    .setDischargeLimitW(5_000)
                    .setChargeLimitW(5_000);
            planner.heard(ReportRow.of(report.build()), millis + 100);
        }
        for (int millis = 12_000; millis <= 20_000; millis += 2_000) {
            command(millis, watts);
        }
        return planner.proof(20_000).countedAt(19_000);
    }

    @Test
    void ordersTheOtherWayDoNotKeepItWhereItWas() {
        assertThat(countedAfterOrdersOf(-LOAD_WATTS)).isBetween((double) -LOAD_WATTS, 0.0);
    }

    @Test
    void renewalsDo() {
        assertThat(countedAfterOrdersOf(LOAD_WATTS)).isBetween(0.9 * LOAD_WATTS, 1.1 * LOAD_WATTS);
    }
}
