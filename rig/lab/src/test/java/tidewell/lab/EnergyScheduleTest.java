package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.Planner;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Steps;
import tidewell.scenario.Recipe;
import tidewell.testkit.ManySeeds;

@Tag("slow")
class EnergyScheduleTest {
    private static final long START_SECOND = 1_800_000_000L;
    private static final String TWO_KILLS =
            "{at_s: 66, do: kill, node: 1, for_s: 0.5}, {at_s: 70, do: kill, node: 0, for_s: 1}";

    /** The purchase ramps in from about 15 s to 35 s. Targets end at 40 s, and it ramps out from about 95 s to 115 s. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void truePowerIsTargetAndScheduleTogetherThenTheScheduleAloneAndThenNothing(int shards) {
        PoolCase pool = PoolCase.of(
                        Recipe.parse("{units: 450, pools: 1, duration_s: 40, shards: " + shards + "}")
                                .generate(),
                        0)
                .getFirst();
        long boughtWatts = -pool.pool().soldWatts() * 3 / 10;
        var energy = Steps.newBuilder()
                .addFromS(START_SECOND + 30)
                .addWatts(boughtWatts)
                .addFromS(START_SECOND + 110)
                .addWatts(0);
        PoolSettings settings = pool.settings().toBuilder()
                .setScheduleRampMs(20_000)
                .setSchedule(Schedule.newBuilder().setEnergy(energy))
                .build();

        Recording recording = new Trial(pool, settings, Contender.TIDEWELL::create).runPastTheLastTarget(100_000);

        var tally = new ScoreTally();
        tally.add(pool, recording, pool.judge(recording));
        assertThat(tally.misses()).isZero();
        double bandKw = 0.003 * pool.pool().soldWatts() / 1e3;
        assertThat(recording.samples)
                .filteredOn(sample -> sample.micros() > 58_000_000 && sample.micros() < 95_000_000)
                .isNotEmpty()
                .allSatisfy(sample -> assertThat(sample.deliveredKw()).isCloseTo(boughtWatts / 1e3, within(bandKw)));
        assertThat(recording.samples)
                .filteredOn(sample -> sample.micros() > 122_000_000)
                .isNotEmpty()
                .allSatisfy(sample -> assertThat(sample.deliveredKw()).isCloseTo(0, within(bandKw)));
    }

    /** The last target is ramped down to the schedule by 42 s. Each mean is over 2 s. */
    @Test
    void aSmallPoolWithLateMetersKeepsNearAScheduleThatIsLeftAlone() {
        ManySeeds.upTo(48)
                .staysUnder(
                        "power off a schedule after a fall, %",
                        3.5, 18, seed -> {
                            Hearing run = scheduled("seed: " + seed + ", units: 120, duration_s: 30", 0.2, 25, 900);
                            run.trial.runPastTheLastTarget(34_000);
                            double scheduledKw = 0.2 * (double) run.pool.pool().soldWatts() / 1e3;
                            return IntStream.iterate(46_000, millis -> millis < 60_000, millis -> millis + 500)
                                    .mapToDouble(millis -> run.kw(millis, millis + 2_000)
                                            .average()
                                            .orElseThrow())
                                    .map(kw -> 100 * Math.abs(kw / scheduledKw - 1))
                                    .max()
                                    .orElseThrow();
                        });
    }

    /** The step comes at about 40 s, long after the operator has fallen silent. */
    @Test
    void aTinyOnePassesAStepOfItsScheduleWithinACeiling() {
        ManySeeds.upTo(100)
                .staysUnder(
                        "power past a schedule's step, %",
                        2, 9, seed -> {
                            Hearing run = scheduled("seed: " + seed + ", units: 12, duration_s: 12", 0.5, 50, 900);
                            run.trial.runPastTheLastTarget(55_000);
                            double scheduledKw = 0.5 * (double) run.pool.pool().soldWatts() / 1e3;
                            double mostKw = run.kw(35_000, 65_000).max().orElseThrow();
                            assertThat(mostKw)
                                    .as("seed %d takes the step", seed)
                                    .isGreaterThan(scheduledKw / 2);
                            return 100 * Math.max(0, mostKw / scheduledKw - 1);
                        });
    }

    /** Slow units may still be coming down from the last target as the span begins. */
    @Test
    void aTinyOneDoesNotSwingAgainstItsSchedule() {
        ManySeeds.upTo(400).allPass(seed -> {
            Hearing run = scheduled("seed: " + seed + ", units: 12, duration_s: 12", 0.5, 50, 900);
            run.trial.runPastTheLastTarget(55_000);

            double limitKw = -0.03 * (double) run.pool.pool().soldWatts() / 1e3;
            double[] kw = run.kw(30_000, 45_000).toArray();
            for (int sample = 1; sample < kw.length; sample++) {
                assertThat(kw[sample]).isGreaterThan(Math.min(limitKw, kw[sample - 1]));
            }
            assertThat(run.kw(32_000, 45_000).min().orElseThrow()).isGreaterThan(limitKw);
        });
    }

    @Test
    void powerDoesNotStrayAfterASchedulesEnd() {
        assertThat(strayAfterTheEnd(3, "")).isLessThan(0.01);
    }

    /** The second successor has just restarted. */
    @Test
    void andLittleWhenTwoCoordinatorsAreLostMeanwhile() {
        for (int seed = 1; seed <= 6; seed++) {
            assertThat(strayAfterTheEnd(seed, TWO_KILLS)).as("seed " + seed).isLessThan(0.025);
        }
    }

    @Test
    void whichHasACeilingInOtherFleets() {
        ManySeeds.upTo(24)
                .staysUnder(
                        "stray with two coordinators lost, % of sold",
                        0.9, 2, seed -> 100 * strayAfterTheEnd(seed, TWO_KILLS));
    }

    /** The schedule ends at about 61 s. */
    private static double strayAfterTheEnd(int seed, String events) {
        Hearing run =
                scheduled("seed: " + seed + ", units: 240, duration_s: 12, events: [" + events + "]", -0.6, 25, 70);
        run.trial.runPastTheLastTarget(85_000);
        return run.kw(66_000, 95_000).map(Math::abs).max().orElseThrow()
                * 1e3
                / (double) run.pool.pool().soldWatts();
    }

    private static Hearing scheduled(String keys, double shareOfSold, int fromSecond, int untilSecond) {
        PoolCase pool = Hearing.pool("hardware: real, " + keys);
        var energy = Steps.newBuilder()
                .addFromS(START_SECOND + fromSecond)
                .addWatts(Math.round(shareOfSold * (double) pool.pool().soldWatts()))
                .addFromS(START_SECOND + untilSecond)
                .addWatts(0);
        PoolSettings settings = pool.settings().toBuilder()
                .setScheduleRampMs(0)
                .setSchedule(Schedule.newBuilder().setEnergy(energy))
                .build();
        return new Hearing(pool, settings, Planner::create);
    }
}
