package tidewell.planner.survey;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidewell.planner.estimate.CommandDelays;
import tidewell.planner.estimate.Estimator;
import tidewell.planner.estimate.Evidence;
import tidewell.planner.estimate.Makers;
import tidewell.planner.estimate.SuddenLoss;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.Trajectory;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/** Units are moved, renewed, left to run out and silenced at random, while one table is kept up. */
class RunningSurveyTest {
    private static final int UNITS = 60;
    private static final int TICKS = 900;
    private static final double TICK_SECONDS = 0.103;

    private final Random random = new Random(1);
    private final Makers makers = new Makers();
    private final List<TrackedUnit> units = new ArrayList<>();
    private final Estimator estimator = new Estimator(Evidence.NONE, new SuddenLoss());
    private final int[] setpoints = new int[UNITS];
    private final int[] commandedTicks = new int[UNITS];
    private final Survey running;

    RunningSurveyTest() {
        var delays = new CommandDelays();
        for (int slot = 0; slot < UNITS; slot++) {
            Unit unit = Unit.newBuilder()
                    .setSlot(slot)
                    .setDischargeW(5_000)
                    .setChargeW(5_000)
                    .setCapacityWh(10_000)
                    .setCommandGapMs(slot % 10 == 0 ? 3_000 : 0)
                    .build();
            units.add(new TrackedUnit(unit, makers.enrolled("m" + slot % 4), delays));
        }
        running = newSurvey(0);
    }

    @Test
    void itsSumsAndSetsAreThoseOfATableThatIsWrittenAfresh() {
        int mostSpent = 0;
        for (int tick = 1; tick < TICKS; tick++) {
            double seconds = play(tick, true);
            Survey fresh = newSurvey(seconds);
            fresh.take(seconds, seconds, seconds, 0, 1);

            assertThat(running.allocatedWatts()).isEqualTo(fresh.allocatedWatts());
            assertThat(running.availableWatts(-1)).isEqualTo(fresh.availableWatts(-1));
            assertThat(running.watts()).containsExactly(fresh.watts(), within(60.0));
            for (int i = 0; i < fresh.tiers.length; i++) {
                assertThat(running.tiers[i].slots).isEqualTo(fresh.tiers[i].slots);
                assertThat(running.tiers[i].levelWatts).isEqualTo(fresh.tiers[i].levelWatts);
                assertThat(running.tiers[i].up.roomWatts).isEqualTo(fresh.tiers[i].up.roomWatts);
                assertThat(running.unreachable.idleWatts(1, i % Tier.CLASSES))
                        .isEqualTo(fresh.unreachable.idleWatts(1, i % Tier.CLASSES));
            }
            mostSpent = Math.max(mostSpent, running.table.with(UnitTable.SPENT).cardinality());
        }
        assertThat(mostSpent).isGreaterThanOrEqualTo(UNITS / 4);
    }

    @Test
    void itsForecastIsTheSumOfTheUnitsOwnCurves() {
        var trajectory = new Trajectory();
        for (int tick = 1; tick < TICKS; tick++) {
            double seconds = play(tick, false);
            double[] watts = new double[Forecast.STEPS + 1];
            for (TrackedUnit unit : units) {
                double renewedSeconds = seconds + CommitTime.USUAL_SECONDS + unit.link.latencySeconds();
                unit.commands.write(trajectory.schedule, Double.POSITIVE_INFINITY, renewedSeconds);
                unit.limit(trajectory);
                for (int step = 0; step < watts.length && unit.link.everHeard(); step++) {
                    trajectory.span(unit.watts(), unit.link.reportSeconds(), seconds + step * Forecast.STEP_SECONDS);
                    trajectory.moving(unit.wattsPerSecond());
                    watts[step] += unit.response.follow(trajectory);
                }
            }

            assertThat(running.watts()).containsExactly(watts, within(0.005 * UNITS * 5_000));
        }
    }

    private Survey newSurvey(double seconds) {
        var table = new UnitTable(units, makers);
        table.enrolled(100_000, List.of());
        units.forEach(unit -> table.outdate(unit.slot));
        table.bringUpToDate(seconds);
        table.inUse(true);
        return new Survey(Set.of(), table);
    }

    private double play(int tick, boolean withSilences) {
        double seconds = tick * TICK_SECONDS;
        for (TrackedUnit unit : units) {
            boolean silent = withSilences && (unit.slot % 4 == 1 ? tick / 300 == 1 : (tick / 25 + unit.slot) % 17 == 0);
            if (!silent && (tick + unit.slot) % 5 == 0) {
                estimator.heard(unit, ReportRow.of(report(unit.slot, tick)), seconds);
                running.table.changed(unit, seconds);
            }
            if (!silent && tick > 10 && random.nextInt(12) == 0) {
                boolean moves = random.nextInt(5) == 0 && seconds > unit.commands.changeFromSeconds();
                setpoints[unit.slot] = moves ? 1_000 * random.nextInt(-2, 3) : setpoints[unit.slot];
                commandedTicks[unit.slot] = tick;
                unit.commanded(Stamp.of(tick, 0), setpoints[unit.slot], 4, seconds);
                running.table.commanded(unit, seconds);
            }
        }
        makers.judge(seconds);
        running.take(seconds, seconds, seconds, 0, 1);
        return seconds;
    }

    private Report report(int slot, int tick) {
        int ageMillis = (int) (1e3 * TICK_SECONDS * (tick - commandedTicks[slot])) - 50;
        int watts = ageMillis < 4_000 ? setpoints[slot] : 0;
        return Report.newBuilder()
                .setBootId(1)
                .setClockMs(Math.round(1e3 * TICK_SECONDS * tick) + 60_000)
                .setEpoch(commandedTicks[slot])
                .setSetpointW(watts)
                .setAppliedAgeMs(ageMillis)
                .setHoldLeftMs(Math.max(0, 4_000 - ageMillis))
                .setChargePct(50)
                .setDischargeLimitW(5_000)
                .setChargeLimitW(5_000)
                .setBaselineW(300 + random.nextInt(40))
                .setMeterAgeMs(0)
                .setMeterSpanMs(0)
                .setDeliveredW(watts + random.nextInt(-10, 11))
                .build();
    }
}
