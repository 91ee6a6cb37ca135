package tidewell.lab;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.testkit.ManySeeds;

/** A successor does not give out a second time the load whose commands it did not see leave. */
@Tag("slow")
class UnseenLoadTest {
    @Test
    void aSuccessorThatHasJustRestartedCountsOnUnitsThatItHasNotHeard() {
        ManySeeds.upTo(12).allPass(seed -> {
            // The first leader is back 0.1 to 0.7 s before the second stands still, since the lab takes 1.5 s for a
            // start.
            String events = "[{at_s: 14, do: kill, node: 0, for_s: %s}, {at_s: 24.3, do: pause, node: 0, for_s: 6}]"
                    .formatted(8.05 + 0.05 * seed);
            String reports = "columns: {sim_report_ms: 4000}";

            Hearing.of(
                            "units: 100, duration_s: 32, seed: %d, %s, events: %s".formatted(seed, reports, events),
                            _ -> 0.8)
                    .runWithNoUnaskedPower();
        });
    }
}
