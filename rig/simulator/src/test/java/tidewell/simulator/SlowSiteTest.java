package tidewell.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static tidewell.scenario.SimColumn.CYCLE_MS;
import static tidewell.scenario.SimColumn.METER_GAIN;
import static tidewell.scenario.SimColumn.METER_LAG_MS;
import static tidewell.scenario.SimColumn.METER_MS;
import static tidewell.scenario.SimColumn.METER_STEP_W;
import static tidewell.scenario.SimColumn.RAMP_PCT_S;
import static tidewell.scenario.SimColumn.REPORT_MS;
import static tidewell.scenario.SimColumn.TAU_MS;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.agent.Outcome;
import tidewell.common.FleetRow;
import tidewell.common.RevertTimes;
import tidewell.common.SlowLimits;
import tidewell.protocol.unit.Report;
import tidewell.scenario.SimColumn;
import tidewell.scenario.SimUnit;

/** What the dispatcher hears of a unit with a slow meter or link. Its meter's noise has a deviation of 15 W. */
class SlowSiteTest {
    private static Rig rig(Map<SimColumn, Double> columns) {
        SimUnit unit = Rig.unit("u", FleetRow.Link.DIRECT).with(Map.of(SimColumn.LATENCY_MS, 0.0));
        return new Rig(List.of(unit.with(columns)));
    }

    /** 3,600 W make a Wh each second. */
    @ParameterizedTest
    @CsvSource({"0, 0, 0, 0.0, 0.1", "0, 2000, 0, 2.0, 2.1", "1000, 1000, 0, 1.0, 2.0", "0, 0, 5, -2.5, 2.5"})
    void anEnergyCounterIsAsLateAndCoarseAsItsColumnsSay(
            double periodMillis, double lagMillis, double stepWh, double leastBehindWh, double mostBehindWh) {
        var columns = Map.of(
                SimColumn.COUNTER_MS,
                periodMillis,
                SimColumn.COUNTER_LAG_MS,
                lagMillis,
                SimColumn.COUNTER_STEP_WH,
                stepWh);
        var random = new SplittableRandom(1);
        SimUnit unit = Rig.unit("u", FleetRow.Link.DIRECT).with(columns);
        var battery = new Battery(unit, 0, random);
        var instruments = new Instruments(battery, unit.hardware(), 500, random);
        battery.steer(3_600);
        var behindWh = new DoubleSummaryStatistics();
        for (long micros = 0; micros < 30 * Timeline.SECOND; micros += Timeline.MILLISECOND) {
            battery.advanceTo(micros);
            LateValues counter = instruments.counter;
            if (counter != null && counter.nextRefreshMicros() <= micros) {
                counter.refresh(instruments.peekJoules());
            }
            if (micros > 10 * Timeline.SECOND) {
                behindWh.accept((instruments.peekJoules() - instruments.deliveredJoules()) / 3_600);
            }
        }

        assertThat(behindWh.getMin()).isCloseTo(leastBehindWh, within(0.11));
        assertThat(behindWh.getMax()).isCloseTo(mostBehindWh, within(0.11));
    }

    @Test
    void aPlainMeterIsNotDated() {
        assertThat(rig(Map.of()).until(5).reports(0, 5)).hasSize(10).noneMatch(Report::hasMeterAgeMs);
    }

    /** On a steady ramp, a mean is the value at the middle of its span. */
    @ParameterizedTest
    @CsvSource({"1000, 0", "1000, 500", "1730, 1200", "0, 700"})
    void aReadingIsTheMeanOfItsSpanAndLateByTheLag(double periodMillis, double lagMillis) {
        Rig rig = rig(Map.of(METER_MS, periodMillis, METER_LAG_MS, lagMillis, RAMP_PCT_S, 10.0, TAU_MS, 0.0));
        rig.until(20).command(5_000, 10_000).until(30);
        assertThat(rig.reports(25.5, 30)).hasSize(9).allSatisfy(report -> {
            assertThat((double) report.getMeterSpanMs()).isCloseTo(periodMillis, within(70.0));
            // The agent sees a change up to 100 ms after it.
            double middleMillis = report.getAppliedAgeMs() - report.getMeterAgeMs() - 50 - lagMillis - periodMillis / 2;
            assertThat((double) report.getDeliveredW()).isCloseTo((middleMillis - 300) / 2, within(75.0));
        });
    }

