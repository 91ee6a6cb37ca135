package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tidewell.catalog.directory.PoolSetting;
import tidewell.protocol.Pools;
import tidewell.protocol.log.PoolSettings;
import tidewell.verification.world.Run;

/** A pool with any one setting at either end of its range keeps its promises and its targets, through a failover. */
@Tag("slow")
class EverySettingWorksTest {
    private static final int TARGETS_EACH_SIDE = 12;

    /** A band that is narrower than the noise of six meters can be kept, but not proved. */
    private static final int PROVABLE_BAND_WATTS = 500;

    static Stream<Arguments> ends() {
        return Arrays.stream(PoolSetting.values())
                .flatMap(setting -> setting.ends().stream().map(end -> Arguments.of(setting, end)));
    }

    @ParameterizedTest(name = "{0} = {1}")
    @MethodSource("ends")
    void targetsAreAcceptedReachedAndShownToBeMet(PoolSetting setting, Object end) {
        PoolSettings pool =
                consistent(PoolWorld.POOL.toBuilder().setBandFloorPct(100).setField(setting.field(), end), setting);
        var world = new PoolWorld(0, pool);
        long stretchMillis = Math.max(20_000, (long) TARGETS_EACH_SIDE * pool.getPeriodMs());
        world.operator.moveBy(0.1);
        world.start();
        world.timeline.run(stretchMillis);
        int coordinator = world.cluster.leader().orElseThrow().node;
        world.cluster.kill(coordinator);
        world.timeline.run(stretchMillis);
        world.cluster.start(coordinator);
        Run run = world.finish();

        assertThat(run.findings()).isEmpty();
        long possible = run.counts().getOrDefault("targets that the units could meet", 0L);
        assertThat(run.counts().getOrDefault("targets reached", 0L))
                .as("of %s", run.counts())
                .isGreaterThan(possible * 3 / 4);
        if (Pools.bandWatts(pool, 0) > PROVABLE_BAND_WATTS) {
            assertThat(run.counts().getOrDefault("targets said to be met", 0L))
                    .as("of %s", run.counts())
                    .isGreaterThan(possible / 3);
        }
    }

    /** Moves the settings that must agree with this one, as little as the catalog allows. */
    private static PoolSettings consistent(PoolSettings.Builder pool, PoolSetting moved) {
        if (moved == PoolSetting.KEEP_TARGET_MS) {
            pool.setPeriodMs(Math.min(pool.getPeriodMs(), pool.getKeepTargetMs() / 2));
        }
        return pool.setKeepTargetMs(Math.max(pool.getKeepTargetMs(), 2 * pool.getPeriodMs()))
                .setFenceMs(Math.min(pool.getFenceMs(), pool.getDeadlineMs() - 1))
                .build();
    }
}
