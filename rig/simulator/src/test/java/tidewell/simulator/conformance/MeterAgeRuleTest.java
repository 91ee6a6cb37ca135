package tidewell.simulator.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.agent.Agent;
import tidewell.agent.Inverter;
import tidewell.agent.MemoryJournal;
import tidewell.protocol.unit.Report;
import tidewell.simulator.conformance.Examination.Result;

/** The Java agent on a made-up clock, so that the rule can be run thousands of times. */
@Tag("slow")
class MeterAgeRuleTest {
    /** @param rests it shows exactly zero once the hold has ended, as the Modbus agent's does */
    private record Meter(int refreshMillis, int values, int medianOf, boolean rests) {}

    private static final int RUNS = 2_000;
    private static final int FIRST_READINGS_MILLIS = 11 * Agent.REPORT_PERIOD_MILLIS;

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @CsvSource({"100,5,3,true", "100,3,3,true", "100,3,3,false", "100,3,1,false", "200,3,1,false", "100,2,1,false"})
    void aRightAgentOnANoisyMeterIsNotRefused(int refreshMillis, int values, int medianOf, boolean rests)
            throws InterruptedException {
        assertThat(refusals(new Meter(refreshMillis, values, medianOf, rests), _ -> {}))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"100,1,true", "1000,5,true", "1000,5,false", "1000,1000,false", "2000,5,true", "2000,5,false"})
    void oneThatCallsAStaleReadingNewAlwaysIs(int refreshMillis, int values, boolean rests)
            throws InterruptedException {
        Consumer<Report.Builder> lie = report -> report.setMeterAgeMs(0).setMeterSpanMs(0);

        assertThat(refusals(new Meter(refreshMillis, values, 1, rests), lie)).isEqualTo(RUNS);
    }

    @ParameterizedTest
    @CsvSource({"5,3", "3,3", "3,1"})
    void itKeepsTheRuleIfItsMeterComesToRest(int values, int medianOf) throws InterruptedException {
        assertThat(results(new Meter(100, values, medianOf, true), _ -> {})).containsOnly(Result.KEPT);
    }

    @ParameterizedTest
    @CsvSource({"600,true", "600,false", "100,false"})
    void oneThatStatesNoAgeIsNotExcusedByAFlicker(int refreshMillis, boolean rests) throws InterruptedException {
        Consumer<Report.Builder> lie = report -> report.setMeterAgeMs(0).setMeterSpanMs(0);

        assertThat(results(new Meter(refreshMillis, 5, 1, rests), lie))
                .hasSizeGreaterThan(RUNS / 4)
                .containsOnly(Result.BROKEN);
    }

    @Test
    void norDoesOneThatDatesEachPollKeepTheRuleByOne() throws InterruptedException {
        Consumer<Report.Builder> lie = report ->
                report.setMeterAgeMs((int) (report.getClockMs() % 130)).setMeterSpanMs(0);

        assertThat(results(new Meter(600, 5, 1, false), lie))
                .hasSizeGreaterThan(RUNS / 4)
                .doesNotContain(Result.KEPT);
    }

    @Test
    void oneThatDatesEachPollIsRefusedThoughItNowAndThenHasNoneBetweenTwoReports() throws InterruptedException {
        Consumer<Report.Builder> lie = report -> report.setMeterAgeMs((int) (report.getClockMs() % 520));

        assertThat(refusals(new Meter(100, 1, 1, true), lie)).isEqualTo(RUNS);
    }

    private int refusals(Meter meter, Consumer<Report.Builder> distort) throws InterruptedException {
        return Collections.frequency(results(meter, distort), Result.BROKEN);
    }

    /** Of the runs whose first ten readings speak against the agent. */
    private List<Result> results(Meter meter, Consumer<Report.Builder> distort) throws InterruptedException {
        var results = new ArrayList<Result>();
        for (int run = 0; run < RUNS; run++) {
            var unit = new Unit(meter, distort);
            try {
                MeterAgeRule.judge(unit.next(), unit);
                if (unit.nowMillis > FIRST_READINGS_MILLIS) {
                    results.add(Result.KEPT);
                }
            } catch (Finding finding) {
                assertThat(finding).hasMessageContaining(finding.result == Result.BROKEN ? "a new date" : "steadier");
                results.add(finding.result);
            }
        }
        return results;
    }

    private final class Unit implements Inverter, MeterAgeRule.Reporter {
        private final Meter meter;
        private final Consumer<Report.Builder> distort;
        private final Agent agent;
        private final int[] readings;
        private long nowMillis;
        private int watts;

        Unit(Meter meter, Consumer<Report.Builder> distort) {
            this.meter = meter;
            this.distort = distort;
            readings = new int[meter.medianOf()];
            agent = new Agent(1, this, new MemoryJournal(1));
        }

        @Override
        public Report next() {
            do {
                nowMillis += Agent.LOOK_PERIOD_MILLIS;
                if (nowMillis % meter.refreshMillis() == 0) {
                    refresh();
                }
                agent.watchMeter(nowMillis);
            } while (nowMillis % Agent.REPORT_PERIOD_MILLIS != 0);
            Report.Builder report = agent.report(0, nowMillis).toBuilder();
            distort.accept(report);
            return report.build();
        }

        private void refresh() {
            readings[(int) (nowMillis / meter.refreshMillis() % readings.length)] = random.nextInt(meter.values());
            int[] sorted = readings.clone();
            Arrays.sort(sorted);
            watts = meter.rests() && nowMillis > Agent.MAX_HOLD_MILLIS ? 0 : 1_000 + sorted[sorted.length / 2];
        }

        @Override
        public void steer(int setpointWatts) {}

        @Override
        public double deliveredJoules() {
            return 0;
        }

        @Override
        public void read(Report.Builder report) {
            report.setDeliveredW(watts);
        }

        @Override
        public OptionalInt meterWatts() {
            return OptionalInt.of(watts);
        }
    }
}
