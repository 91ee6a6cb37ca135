package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.FloatBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.planner.tuning.EstimateTuning;

class KindFitTest {
    private static final double NAMEPLATE_WATTS = 6_000;
    private static final double NOISE_WATTS = UnitResponse.METER_NOISE * NAMEPLATE_WATTS;
    private static final double SPAN_SECONDS = 2;

    private final Kind kind = new Kind(0);
    private final Random random = new Random(1);

    /** The step response of an inverter, by the age of the step. */
    private interface Inverter {
        double share(double seconds);
    }

    @ParameterizedTest
    @CsvSource({"0.3, 0.25", "0.9, 0.9", "1.6, 4"})
    void aKindIsTimedThroughSlowMetersAndACycleFromAGuessThatIsFarOff(double deadSeconds, double tauSeconds) {
        watch(seconds -> -Math.expm1(-Math.max(0, seconds - deadSeconds) / tauSeconds), 0);

        KindShape shape = kind.response.mean();
        assertThat(shape.deadSeconds() + shape.tauSeconds())
                .isCloseTo(deadSeconds + 0.5 + tauSeconds, within(0.1 + 0.05 * tauSeconds));
        assertThat(kind.overshootShare()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0.1, 1.7", "0.3, 0.7"})
    void ringingIsFoundBehindSlowMeters(double overshootShare, double radiansPerSecond) {
        double ratio = Damping.ratioFor(overshootShare);
        double root = Math.sqrt(1 - ratio * ratio);
        watch(
                seconds -> {
                    double radians = radiansPerSecond * Math.max(0, seconds - 0.7);
                    return 1 - Math.exp(-ratio * radians) / root * Math.sin(root * radians + Math.acos(ratio));
                },
                0);

        assertThat(kind.overshootShare()).isCloseTo(overshootShare, within(0.06));
    }

    @Test
    void unitsThatSleepDoNotMakeTheirKindSeemSlow() {
        watch(seconds -> -Math.expm1(-Math.max(0, seconds - 1)), 0.4);

        KindShape shape = kind.response.mean();
        assertThat(shape.deadSeconds() + shape.tauSeconds()).isCloseTo(2.5, within(0.15));
    }

    @Test
    void aKindIsTaughtOnlyToAReplicaThatHasSeenLess() {
        watch(seconds -> -Math.expm1(-Math.max(0, seconds - 1)), 0);
        var pupil = new Kind(0);
        FloatBuffer known = lesson(kind);

        kind.learn(lesson(pupil));
        pupil.learn(lesson(kind));

        assertThat(lesson(kind)).isEqualTo(known);
        assertThat(lesson(pupil)).isEqualTo(known);
    }

    private static FloatBuffer lesson(Kind kind) {
        var lesson = FloatBuffer.allocate(Kind.LESSON_VALUES);
        kind.teach(lesson);
        return lesson.flip();
    }

    /** Each unit makes one step, at its own phase of a cycle of 1 s and of its meter. */
    private void watch(Inverter inverter, double asleepShare) {
        var scratch = new Trajectory();
        for (int unit = 0; unit < EstimateTuning.EPISODES; unit++) {
            double stepWatts = random.nextDouble(1_000, 2_000);
            double movingWatts = random.nextDouble() < asleepShare ? 0 : stepWatts;
            double cycleSeconds = random.nextDouble();
            var episode = new StepEpisode(new StepEpisode.Start(NAMEPLATE_WATTS, NOISE_WATTS, 0, 0, 0), stepWatts, 0);
            assertThat(kind.fit.admits(episode, false)).isTrue();
            var schedule = new Schedule();
            schedule.clear();
            schedule.step(0, stepWatts);
            for (double end = random.nextDouble(SPAN_SECONDS); episode.isOpen(end); end += SPAN_SECONDS) {
                double watts = NOISE_WATTS * random.nextGaussian();
                for (int part = 0; part < 100; part++) {
                    watts += movingWatts * inverter.share(end - SPAN_SECONDS * (part + 0.5) / 100 - cycleSeconds) / 100;
                }
                episode.read(schedule, watts, end, SPAN_SECONDS);
                kind.fit.read();
            }
            for (int round = 0; round < EstimateTuning.ROUNDS_PER_FIT; round++) {
                kind.improveFit(scratch, unit * EstimateTuning.ROUNDS_PER_FIT + round);
            }
        }
    }
}
