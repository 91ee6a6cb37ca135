package tidewell.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

/** An owner is paid for each direction, so a right sum is not enough. The counter has whole watt-hours, once a second. */
class CoarseCounterTest implements Inverter {
    /** What a statement allows for counters that are split by sign only now and then. */
    private static final double SPLIT_SHARE = 0.001;

    private static final double MOST_DOUBT_SHARE = 0.08;

    private final List<Double> wattsByStep = new ArrayList<>();
    private int readingsLateSteps;
    private double readingsGain = 1;
    private double givenShare = 1;
    /** Of each minute. */
    private int pausesMillis;

    private int aimWatts;
    private double watts;
    private double shownJoules;

    @Test
    void itsRoundingAddsNoEnergy() {
        for (int seed = 0; seed < 6; seed++) {
            expectBothDirections(seed, 0);
        }
    }

    /** A battery may rest after a reboot while its house draws, and an idle agent counts only as it reports. */
    @Test
    void aLargeFirstStepThatTheReadingsExplainShowsNoCoarseCounter() {
        var tally = new EnergyTally();
        var records = new RecordMeter(false, false);
        tally.metered(-1_200, true, 0);
        tally.counted(0, 0);
        tally.metered(-1_200, true, 5_000);
        tally.counted(-6_000, 5_000);
        tally.passTo(records, 5_000);

        records.open(Stamp.of(1, 0), 0, 5_000, 9_000);
        tally.counted(-6_120, 5_100);
        tally.passTo(records, 5_100);

        assertThat(records.close(5_100).getCounters().getBridged()).isFalse();
    }

    /** Following it would move energy across a reversal, where that cancels. */
    @Test
    void itsLatenessTakesNone() {
        for (int seed = 0; seed < 6; seed++) {
            expectBothDirections(seed, 2_000);
        }
    }

    /** The battery takes a second to follow, so it gives some of each setpoint under the next. */
    @Test
    void norDoesABatterysOwnLag() {
        for (int seed = 0; seed < 6; seed++) {
            assertThat(run(seed, 2_000, 3_600, 0.12).recordedJoules())
                    .isCloseTo(run(seed, 0, 1, 0.12).recordedJoules(), withinPercentage(1.5));
        }
    }

    /** Its first step may come after any part of a step. */
    @Test
    void norDoStepsOfTenWattHours() {
        for (int seed = 0; seed < 6; seed++) {
            Run run = run(seed, 2_000, 36_000, 1);
            assertThat(run.recordedJoules()).isCloseTo(run.grossJoules(), withinPercentage(1));
        }
    }

    /** Late readings are recorded late, and a record's mean cancels that at a reversal. So its counters are paid. */
    @Test
    void norDoLateReadingsBesideIt() {
        readingsLateSteps = 10;
        expectCounted(2_000, 3_600, 1);
    }

    /** The means are a statement's metered energy, which is not paid. They show only up less down. */
    @Test
    void theRecordsMeansAreTrueWithinTheDoubt() {
        readingsLateSteps = 10;
        for (int seed = 0; seed < 6; seed++) {
            Run run = run(seed, 2_000, 3_600, 1);
            assertThat(run.recordedNetJoules()).isCloseTo(run.netJoules(), within(run.doubtJoules()));
        }
    }

    @Test
    void andLittleIfTheyAreLaterThanTheCounter() {
        readingsLateSteps = 10;
        expectCounted(0, 3_600, 1.7);
    }

    /** A reading counts only up to its setpoint, so one that is too high shows on a battery that gives less. */
    @ParameterizedTest
    @CsvSource({"1.05, 0.95", "0.95, 1"})
    void orIfTheyAreOffByAShare(double gain, double given) {
        readingsGain = gain;
        givenShare = given;
        expectCounted(2_000, 3_600, 1.5);
    }

    /** The gain shows only after some steps, and what was recorded by then is final. */
    @Test
    void untilTheCounterHasShownThatShareItIsInDoubt() {
        readingsGain = 1.05;
        givenShare = 0.95;
        expectBounded(2_000, 36_000);
    }

    /** The counter steps before the readings show anything, and both are believed until it has taken that back. */
    @Test
    void soIsWhatTheyAddIfTheyAreThreeSecondsLaterThanIt() {
        readingsLateSteps = 30;
        expectBounded(0, 3_600);
    }

    /** It rightly stands still after a load, while the readings still show that. */
    @ParameterizedTest
    @ValueSource(ints = {10, 30, 80})
    void lateReadingsNeverStandInForAFineAndPromptOne(int lateSteps) {
        readingsLateSteps = lateSteps;
        expectCounted(0, 1, 0.1);
        Run run = run(0, 0, 1, 1);
        assertThat(run.doubtJoules()).isLessThan(0.001 * run.grossJoules());
    }

