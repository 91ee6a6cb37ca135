package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.unit.Command;

/** Only a later record carries what a unit gave as it stopped. */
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
}
