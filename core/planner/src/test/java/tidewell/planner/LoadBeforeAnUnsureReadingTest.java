package tidewell.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.protocol.Pools;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/** A unit's load rises and falls again between two reports, and the second falls short of its setpoint. */
class LoadBeforeAnUnsureReadingTest {
    private static final int UNIT_WATTS = 10_000;
    private static final int USUAL_WATTS = 4_000;
    private static final int PEAK_WATTS = 9_000;
    private static final int PERIOD_MILLIS = 2_500;
    private static final int WEAK_MILLIS = 20_500;
    private static final int PEAK_MILLIS = 23_000;

    private final Planner planner = Planner.create();

    LoadBeforeAnUnsureReadingTest() {
        var unit = Unit.newBuilder().setMaker("m").setCapacityWh(40_000);
        planner.enrol(
                Pools.defaults("p", UNIT_WATTS),
                List.of(unit.setDischargeW(UNIT_WATTS).setChargeW(UNIT_WATTS).build()));
        for (int millis = 500; millis <= 25_000; millis += 500) {
            if (millis % PERIOD_MILLIS == 0) {
                planner.heard(ReportRow.of(report(millis)), millis);
            }
            var setpoints =
                    Setpoints.newBuilder().addSlots(0).addWatts(millis == PEAK_MILLIS ? PEAK_WATTS : USUAL_WATTS);
            planner.commanded(
                    Stamp.of(1, millis / 500), setpoints.addHoldMs(4_000).build(), millis);
        }
    }

    @Test
    void theProofAllowsForThatLoad() {
        assertThat(planner.proof(25_000)
                        .possible(PEAK_MILLIS, PEAK_MILLIS + 1_000)
                        .highWatts())
                .isBetween(0.95 * PEAK_WATTS, 1.2 * PEAK_WATTS);
    }

    @Test
    void andTheReadingsAtTheirWordStillShowTheWholeLack() {
        assertThat(planner.proof(25_000).readGapWatts(USUAL_WATTS, PEAK_MILLIS, PEAK_MILLIS + 1_000))
                .isCloseTo(0.75 * USUAL_WATTS, within(100.0));
    }

    private static Report report(int millis) {
        return Report.newBuilder()
                .setBootId(1)
                .setLeastPeriodMs(PERIOD_MILLIS)
                .setPeriodMs(PERIOD_MILLIS)
                .setClockMs(millis)
                .setEpoch(1)
                .setRevision(millis / 500 - 1)
                .setAppliedAgeMs(480)
                .setHoldLeftMs(3_520)
                .setSetpointW(USUAL_WATTS)
                .setDeliveredW((millis > WEAK_MILLIS ? USUAL_WATTS / 4 : USUAL_WATTS) + millis / PERIOD_MILLIS % 2)
                .setChargePct(50)
                .setDischargeLimitW(UNIT_WATTS)
                .setChargeLimitW(UNIT_WATTS)
                .build();
    }
}
