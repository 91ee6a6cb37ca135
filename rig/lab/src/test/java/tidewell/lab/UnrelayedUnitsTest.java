package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.protocol.Shards;
import tidewell.testkit.ManySeeds;

/** Starved holders relay no reports to followers, so a successor last heard a third of the units long ago. */
@Tag("slow")
class UnrelayedUnitsTest {
    @Test
    void aSuccessorDoesNotTakeTheirLoadForLost() {
        ManySeeds.upTo(8).allPass(seed -> {
            String pause = "{at_s: " + (34 + seed / 10.0) + ", do: pause, node: 0, for_s: 2}";
            Hearing run = Hearing.of(
                    "units: 1200, hardware: real, duration_s: 42, seed: " + seed + ", events: [" + pause + "]",
                    _ -> 0.95);
            for (Node node : run.trial.cluster.group(Shards.NONE).nodeByMachine.values()) {
                run.at(20_000, () -> node.backlogMillis = 300);
                run.at(34_000, () -> node.backlogMillis = 0);
            }

            assertThat(run.runWithNoUnaskedPower().score().verdicts())
                    .allMatch(verdict -> !verdict.scored() || verdict.delivered(true));
        });
    }
}
