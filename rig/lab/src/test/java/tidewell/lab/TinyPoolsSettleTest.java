package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.testkit.ManySeeds;

@Tag("slow")
class TinyPoolsSettleTest {
    @Test
    void aLoneUnitIsNotToldToChargeAsItsTargetFallsToZero() {
        ManySeeds.upTo(20).allPass(seed -> {
            Hearing run = Hearing.of("units: 1, duration_s: 30, seed: " + seed, seconds -> seconds < 20 ? 0.8 : 0)
                    .run();

            long leastWatts = run.recording.revisions.stream()
                    .filter(revision -> revision.atMillis() >= 20_000)
                    .mapToLong(revision -> revision.allocation().getAllocatedW())
                    .min()
                    .orElseThrow();
            assertThat((double) leastWatts / (double) run.pool.pool().soldWatts())
                    .as("least setpoint, over what was sold")
                    .isGreaterThan(-0.03);
        });
    }
}
