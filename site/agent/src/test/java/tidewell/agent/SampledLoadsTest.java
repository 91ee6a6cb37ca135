package tidewell.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

/** Brief loads between others, where samples of a meter stand in for a late or coarse counter. Time goes in steps of 10 ms. */
@Tag("slow")
class SampledLoadsTest implements Inverter {
    private static final int STEPS = 12_000;
    private static final int LOADED_STEPS = 8_000;
    private static final int DEAD_STEPS = 20;
    private static final int READINGS_LATE_STEPS = 50;

    /** Each counter of a record is in whole joules. */
    private static final double ROUNDING_JOULES = 50;

    private final int[] watts = new int[STEPS + DEAD_STEPS];
    private final double[] joulesBefore = new double[STEPS + 1];
    private int refreshSteps;
    private int counterLateSteps;
    private int digitJoules;
    private int toldWatts;
    private int step;

    @ParameterizedTest
    @CsvSource({"100, 200, 1", "200, 500, 1", "500, 200, 1", "500, 500, 1", "500, 0, 3600"})
    void theTruthIsWithinTheDoubt(int refresh, int counterLate, int digit) {
        refreshSteps = refresh;
        counterLateSteps = counterLate;
        digitJoules = digit;
        for (int seed = 0; seed < 150; seed++) {
            List<Counters> records = run(loadsByStep(new Random(seed)));

            double doubtJoules = records.stream().mapToInt(Counters::getDoubtJ).sum();
            assertThat(records.stream()
                            .mapToDouble(each -> each.getUpJ() + each.getFallUpJ())
                            .sum())
                    .as("seed %d", seed)
                    .isCloseTo(joulesBefore[STEPS], within(doubtJoules + ROUNDING_JOULES));
        }
    }

    /** The sample makes a prompt counter seem late, and later records are corrected for it. A buyer of the unit has only those. */
    @Test
    void whatIsMendedLaterIsInDoubtWhereItIsCounted() {
        refreshSteps = 100;
        digitJoules = 1;
        var loads = Map.of(2_970, 571, 2_985, 0, 3_400, -86, 3_800, -42, 4_200, -356, 4_600, 0);

        List<Counters> bought = run(loads).stream()
                .filter(each -> each.getStartClockMs() >= 38_000)
                .toList();

        double doubtJoules = bought.stream().mapToInt(Counters::getDoubtJ).sum();
        assertThat(bought.stream().mapToDouble(Counters::getDownJ).sum())
                .isCloseTo(joulesBefore[3_800] - joulesBefore[STEPS], within(doubtJoules + ROUNDING_JOULES));
    }

    private static Map<Integer, Integer> loadsByStep(Random random) {
        var loads = new HashMap<Integer, Integer>();
        boolean brief = false;
        for (int at = 200 + random.nextInt(500); at < STEPS; ) {
            brief = !brief && random.nextInt(3) == 0;
            loads.put(at, at > LOADED_STEPS ? 0 : load(brief, random));
            at += at > LOADED_STEPS ? 1_000 : brief ? random.nextInt(5, 60) : random.nextInt(100, 700);
        }
        return loads;
    }

    private List<Counters> run(Map<Integer, Integer> loadsByStep) {
        var journal = new MemoryJournal(1_000);
        var agent = new Agent(1, this, journal);
        for (step = 0; step < STEPS; step++) {
            long nowMillis = step * 10L;
            agent.expire(nowMillis);
            Integer loadWatts = loadsByStep.get(step);
            if (loadWatts != null) {
                var command = Command.newBuilder()
                        .setBootId(1)
                        .setApplyByMs(nowMillis + 1)
                        .setSetpointW(loadWatts)
                        .setHoldMs(10_000);
                agent.handle(1, Stamp.of(step, 0), command.build(), nowMillis);
            }
            if (step % 10 == 0) {
                agent.look(nowMillis);
            }
            if (step % 50 == 0 && agent.takeTurn(nowMillis)) {
                agent.report(0, nowMillis);
            }
            watts[step + DEAD_STEPS] = toldWatts;
            joulesBefore[step + 1] = joulesBefore[step] + watts[step] / 100.0;
        }
        return journal.records().stream().map(DeliveryRecord::getCounters).toList();
    }

    private static int load(boolean brief, Random random) {
        if (brief) {
            return random.nextInt(5_000, 10_000);
        }
        return random.nextInt(4) == 0 ? 0 : random.nextInt(500, 3_000);
    }

    @Override
    public void steer(int setpointWatts) {
        toldWatts = setpointWatts;
    }

    @Override
    public double deliveredJoules() {
        return Math.floor(joulesBefore[Math.max(0, step - counterLateSteps)] / digitJoules) * digitJoules;
    }

    /** Its last digit flickers. */
    @Override
    public OptionalInt meterWatts() {
        int refreshes = Math.max(0, step - READINGS_LATE_STEPS) / refreshSteps;
        return OptionalInt.of(refreshes == 0 ? 0 : watts[refreshes * refreshSteps] + refreshes % 2);
    }

    @Override
    public void read(Report.Builder report) {
        report.setDeliveredW(meterWatts().orElseThrow())
                .setDischargeLimitW(10_000)
                .setChargeLimitW(10_000);
    }
}
