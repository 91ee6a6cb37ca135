package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.overload.TickLength;
import tidewell.protocol.Shards;
import tidewell.testkit.ManySeeds;

/** A starved node loses sight of units and finds them again, and so moves load from slow ones to quick ones. */
@Tag("slow")
class ShiftedLoadTest {
    private static final double TARGET_SHARE = 0.8;

    @Test
    void theQuickOnesWaitForTheSlowOnesToFall() {
        ManySeeds.upTo(48).allPass(seed -> {
            String late = "events: [{at_s: 20.3, do: delay, units: {share: 0.5}, delay_s: 3, for_s: %d}]"
                    .formatted(3 + seed % 4);
            Hearing run = Hearing.of(
                    "units: 120, hardware: real, duration_s: 44, " + late + ", seed: " + seed, _ -> TARGET_SHARE);
            run.trial.cluster.gatherBuckets();
            for (Node node : run.trial.cluster.group(Shards.NONE).nodeByMachine.values()) {
                node.replica.tickBy(StarvedNodesTest.sheddingAll(new TickLength(1)));
                run.at(6_000, () -> node.backlogMillis = 100);
            }

            double mostKw = run.run().recording.samples.stream()
                    .filter(sample -> sample.micros() > 14_000_000)
                    .mapToDouble(Recording.Sample::deliveredKw)
                    .max()
                    .orElseThrow();

            assertThat(mostKw * 1e3 / (double) run.pool.pool().soldWatts() - TARGET_SHARE * 1.03)
                    .as("unasked share of what was sold")
                    .isLessThan(0.03);
        });
    }
}
