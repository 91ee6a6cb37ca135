package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.verification.world.Weather;

/** Promise 5, with the widest window, commands that use most of it, and the long holds of a pool at its limit. */
@Tag("slow")
class NoMajorityMeansRestTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void everyUnitIsAtItsBaselineWithinTenSeconds(int logsOfUnits) {
        var scene = new Scene(
                1,
                Scene.POOL.toBuilder()
                        .setKeepTargetMs(3_600_000)
                        .setFenceMs(3_000)
                        .build(),
                logsOfUnits);
        scene.sites.forEach(site -> site.down = Weather.slow(3_600));
        scene.offer(scene.coordinator(), 1, 110_000);
        scene.timeline.run(90_000);
        assertThat(scene.watts()).isGreaterThan(100_000);

        IntStream.range(0, 3).forEach(scene.pool()::kill);
        scene.timeline.run(10_000 + Battery.DEAD_MILLIS);

        assertThat(scene.watts()).isZero();
    }
}
