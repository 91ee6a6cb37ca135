package tidewell.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.planner.model.Outlook;
import tidewell.protocol.Aim;
import tidewell.protocol.Pools;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/** One of three units of 10 kW charges and falls silent. Then 29 kW are asked for, which they give if it hears. */
class OpposedHoldTest {
    private static final int UNIT_WATTS = 10_000;
    private static final int HOLD_MILLIS = 8_000;
    private static final int LOADED_MILLIS = 20_000;
    private static final int SILENT_MILLIS = 22_000;
    private static final int DUE_MILLIS = 24_000;

    private final Planner planner = Planner.create();

    @Test
    void whatASilentUnitHoldsTheOtherWayRulesNoTargetOut() {
        var unit = Unit.newBuilder().setMaker("m").setCapacityWh(40_000);
        unit.setDischargeW(UNIT_WATTS).setChargeW(UNIT_WATTS);
        planner.enrol(
                Pools.defaults("p", 30_000),
                IntStream.range(0, 3)
                        .mapToObj(slot -> unit.setSlot(slot).build())
                        .toList());
        planner.aim(1, new Aim(-UNIT_WATTS, 0), 0);
        for (int millis = 0; millis <= DUE_MILLIS; millis += 500) {
            for (int slot = millis < SILENT_MILLIS ? 0 : 1; slot < 3; slot++) {
                planner.heard(ReportRow.of(report(slot, millis)), millis);
            }
            var setpoints = Setpoints.newBuilder();
            if (millis == LOADED_MILLIS) {
                setpoints.addSlots(0).addWatts(-UNIT_WATTS).addHoldMs(HOLD_MILLIS);
            }
            planner.commanded(Stamp.of(1, millis / 500), setpoints.build(), millis);
            var _ = planner.standing(millis);
        }
        planner.aim(2, new Aim(29_000, 0), DUE_MILLIS);

        // The last call of a target that may have been held up comes at once.
        assertThat(planner.outlook(2, DUE_MILLIS + 100, true))
                .isInstanceOfSatisfying(
                        Outlook.Unconfirmed.class,
                        doubt -> assertThat(doubt.size().leastWatts()).isZero());
    }

    private static Report report(int slot, int millis) {
        var report = Report.newBuilder()
                .setSlot(slot)
                .setBootId(1)
                .setClockMs(millis)
                .setDeliveredW(0)
                .setChargePct(50)
                .setDischargeLimitW(UNIT_WATTS)
                .setChargeLimitW(UNIT_WATTS);
        if (slot == 0 && millis > LOADED_MILLIS) {
            report.setEpoch(1)
                    .setRevision(LOADED_MILLIS / 500)
                    .setAppliedAgeMs(millis - LOADED_MILLIS)
                    .setSetpointW(-UNIT_WATTS)
                    .setHoldLeftMs(LOADED_MILLIS + HOLD_MILLIS - millis)
                    .setDeliveredW(-UNIT_WATTS);
        }
        return report.build();
    }
}
