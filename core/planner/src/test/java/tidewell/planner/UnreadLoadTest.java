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

/** A unit turns round and charges, all between two reports. The second makes it look as if it still rests to reverse. */
class UnreadLoadTest {
    private static final int UNIT_WATTS = 10_000;
    private static final int LOAD_WATTS = -3_200;
    private static final int PERIOD_MILLIS = 2_500;
    private static final int HOLD_MILLIS = 4_000;
    private static final int LOADED_MILLIS = 21_000;
    private static final int UNLOADED_MILLIS = 23_000;

    private final Planner planner = Planner.create();

    private static int toldWatts(int millis) {
        if (millis < LOADED_MILLIS) {
            return millis >= 12_000 && millis < 20_000 ? UNIT_WATTS : 0;
        }
        return millis < UNLOADED_MILLIS ? LOAD_WATTS : -60;
    }

    @Test
    void theProofAllowsForThatLoad() {
        var unit = Unit.newBuilder().setMaker("m").setCapacityWh(40_000).setMeterLagMs(400);
        planner.enrol(
                Pools.defaults("p", UNIT_WATTS),
                List.of(unit.setDischargeW(UNIT_WATTS).setChargeW(UNIT_WATTS).build()));
        for (int millis = 500; millis <= 27_000; millis += 500) {
            if ((millis - LOADED_MILLIS) % PERIOD_MILLIS == 0) {
                planner.heard(ReportRow.of(report(millis)), millis);
            }
            var setpoints = Setpoints.newBuilder().addSlots(0).addWatts(toldWatts(millis));
            planner.commanded(
                    Stamp.of(1, millis / 500), setpoints.addHoldMs(HOLD_MILLIS).build(), millis);
        }

        assertThat(planner.proof(27_000)
                        .possible(LOADED_MILLIS, UNLOADED_MILLIS)
                        .lowWatts())
                .isBetween(1.2 * LOAD_WATTS, 1.0 * LOAD_WATTS);
    }

    /** It follows the command of half a second before. */
    private static Report report(int millis) {
        return Report.newBuilder()
                .setBootId(1)
                .setLeastPeriodMs(PERIOD_MILLIS)
                .setPeriodMs(PERIOD_MILLIS)
                .setClockMs(millis)
                .setEpoch(millis > 500 ? 1 : 0)
                .setRevision(millis / 500 - 1)
                .setAppliedAgeMs(480)
                .setHoldLeftMs(HOLD_MILLIS - 480)
                .setSetpointW(toldWatts(millis - 500))
                .setDeliveredW(toldWatts(millis - 500) + millis / 500 % 2)
                .setChargePct(50)
                .setDischargeLimitW(UNIT_WATTS)
                .setChargeLimitW(UNIT_WATTS)
                .build();
    }
}