    /** Until the readings show that, a counter that sticks looks the same. */
    @Test
    void whatTheyShowAfterTheBatteryHasStoppedByItselfIsInDoubt() {
        readingsLateSteps = 30;
        pausesMillis = 5_000;
        expectBounded(0, 1);
    }

    private record Run(
            double recordedJoules,
            double recordedNetJoules,
            double upJoules,
            double downJoules,
            double doubtJoules,
            double grossJoules,
            double netJoules) {}

    private void expectBounded(int lateMillis, int digitJoules) {
        for (int seed = 0; seed < 6; seed++) {
            run(seed, lateMillis, digitJoules, 1);
        }
    }

    private void expectCounted(int lateMillis, int digitJoules, double percent) {
        for (int seed = 0; seed < 6; seed++) {
            Run run = run(seed, lateMillis, digitJoules, 1);
            assertThat(run.upJoules() + run.downJoules()).isCloseTo(run.grossJoules(), withinPercentage(percent));
        }
    }

    private void expectBothDirections(int seed, int lateMillis) {
        Run run = run(seed, lateMillis, 3_600, 1);
        assertThat(run.recordedJoules()).isCloseTo(run.grossJoules(), withinPercentage(1));
    }

    /**
     * In every run each direction is true within the doubt, and that is a small part of the energy.
     *
     * @param followedShare how much of the way to its setpoint the battery goes in each step
     */
    private Run run(int seed, int lateMillis, int digitJoules, double followedShare) {
        wattsByStep.clear();
        watts = 0;
        var journal = new MemoryJournal(1_000);
        var agent = new Agent(1, this, journal);
        var random = new Random(seed);
        var joulesByStep = new ArrayList<>(List.of(0.0));
        double grossJoules = 0;
        int setpointWatts = 0;
        for (int nowMillis = 0; nowMillis < 640_000; nowMillis += 100) {
            if (nowMillis % 1_000 == 0 || digitJoules == 1) {
                shownJoules = Math.floor(joulesByStep.get(Math.max(0, nowMillis - lateMillis) / 100) / digitJoules)
                        * digitJoules;
            }
            agent.expire(nowMillis);
            if (nowMillis % 2_000 == 0 && nowMillis <= 620_000) {
                if (random.nextInt(4) == 0) {
                    setpointWatts = random.nextInt(3) == 0 ? 0 : random.nextInt(10_001) - 5_000;
                }
                var command = Command.newBuilder()
                        .setBootId(1)
                        .setApplyByMs(nowMillis + 1)
                        .setSetpointW(nowMillis > 600_000 ? 0 : setpointWatts)
                        .setHoldMs(10_000);
                agent.handle(1, Stamp.of(nowMillis + 1, 0), command.build(), nowMillis);
            }
            watts += (givenShare * aimWatts - watts) * followedShare;
            watts = nowMillis % 60_000 < pausesMillis ? 0 : watts;
            wattsByStep.add(watts);
            agent.look(nowMillis);
            if (nowMillis % Agent.REPORT_PERIOD_MILLIS == 0 && agent.takeTurn(nowMillis)) {
                agent.report(0, nowMillis);
            }
            joulesByStep.add(joulesByStep.getLast() + watts / 10.0);
            grossJoules += Math.abs(watts) / 10.0;
        }

        var run = new Run(
                journal.records().stream()
                        .mapToDouble(record -> Math.abs(record.getDeliveredW()) * (record.getInForceMs() / 1_000.0))
                        .sum(),
                journal.records().stream()
                        .mapToDouble(record -> record.getDeliveredW() * (record.getInForceMs() / 1_000.0))
                        .sum(),
                sum(journal, Counters::getUpJ),
                sum(journal, Counters::getDownJ),
                sum(journal, Counters::getDoubtJ),
                grossJoules,
                joulesByStep.getLast());
        var margin = within(run.doubtJoules() + SPLIT_SHARE * grossJoules);
        assertThat(run.upJoules()).isCloseTo((grossJoules + run.netJoules()) / 2, margin);
        assertThat(run.downJoules()).isCloseTo((grossJoules - run.netJoules()) / 2, margin);
        assertThat(run.doubtJoules()).isLessThan(MOST_DOUBT_SHARE * grossJoules);
        return run;
    }

    private static double sum(Journal journal, ToIntFunction<Counters> joules) {
        return journal.records().stream()
                .map(DeliveryRecord::getCounters)
                .mapToInt(joules)
                .sum();
    }

    @Override
    public void steer(int setpointWatts) {
        aimWatts = setpointWatts;
    }

    @Override
    public double deliveredJoules() {
        return shownJoules;
    }

    @Override
    public void read(Report.Builder report) {
        double shownWatts = wattsByStep.get(Math.max(0, wattsByStep.size() - 1 - readingsLateSteps));
        report.setDeliveredW((int) (readingsGain * shownWatts))
                .setDischargeLimitW(5_000)
                .setChargeLimitW(5_000);
    }
}
