package tidewell.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.protocol.Pools;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/** A paced unit gets no command for 2 s, and stays where it was. Its next report confirms only the newest. */
class UnconfirmedCommandsTest {
    private static final int UNIT_WATTS = 10_000;
    private static final int BEFORE_WATTS = 2_000;
    private static final int AFTER_WATTS = 8_000;
    private static final int QUIET_MILLIS = 20_000;
    private static final int BACK_MILLIS = 22_500;

    @Test
    void theProofDoesNotHaveItFollowThoseBetween() {
        Planner planner = Planner.create();
        var unit = Unit.newBuilder().setMaker("m").setCapacityWh(40_000);
        planner.enrol(
                Pools.defaults("p", UNIT_WATTS),
                List.of(unit.setDischargeW(UNIT_WATTS).setChargeW(UNIT_WATTS).build()));
        for (int millis = 500; millis <= 25_000; millis += 500) {
            if (millis <= QUIET_MILLIS || millis >= BACK_MILLIS) {
                planner.heard(ReportRow.of(report(millis)), millis);
            }
            var setpoints = Setpoints.newBuilder().addSlots(0).addHoldMs(4_000);
            setpoints.addWatts(millis < QUIET_MILLIS ? BEFORE_WATTS : AFTER_WATTS + millis / 100);
            planner.commanded(Stamp.of(1, millis / 500), setpoints.build(), millis);
        }

        assertThat(planner.proof(25_000)
                        .extremes(QUIET_MILLIS - 2_000, BACK_MILLIS - 500)
                        .highWatts())
                .isBetween(0.9 * BEFORE_WATTS, 1.1 * BEFORE_WATTS);
    }

    private static Report report(int millis) {
        int watts = millis <= QUIET_MILLIS ? BEFORE_WATTS : AFTER_WATTS + (millis - 500) / 100;
        return Report.newBuilder()
                .setBootId(1)
                .setPeriodMs(millis == QUIET_MILLIS ? 3_000 : 500)
                .setClockMs(millis)
                .setEpoch(1)
                .setRevision(millis / 500 - 1)
                .setAppliedAgeMs(480)
                .setHoldLeftMs(3_520)
                .setSetpointW(watts)
                .setDeliveredW(watts + millis / 500 % 2)
                .setChargePct(50)
                .setDischargeLimitW(UNIT_WATTS)
                .setChargeLimitW(UNIT_WATTS)
                .build();
    }

    /** Thirty units report every 8 s. All lose the commands of a rise from 42 s to 46.5 s, and follow the next ones. */
    @Test
    void norManyUnitsThatAlwaysReportRarelyAndLoseThemTogether() {
        assertThat(provedOfRareReports(false)).isLessThan(1.1 * BEFORE_WATTS);
    }

    @Test
    void butItDoesIfTheyHaveRecordsOfThem() {
        assertThat(provedOfRareReports(true)).isGreaterThan(0.9 * AFTER_WATTS);
    }

    /** The most that power is proved to have reached before the last report, for each unit. */
    private static double provedOfRareReports(boolean recorded) {
        int units = 30;
        Planner planner = Planner.create();
        var unit = Unit.newBuilder()
                .setCapacityWh(40_000)
                .setDischargeW(UNIT_WATTS)
                .setChargeW(UNIT_WATTS);
        planner.enrol(
                Pools.defaults("p", (long) units * UNIT_WATTS),
                IntStream.range(0, units)
                        .mapToObj(slot ->
                                unit.setSlot(slot).setMaker("m" + slot % 5).build())
                        .toList());
        IntUnaryOperator wattsAt = millis -> millis < 42_000 ? BEFORE_WATTS : AFTER_WATTS;
        for (int millis = 500; millis <= 48_000; millis += 500) {
            var setpoints = Setpoints.newBuilder();
            for (int slot = 0; slot < units; slot++) {
                if (millis % 8_000 == 0) {
                    int watts = wattsAt.applyAsInt(millis - 500);
                    Report.Builder rare = report(millis).toBuilder()
                            .setSlot(slot)
                            .setPeriodMs(8_000)
                            .setSetpointW(watts)
                            .setDeliveredW(watts + millis / 8_000 % 2);
                    for (int sent = Math.max(500, millis - 8_500); recorded && sent < millis - 500; sent += 500) {
                        rare.addRecordsBuilder()
                                .setEpoch(1)
                                .setRevision(sent / 500)
                                .setDeliveredW(wattsAt.applyAsInt(sent))
                                .setInForceMs(500);
                    }
                    planner.heard(ReportRow.of(rare.build()), millis);
                }
                setpoints.addSlots(slot).addHoldMs(12_000).addWatts(wattsAt.applyAsInt(millis));
            }
            planner.commanded(Stamp.of(1, millis / 500), setpoints.build(), millis);
        }

        return planner.proof(48_000).extremes(40_000, 46_000).highWatts() / units;
    }
}
