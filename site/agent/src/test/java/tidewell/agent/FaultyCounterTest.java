package tidewell.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.function.DoubleUnaryOperator;
import java.util.function.LongToIntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.Report;

/** 2 kW for 30 s, with a fault from 7 s on. */
class FaultyCounterTest implements Inverter {
    private static final double JOULES_AT_THE_FAULT = 14_000;

    private final MemoryJournal journal = new MemoryJournal(100);
    private DoubleUnaryOperator counter = joules -> joules;
    private LongToIntFunction setpointAt = _ -> 2_000;
    private int falseWatts;
    private int watts;
    private double joules;

    private void assertRecordsAreTrue() {
        int lowestWatts = Math.min(0, setpointAt.applyAsInt(Long.MAX_VALUE));
        var agent = new Agent(1, this, journal);
        for (long nowMillis = 0; nowMillis <= 32_000; nowMillis += 100) {
            agent.expire(nowMillis);
            if (nowMillis % 2_000 == 0 && nowMillis < 28_000) {
                var command = Command.newBuilder()
                        .setBootId(1)
                        .setApplyByMs(60_000)
                        .setSetpointW(setpointAt.applyAsInt(nowMillis))
                        .setHoldMs(4_000);
                agent.handle(1, Stamp.of(nowMillis + 1, 0), command.build(), nowMillis);
            }
            if (nowMillis % 500 == 0 && agent.takeTurn(nowMillis)) {
                agent.report(0, nowMillis);
            }
            joules += watts / 10.0;
        }
        assertThat(journal.records())
                .allMatch(record -> record.getDeliveredW() >= lowestWatts && record.getDeliveredW() <= 4_000);
        assertThat(journal.records().stream()
                        .mapToDouble(record -> record.getDeliveredW() * (record.getInForceMs() / 1_000.0))
                        .sum())
                .isCloseTo(joules, within(3_600.0));
    }

    @ParameterizedTest
    @ValueSource(doubles = {4.3e10, 1e7, -1e7})
    void aCounterThatResets(double before) {
        counter = total -> total < JOULES_AT_THE_FAULT ? total + before : total - JOULES_AT_THE_FAULT;
        assertRecordsAreTrue();
    }

    @ParameterizedTest
    @ValueSource(doubles = {JOULES_AT_THE_FAULT, Double.NaN, Double.POSITIVE_INFINITY, 7.7e12})
    void aCounterThatSticks(double shown) {
        counter = total -> total < JOULES_AT_THE_FAULT ? total : shown;
        assertRecordsAreTrue();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 20_000})
    void aCounterThatSticksAndGoesOnIsNotCountedTwice(double missed) {
        counter = total -> total < 34_000 ? Math.min(total, JOULES_AT_THE_FAULT) : total - missed;
        assertRecordsAreTrue();
    }

    /** Its battery may have stopped for that time, behind late readings. */
    @Test
    void aFineCounterThatPausesUnderLoadIsBelievedAgainAtOnce() {
        counter = total -> total < 22_000 ? Math.min(total, JOULES_AT_THE_FAULT) : total - 8_000;
        assertRecordsAreTrue();

        assertThat(journal.records())
                .filteredOn(record -> record.getCounters().getBridged())
                .isNotEmpty()
                .allMatch(record -> record.getCounters().getStartClockMs() < 16_000);
    }

    /** Its step over a reversal is the net of both directions. */
    @Test
    void oneThatIsRefreshedSeldomStaysInDoubt() {
        assertThat(countedIfRefreshedEvery(3_000).getDownJ()).isCloseTo(24_000, within(1_000));
    }

    /** It never stands still for a watt-hour, and is believed. */
    @Test
    void whatCancelsInOneThatIsRefreshedEachSecondIsInDoubt() {
        Counters counters = countedIfRefreshedEvery(1_000);

        assertThat(counters.getDownJ()).isCloseTo(24_000, within(counters.getDoubtJ()));
        assertThat(counters.getDoubtJ())
                .as("half a second of each of nine reversals")
                .isLessThanOrEqualTo(9_000);
    }

    /** The battery gives nothing from the fault on, and both the counter and the reading stay as they were. */
    @Test
    void whatNoCounterBearsOutIsInDoubt() {
        counter = total -> Math.min(total, JOULES_AT_THE_FAULT);
        assertRecordsAreTrue();

        assertThat(journal.records().stream()
                        .mapToDouble(record -> record.getCounters().getDoubtJ())
                        .sum())
                .isCloseTo(joules - JOULES_AT_THE_FAULT, within(3_600.0));
    }

    private static Counters countedIfRefreshedEvery(int millis) {
        var tally = new EnergyTally();
        var records = new RecordMeter(false, false);
        tally.steered(2_000, 0);
        records.open(Stamp.of(1, 0), 2_000, 0, 60_000);
        double trueJoules = 0;
        double shownJoules = 0;
        for (int nowMillis = 0; nowMillis <= 30_000; nowMillis += 500) {
            shownJoules = nowMillis % millis == 500 ? trueJoules + nowMillis % 7 : shownJoules;
            tally.counted(shownJoules, nowMillis);
            tally.passTo(records, nowMillis);
            int nextWatts = nowMillis < 5_000 || (nowMillis + 1_000) % 6_000 < 3_000 ? 2_000 : -2_000;
            tally.steered(nextWatts, nowMillis);
            tally.metered(nextWatts, true, nowMillis);
            trueJoules += nextWatts / 2.0;
        }

        return records.soFar(30_000).getCounters();
    }

    @Test
    void aCounterInTensOfWattHours() {
        counter = total -> Math.floor(total / 36_000 + 0.7) * 36_000;
        assertRecordsAreTrue();
    }

    @Test
    void aCoarseCounterThatStepsBackSoonAfterItsStep() {
        counter = total -> Math.floor(total / 36_000 + 0.4) * 36_000;
        setpointAt = millis -> millis < 12_000 ? 2_000 : millis < 16_000 ? 0 : -2_000;
        assertRecordsAreTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {-2_000, 65_535})
    void aSoundCounterIsBelievedBeforeAWrongReading(int shownWatts) {
        falseWatts = shownWatts - 2_000;
        assertRecordsAreTrue();
    }

    @Override
    public void steer(int setpointWatts) {
        watts = setpointWatts;
    }

    @Override
    public double deliveredJoules() {
        return counter.applyAsDouble(joules);
    }

    @Override
    public void read(Report.Builder report) {
        report.setDeliveredW(watts + falseWatts).setDischargeLimitW(5_000).setChargeLimitW(5_000);
    }
}
