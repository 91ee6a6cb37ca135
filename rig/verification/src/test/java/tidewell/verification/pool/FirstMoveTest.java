package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.testkit.ExpectedToFail;

class FirstMoveTest {
    /** These batteries step to their setpoint at once, which the planner has yet to learn. */
    @Test
    @ExpectedToFail("P4g")
    void unitsWithNoLagDoNotOvershootTheirFirstTarget() {
        for (int seed = 1; seed <= 3; seed++) {
            var scene = new Scene(seed, Scene.POOL, 1);
            long dueMicros = scene.timeline.nowMicros();
            scene.offer(scene.coordinator(), 1, 24_000);
            scene.timeline.run(6_000);

            assertThat((double) scene.audit
                            .truth
                            .power(dueMicros, scene.timeline.nowMicros())
                            .getMax())
                    .as("seed " + seed)
                    .isLessThan(1.03 * 24_000);
        }
    }
}
