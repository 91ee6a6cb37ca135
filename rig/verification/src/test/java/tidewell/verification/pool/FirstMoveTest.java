package tidewell.verification.pool;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.testkit.ManySeeds;

@Tag("slow")
class FirstMoveTest {
    /** These batteries step to their setpoint at once, which the planner has yet to learn. */
    @Test
    void unitsWithNoLagOvershootTheirFirstTargetWithinACeiling() {
        ManySeeds.upTo(24)
                .staysUnder(
                        "power past a first target, %",
                        6.6, 11, seed -> {
                            var scene = new Scene(seed, Scene.POOL, 1);
                            long dueMicros = scene.timeline.nowMicros();
                            scene.offer(scene.coordinator(), 1, 24_000);
                            scene.timeline.run(6_000);
                            long mostWatts = scene.audit
                                    .truth
                                    .power(dueMicros, scene.timeline.nowMicros())
                                    .getMax();
                            return 100 * ((double) mostWatts / 24_000 - 1);
                        });
    }
}
