package tidewell.planner.verdict;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.planner.Planner;
import tidewell.planner.model.Aggregate;
import tidewell.planner.model.Outlook;
import tidewell.planner.model.StrayPower;
import tidewell.protocol.Aim;
import tidewell.protocol.Pools;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/** One unit of a pool at rest goes on at its last setpoint, which is about four bands. */
@Tag("slow")
class UnrestJudgeTest {
    private static final int UNITS = 60;
    private static final int STUCK_WATTS = 2_000;
    private static final int HOLD_MILLIS = 8_000;
    private static final int NOISE_WATTS = 40;

    private final Random noise = new Random(1);
    private final Planner planner = Planner.create();

    UnrestJudgeTest() {
        var unit = Unit.newBuilder()
                .setMaker("m")
                .setDischargeW(5_000)
                .setChargeW(5_000)
                .setCapacityWh(10_000);
        planner.enrol(
                Pools.defaults("p", 160_000),
                IntStream.range(0, UNITS)
                        .mapToObj(slot -> unit.setSlot(slot).build())
                        .toList());
    }

    private Report report(int slot, int millis) {
        var report = Report.newBuilder()
                .setSlot(slot)
                .setBootId(1)
                .setClockMs(millis)
                .setDeliveredW(0)
                .setChargePct(50)
                .setDischargeLimitW(5_000)
                .setChargeLimitW(5_000);
        if (slot == 0 && millis > 0) {
            report.setEpoch(1)
                    .setAppliedAgeMs(millis)
                    .setSetpointW(millis < HOLD_MILLIS ? STUCK_WATTS : 0)
                    .setHoldLeftMs(Math.max(0, HOLD_MILLIS - millis))
                    .setDeliveredW(STUCK_WATTS);
        }
        report.setDeliveredW(report.getDeliveredW() + (int) (NOISE_WATTS * noise.nextGaussian()));
        return report.build();
    }

    private List<Boolean> alarmsWhileHearing(int fromMillis, int toMillis) {
        var alarms = new ArrayList<Boolean>();
        for (int millis = fromMillis; millis <= toMillis; millis += 500) {
            for (int slot = 0; slot < UNITS; slot++) {
                planner.heard(ReportRow.of(report(slot, millis)), millis);
            }
            alarms.add(planner.unrest(millis).isPresent());
        }
        return alarms;
    }

    @Test
    void thePlannerThatLoadedItKeepsItsAlarm() {
        var _ = alarmsWhileHearing(0, 0);
        planner.aim(1, new Aim(STUCK_WATTS, 0), 0);
        var load = Setpoints.newBuilder().addSlots(0).addWatts(STUCK_WATTS).addHoldMs(HOLD_MILLIS);
        planner.commanded(Stamp.of(1, 0), load.build(), 0);

        var _ = alarmsWhileHearing(500, 99_500);

        assertThat(alarmsWhileHearing(100_000, 120_000)).containsOnly(true);
    }

    @Test
    void powerThatTheForecastKeepsTooCountsOnce() {
        var side = new Aggregate.Side(0, 0, 0, 0, 0, 0, 0);
        var sums = new Aggregate(
                side,
                side,
                0,
                List.of(2_000L, 1_900L),
                List.of(),
                0,
                0,
                0,
                0,
                new StrayPower(0, 0, 0, STUCK_WATTS, StrayPower.Kept.NONE));

        assertThat(new UnrestJudge()
                        .outlook(Pools.defaults("p", 160_000), 100_000, 0, sums)
                        .orElseThrow())
                .isInstanceOfSatisfying(
                        Outlook.Unconfirmed.class,
                        alarm -> assertThat(alarm.doubtfulWatts()).isEqualTo(-STUCK_WATTS));
    }

    @Test
    void soDoesANewOneAsAfterARestart() {
        var _ = alarmsWhileHearing(80_000, 99_500);

        assertThat(alarmsWhileHearing(100_000, 120_000)).containsOnly(true);
    }

    @Test
    void fromItsFirstReportOn() {
        assertThat(alarmsWhileHearing(80_000, 90_000)).containsOnly(true);
    }

    @Test
    void theNoiseOfItsFirstReadingsGetsNoSizeAndLaterSeldomAnAlarm() {
        planner.enrol(Pools.defaults("p", 16_000), List.of());
        int alarms = 0;
        for (int millis = 80_000; millis <= 110_000; millis += 500) {
            for (int slot = 1; slot < UNITS; slot++) {
                planner.heard(ReportRow.of(report(slot, millis)), millis);
            }
            if (millis <= 83_500) {
                assertThat(planner.unrest(millis)).contains(Outlook.Unconfirmed.tooSoon(false));
            } else if (millis > 87_000
                    ? planner.unrest(millis).isPresent()
                    : planner.unrest(millis)
                            .filter(not(Outlook.Unconfirmed.tooSoon(false)::equals))
                            .isPresent()) {
                alarms++;
            }
        }

        assertThat(alarms).as("of 53 later looks").isLessThanOrEqualTo(3);
    }

    @Test
    void whichStatesWhatTheUnitMetersHoweverOldItsReport() {
        var _ = alarmsWhileHearing(80_000, 99_500);

        for (int millis = 100_000; millis < 110_000; millis += 500) {
            var _ = alarmsWhileHearing(millis, millis);
            var alarm = (Outlook.Unconfirmed) planner.unrest(millis + 400).orElseThrow();
            assertThat((double) -alarm.doubtfulWatts()).isBetween(0.7 * STUCK_WATTS, 1.3 * STUCK_WATTS);
        }
    }
}
