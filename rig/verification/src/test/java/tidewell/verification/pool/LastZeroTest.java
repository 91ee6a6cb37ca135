package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.unit.Command;

/** Only a later record carries what a unit gave as it stopped. */
@Tag("slow")
class LastZeroTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aPoolThatComesToRestLeavesEachUnitOnAZeroThatOutlastsItsFall(int shards) {
        var scene = new Scene(1, Scene.POOL, shards);
        scene.offer(scene.coordinator(), 1, 55_000);
        scene.timeline.run(60_000);

        assertThat(scene.sites)
                .map(site -> site.everSent().stream()
                        .flatMap(sent -> sent.getCommandsList().stream())
                        .filter(command -> command.getSlot() == site.slot)
                        .toList())
                .filteredOn(commands -> commands.stream().anyMatch(command -> command.getSetpointW() != 0))
                .hasSizeGreaterThan(Scene.UNITS / 2)
                .map(commands -> commands.getLast())
                .allSatisfy((Command last) -> {
                    assertThat(last.getSetpointW()).isZero();
                    assertThat(last.getHoldMs()).isGreaterThan(7_000);
                });
    }

    /** Coordinators are spread after a fault, one every 10 s. Each command leaves a record for about as long. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aSuccessorCommandsNoUnitOfAPoolAtRest(int shards) {
        var scene = new Scene(1, Scene.POOL, shards);
        scene.offer(scene.coordinator(), 1, 55_000);
        scene.timeline.run(90_000);
        List<Integer> sentAtRest = messages(scene);

        for (int handover = 0; handover < 3; handover++) {
            int next = (scene.coordinator() + 1) % 3;
            scene.logs()
                    .forEach(log -> log.onLoop(
                            log.leader().orElseThrow().node, replica -> replica.tenant.replica.handOver(next)));
            scene.timeline.run(20_000);
            assertThat(scene.coordinator()).isEqualTo(next);
        }

        assertThat(messages(scene)).isEqualTo(sentAtRest);
        scene.offer(scene.coordinator(), 2, 30_000);
        scene.timeline.run(4_000);
        assertThat(scene.watts()).isBetween(29_000L, 31_000L);
    }

    private static List<Integer> messages(Scene scene) {
        return scene.sites.stream().map(site -> site.everSent().size()).toList();
    }
}
