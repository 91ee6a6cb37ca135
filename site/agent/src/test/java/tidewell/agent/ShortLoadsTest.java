package tidewell.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

/** Loads of under a second, behind a meter that holds each late reading for a whole one. Time goes in tenths of a second. */
@Tag("slow")
class ShortLoadsTest implements Inverter {
    private static final int READINGS_LATE_STEPS = 5;
    private static final int DEAD_STEPS = 2;

    private final List<Integer> told = new ArrayList<>();
    private int toldWatts;
    private int counterLateSteps;
    private MemoryJournal journal = new MemoryJournal(1);

    /** A load of a tenth of a second can be as little as a meter's noise. */
    @Test
    void aPromptCounterIsNeverTakenForLate() {
        for (int seed = 0; seed < 500; seed++) {
            run(seed, 2);

            assertThat(journal.records())
                    .as("seed %d", seed)
                    .noneMatch(record -> record.getCounters().getBridged());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20, 50})
    void noDirectionIsOverstatedBeyondTheDoubt(int lateSteps) {
        counterLateSteps = lateSteps;
        for (int seed = 0; seed < 500; seed++) {
            run(seed, 1);

            double doubtJoules = sum(Counters::getDoubtJ);
            for (int sign : new int[] {1, -1}) {
                double trueJoules = told.stream()
                        .mapToDouble(watts -> Math.max(0, sign * watts) / 10.0)
                        .sum();
                double joules = sign > 0
                        ? sum(Counters::getUpJ) + sum(Counters::getFallUpJ)
                        : sum(Counters::getDownJ) + sum(Counters::getFallDownJ);
                assertThat(joules - doubtJoules).as("seed %d", seed).isLessThanOrEqualTo(1.01 * trueJoules);
            }
        }
    }

    private void run(int seed, int shortestSteps) {
        told.clear();
        journal = new MemoryJournal(1_000);
        var agent = new Agent(1, this, journal);
        var random = new Random(seed);
        int nextStep = 20 + random.nextInt(10);
        for (int step = 0; step < 900; step++) {
            long nowMillis = step * 100L;
            agent.expire(nowMillis);
            if (step == nextStep) {
                boolean rests = step > 600 || (toldWatts != 0 && random.nextBoolean());
                var command = Command.newBuilder()
                        .setBootId(1)
                        .setApplyByMs(nowMillis + 1)
                        .setSetpointW(rests ? 0 : random.nextInt(1_000, 5_000) * (random.nextInt(4) == 0 ? -1 : 1))
                        .setHoldMs(3_000);
                agent.handle(1, Stamp.of(step, 0), command.build(), nowMillis);
                nextStep += step > 600 ? 100 : random.nextInt(shortestSteps, rests ? 30 : 12);
            }
            agent.look(nowMillis);
            if (step % 5 == 0 && agent.takeTurn(nowMillis)) {
                agent.report(0, nowMillis);
            }
            told.add(toldWatts);
        }
    }

    private double sum(ToIntFunction<Counters> joules) {
        return journal.records().stream()
                .map(DeliveryRecord::getCounters)
                .mapToInt(joules)
                .sum();
    }

    @Override
    public void steer(int setpointWatts) {
        toldWatts = setpointWatts;
    }

    @Override
    public double deliveredJoules() {
        return told.stream()
                        .limit(Math.max(0, told.size() - DEAD_STEPS - counterLateSteps))
                        .mapToInt(watts -> watts)
                        .sum()
                / 10.0;
    }

    @Override
    public OptionalInt meterWatts() {
        int step = told.size() / 10 * 10 - READINGS_LATE_STEPS - DEAD_STEPS;
        return OptionalInt.of(step < 0 ? 0 : told.get(step));
    }

    @Override
    public void read(Report.Builder report) {
        report.setDeliveredW(meterWatts().orElseThrow())
                .setDischargeLimitW(10_000)
                .setChargeLimitW(10_000);
    }
}
