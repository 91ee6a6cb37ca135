package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SetpointStepTest {
    private static final double NOISE_WATTS = 15;

    private final SetpointStep step = new SetpointStep();

    private float after(IntToDoubleFunction delivery) {
        var random = new Random(1);
        for (int i = 0; i < 60; i++) {
            int setpoint = random.nextInt(550, 5_000);
            step.settled(setpoint, delivery.applyAsDouble(setpoint) + NOISE_WATTS * random.nextGaussian(), NOISE_WATTS);
        }
        return step.watts();
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 200, 250, 300, 400, 500})
    void aStepIsToldFromItsHalfAndItsDouble(int watts) {
        assertThat(after(setpoint -> setpoint - setpoint % watts)).isEqualTo(watts);
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 0.97, 0.9, 0})
    void aUnitThatGivesAShareOfEachSetpointHasNone(double gain) {
        assertThat(after(setpoint -> gain * setpoint)).isZero();
    }

    @Test
    void aSuccessorKeepsItThoughSetpointsOnItsStepsShowNothing() {
        after(setpoint -> setpoint - setpoint % 300);
        var bytes = ByteBuffer.allocate(64);
        step.recall(Lesson.into(bytes, 0));
        var taught = new SetpointStep();

        taught.recall(Lesson.from(bytes.flip(), 0));
        for (int watts = 600; watts < 5_000; watts += 300) {
            taught.settled(watts, watts, NOISE_WATTS);
        }

        assertThat(taught.watts()).isEqualTo(300);
    }
}