    @Test
    void aRegisterKeepsItsNoiseUntilItIsRefreshedAndItsAgeGrows() {
        List<Report> reports = rig(Map.of(METER_MS, 3000.0)).until(310).reports(10, 310);
        int changes = 0;
        for (int i = 1; i < reports.size(); i++) {
            Report last = reports.get(i - 1);
            Report report = reports.get(i);
            if (report.getDeliveredW() == last.getDeliveredW()) {
                assertThat(report.getMeterAgeMs() - last.getMeterAgeMs()).isCloseTo(500, within(1));
            } else {
                changes++;
                assertThat(report.getMeterAgeMs()).isLessThanOrEqualTo(501);
            }
        }
        assertThat(changes).isBetween(94, 100);
    }

    @Test
    void aCoarseRegisterTellsTheAgentNothingWhileItShowsOneValue() {
        Report report =
                rig(Map.of(METER_MS, 1000.0, METER_STEP_W, 200.0)).until(30).lastReport();
        assertThat(report.getMeterAgeMs()).isGreaterThan(29_000);
        assertThat(report.hasMeterSpanMs()).isFalse();
    }

    @Test
    void recordsShareTheGainButHaveNoStepsOrLag() {
        Rig rig = rig(Map.of(METER_MS, 1000.0, METER_LAG_MS, 2000.0, METER_STEP_W, 500.0, METER_GAIN, 1.1));
        rig.until(2).command(1_200, 10_000).until(11);
        assertThat(rig.lastReport().getDeliveredW()).isEqualTo(1_500);
        assertThat(rig.truth().deliveredWatts()).isCloseTo(1_200, within(0.1));
        assertThat((double) rig.until(13).records.getFirst().getDeliveredW())
                .isCloseTo(1.1 * 1_200 * 0.95, within(15.0));
    }

    @Test
    void anAcknowledgementWaitsForTheNextReport() {
        Rig rig = rig(Map.of(REPORT_MS, 3000.0)).until(3);
        double firstSeconds = rig.sent.getFirst().atSeconds();
        rig.until(firstSeconds + 3.1).command(1_000, 5_000).until(firstSeconds + 6.1);
        assertThat(rig.sent)
                .extracting(sent -> Math.round(1000 * (sent.atSeconds() - firstSeconds)))
                .containsExactly(0L, 3_000L, 6_000L);
        assertThat(rig.lastReport().getEpoch()).isEqualTo(1);
        assertThat(rig.lastReport().getPeriodMs()).isEqualTo(3_000);
        assertThat(rig.power).hasSizeGreaterThan(60).last().matches(power -> power.deliveredWatts() > 999);
    }

    @Test
    void aCycleDelaysTheEndOfAHoldToo() {
        Rig rig = rig(Map.of(CYCLE_MS, 1000.0)).until(2).command(1_000, 3_000).until(10);
        assertThat(rig.power.stream().filter(power -> power.deliveredWatts() > 500))
                .hasSize(30);
    }

    @Test
    void aMakersGapRefusesANewSetpoint() {
        var row = new FleetRow(
                "u",
                Rig.POOL,
                "m",
                FleetRow.Link.DIRECT,
                5_000,
                5_000,
                10_000,
                0,
                5_000,
                0,
                RevertTimes.NONE,
                SlowLimits.NONE,
                "");
        Rig rig = new Rig(List.of(new SimUnit(row, 50, 60, 300, 100, 200, 1, 0, 0, 30)));
        rig.until(2).command(1_000, 9_000).until(4).command(2_000, 9_000).until(6.9);
        assertThat(rig.handled.getLast().outcome()).isEqualTo(Optional.of(Outcome.TOO_SOON));
        assertThat(rig.truth().deliveredWatts()).isCloseTo(1_000, within(0.1));
        assertThat(Fleet.roster(List.of(new SimUnit(row, 50, 60, 300, 100, 200, 1, 0, 0, 30)))
                        .getFirst()
                        .getCommandGapMs())
                .isEqualTo(5_000);
    }
}
