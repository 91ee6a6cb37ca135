package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.FloatBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnitResponseTest {
    private static final double NAMEPLATE_WATTS = 10_000;

    @Test
    void powerRampsAndThenSettles() {
        // At 1 kW/s with a time constant of 0.5 s, the ramp limit holds until 500 W are left.
        assertThat(UnitResponse.approach(0, 5_000, 2, 0.5, 1_000)).isEqualTo(2_000);
        assertThat(UnitResponse.approach(0, 5_000, 5, 0.5, 1_000)).isCloseTo(5_000 - 500 / Math.E, within(1e-6));
    }

    @ParameterizedTest
    @CsvSource({"0.15, 0.15, 1.5, 1", "0.3, 0.2, 1, 0.9", "1.4, 2, 0.2, 1", "0.7, 1, 0.4, 0.7"})
    void aUnitIsLearnedFromItsNoisyMeter(double deadSeconds, double tauSeconds, double rampPerSecond, double gain) {
        var response = new UnitResponse(NAMEPLATE_WATTS, new Kind(0));
        var expected = new UnitResponse.Prediction();
        var random = new Random(1);
        var trajectory = new Trajectory();
        trajectory.limit(NAMEPLATE_WATTS, NAMEPLATE_WATTS);
        trajectory.schedule.clear();
        for (int step = 0; step < 12; step++) {
            trajectory.schedule.step(7 * step + random.nextDouble(), random.nextDouble(-6_000, 6_000));
        }
        double trueWatts = 0;
        double meteredWatts = 0;
        for (int reading = 0; reading < 170; reading++) {
            trajectory.span(trueWatts, reading / 2.0, (reading + 1) / 2.0);
            trueWatts = trajectory.follow(deadSeconds, tauSeconds, rampPerSecond * NAMEPLATE_WATTS, gain, Damping.NONE);
            trajectory.span(meteredWatts, reading / 2.0, (reading + 1) / 2.0);
            meteredWatts = trueWatts + UnitResponse.METER_NOISE * NAMEPLATE_WATTS * random.nextGaussian();
            response.predict(trajectory, 0, expected);
            response.learn(expected, meteredWatts);
        }

        assertThat(response.deadSeconds()).isCloseTo(deadSeconds, within(0.1));
        assertThat(response.tauSeconds() / tauSeconds).isBetween(0.75, 1.3);
        assertThat(response.rampWattsPerSecond() / NAMEPLATE_WATTS / rampPerSecond)
                .isBetween(0.7, 1.4);
        assertThat(response.gain()).isCloseTo(gain, within(0.02));
        assertTeachesOnlyTheLessSure(response);
    }

    private static void assertTeachesOnlyTheLessSure(UnitResponse learned) {
        var pupil = new UnitResponse(NAMEPLATE_WATTS, new Kind(0));
        FloatBuffer known = lesson(learned);

        learned.adoptIfSurer(lesson(pupil));
        pupil.adoptIfSurer(lesson(learned));

        assertThat(lesson(learned)).isEqualTo(known);
        // What is left out belongs to the kind, which each replica learns anew from a cautious start, or is a counter.
        assertThat(pupil.deadDoubtSeconds()).isGreaterThanOrEqualTo(learned.deadDoubtSeconds());
        assertThat(pupil)
                .usingRecursiveComparison()
                .ignoringFields("kind", "followed", "followedVersion", "movingReadings", "deadDoubtSeconds")
                .isEqualTo(learned);
    }

    private static FloatBuffer lesson(UnitResponse response) {
        var lesson = FloatBuffer.allocate(UnitResponse.LESSON_VALUES);
        response.teach(lesson);
        return lesson.flip();
    }
}
