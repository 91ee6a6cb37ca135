package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrajectoryTest {
    private final UnitResponse response = new UnitResponse(10_000, new Kind(0));
    private final Trajectory trajectory = new Trajectory();

    private void ask(int watts) {
        trajectory.schedule.clear();
        trajectory.schedule.step(0.33, watts);
        trajectory.schedule.step(2.71, -watts / 2.0);
        trajectory.limit(8_000, 10_000);
    }

    private double follow(double damping) {
        return trajectory.follow(
                response.deadSeconds(), response.tauSeconds(), response.rampWattsPerSecond(), response.gain(), damping);
    }

    /** The large step meets the limits on ramp and on power. */
    @ParameterizedTest
    @CsvSource({"1000, 0.75", "9000, 0.75", "1000, 0.3", "9000, 0.3"})
    void samplesAreWhatFollowingFromEachToTheNextGives(int askedWatts, double damping) {
        ask(askedWatts);
        double[] samples = new double[24];
        trajectory.span(100, 0, 0);
        trajectory.moving(50);

        trajectory.sample(response, damping, -0.3, 0.25, samples, samples.length);

        double watts = 100;
        double wattsPerSecond = 50;
        for (int i = 0; i < samples.length; i++) {
            trajectory.span(watts, Math.max(0, 0.25 * i - 0.55), Math.max(0, 0.25 * i - 0.3));
            trajectory.moving(wattsPerSecond);
            watts = follow(damping);
            wattsPerSecond = trajectory.endWattsPerSecond();
            assertThat(samples[i]).isCloseTo(watts, within(1e-3));
        }
    }

    @Test
    void aRingingUnitPeaksAsItsDampingSays() {
        ask(1_000);
        double peakWatts = 0;
        for (int step = 0; step < 250; step++) {
            trajectory.span(0, 0, step / 100.0);
            trajectory.moving(0);
            peakWatts = Math.max(peakWatts, follow(0.3));
        }

        assertThat(peakWatts).isCloseTo(990 * (1 + Damping.overshootShare(0.3)), within(15.0));
    }

    @Test
    void itIsFollowedAnewAfterAnyChange() {
        ask(1_000);
        trajectory.span(0, 0, 2.5);
        assertThat(follow(Damping.NONE)).isGreaterThan(950);

        trajectory.average(2);
        assertThat(follow(Damping.NONE)).isBetween(600.0, 800.0);
        trajectory.pause(0, 1.5);
        assertThat(follow(Damping.NONE)).isBetween(100.0, 300.0);
        trajectory.minimum(0, 1_100);
        assertThat(follow(Damping.NONE)).isCloseTo(0, within(1e-9));
        trajectory.limit(500, 500);
        assertThat(follow(Damping.NONE)).isBetween(300.0, 400.0);
    }
}
