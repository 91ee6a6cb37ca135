package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.protocol.Shards;
import tidewell.testkit.ManySeeds;

/** Sound units hold a steady target, while their reports wait in the inboxes of nodes whose ticks are punctual. */
@Tag("slow")
class QueuedReportsTest {
    @Test
    void theWaitIsNotBlamedOnTheUnits() {
        ManySeeds.upTo(24).allPass(seed -> {
            Hearing run = Hearing.of("units: 300, hardware: real, duration_s: 60, seed: " + (100 + seed), _ -> 0.6);
            for (Node node : run.trial.cluster.group(Shards.NONE).nodeByMachine.values()) {
                run.at(
                        20_000,
                        () -> node.inbox.waitMillis = client -> Math.round(700
                                + 500
                                        * Math.sin(run.trial.nowMillis() / 700.0
                                                + client.name().hashCode())));
                run.at(50_000, () -> node.inbox.waitMillis = _ -> 0);
            }

            assertThat(run.runWithNoUnaskedPower().score().verdicts())
                    .filteredOn(verdict -> verdict.scored() && !verdict.delivered(true))
                    .hasSizeLessThanOrEqualTo(2);
        });
    }
}
