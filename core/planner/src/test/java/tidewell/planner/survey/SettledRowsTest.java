package tidewell.planner.survey;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidewell.planner.estimate.CommandDelays;
import tidewell.planner.estimate.Estimator;
import tidewell.planner.estimate.Evidence;
import tidewell.planner.estimate.Makers;
import tidewell.planner.estimate.SuddenLoss;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.tuning.PoolSizes;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/** A large log's units all stand at one setpoint, which is renewed in time. */
class SettledRowsTest {
    private static final int UNITS = PoolSizes.LARGE + 1;
    private static final int RATED_WATTS = 5_000;
    private static final int SETPOINT_WATTS = 1_000;
    private static final double PERIOD_SECONDS = 0.5;
    private static final int PERIODS_PER_RENEWAL = 4;

    private final Makers makers = new Makers();
    private final List<TrackedUnit> units = new ArrayList<>();
    private final Estimator estimator = new Estimator(Evidence.NONE, new SuddenLoss());
    private final UnitTable table = new UnitTable(units, makers);
    private final Survey survey = new Survey(Set.of(), table);
    private int period;
    private int commandedPeriod;

    SettledRowsTest() {
        var delays = new CommandDelays();
        for (int slot = 0; slot < UNITS; slot++) {
            Unit unit = Unit.newBuilder()
                    .setSlot(slot)
                    .setDischargeW(RATED_WATTS)
                    .setChargeW(RATED_WATTS)
                    .setCapacityWh(100_000)
                    .build();
            units.add(new TrackedUnit(unit, makers.enrolled("m"), delays));
        }
        table.enrolled(1_000_000, List.of());
        table.inUse(true);
        while (period < 21) {
            report(300, RATED_WATTS);
        }
    }

    @Test
    void aBaselineThatWandersIsSummedButLeavesTheLimits() {
        double availableWatts = survey.availableWatts(1);
        report(340, RATED_WATTS);

        assertThat(table.totals.watts(Totals.BASELINE)).isEqualTo(UNITS * 340.0);
        assertThat(survey.availableWatts(1)).isEqualTo(availableWatts);
    }

    @Test
    void oneThatCreepsTakesTheLimitsAlong() {
        for (int baselineWatts = 340; baselineWatts < 1_000; baselineWatts += 40) {
            report(baselineWatts, RATED_WATTS);

            assertThat(survey.availableWatts(1)).isCloseTo(usableWatts(1), withinPercentage(2.1));
            assertThat(survey.availableWatts(-1)).isCloseTo(usableWatts(-1), withinPercentage(2.1));
        }
    }

    @Test
    void aLimitThatFallsCountsAtOnce() {
        report(300, 4_800);

        assertThat(survey.availableWatts(1)).isCloseTo(UNITS * 4_500.0, withinPercentage(0.01));
    }

    @Test
    void aUnitThatIsMovedHasMoreThanOneOrder() {
        assertThat(table.with(UnitTable.SOLE_ORDER).cardinality()).isEqualTo(UNITS);
        command(units.getFirst(), 0);

        assertThat(table.is(0, UnitTable.SOLE_ORDER)).isFalse();
    }

    private double usableWatts(int sign) {
        return units.stream().mapToDouble(unit -> unit.usableWatts(sign)).sum();
    }

    private void report(int baselineWatts, int limitWatts) {
        period++;
        int ageMillis = (int) (1e3 * PERIOD_SECONDS * (period - commandedPeriod)) - 50;
        int watts = commandedPeriod == 0 ? 0 : SETPOINT_WATTS;
        Report report = Report.newBuilder()
                .setBootId(1)
                .setClockMs(Math.round(1e3 * seconds()))
                .setEpoch(commandedPeriod)
                .setSetpointW(watts)
                .setAppliedAgeMs(ageMillis)
                .setHoldLeftMs(4_000 - ageMillis)
                .setChargePct(50)
                .setDischargeLimitW(limitWatts)
                .setChargeLimitW(RATED_WATTS)
                .setBaselineW(baselineWatts)
                .setMeterAgeMs(0)
                .setMeterSpanMs(0)
                .setDeliveredW(watts + period % 2)
                .build();
        boolean renews = period % PERIODS_PER_RENEWAL == 0;
        for (TrackedUnit unit : units) {
            estimator.heard(unit, ReportRow.of(report), seconds());
            table.changed(unit, seconds());
            if (renews) {
                command(unit, SETPOINT_WATTS);
            }
        }
        commandedPeriod = renews ? period : commandedPeriod;
        makers.judge(seconds());
        survey.take(seconds(), seconds(), seconds(), 0, 1);
    }

    private void command(TrackedUnit unit, int watts) {
        unit.commanded(Stamp.of(period, 0), watts, 4, seconds());
        table.commanded(unit, seconds());
    }

    private double seconds() {
        return period * PERIOD_SECONDS;
    }
}
