package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;
import tidewell.testkit.ManySeeds;

/** A shortfall that lasts is told again with what lacks then. */
@Tag("slow")
class StandingShortfallTest {
    private static final PoolSettings KEEPING =
            Scene.POOL.toBuilder().setKeepTargetMs(3_600_000).build();

    private static void assertSizesThroughTheLossOfAShard(int shards, long watts, IntPredicate trips) {
        ManySeeds.upTo(30).allPass(seed -> {
            var scene = new Scene(seed, KEEPING, shards);
            scene.offer(scene.coordinator(), 1, watts);
            scene.timeline.run(20_000);
            scene.sites.stream().filter(site -> trips.test(site.slot)).forEach(Site::trip);
            // Until their holds have ended, they cannot be told from units that deliver unheard.
            scene.timeline.run(10_000 + 120L * seed);
            long lostMicros = scene.timeline.nowMicros();
            IntStream.range(0, 3).forEach(scene.log(0)::crash);
            scene.timeline.run(15_000);

            assertThat(scene.audit.truth.told(Notice.Kind.SHORT))
                    .filteredOn(told -> told.atMicros() > lostMicros)
                    .isNotEmpty()
                    .allMatch(told -> told.notice().getWatts() * 6 / 5 > watts - scene.wattsAt(told.atMicros()));
        });
    }

    @Test
    void aPoolThatIsShortKeepsGivingAllThatItHas() {
        ManySeeds.upTo(12).allPass(seed -> {
            var scene = new Scene(seed, KEEPING, 4);
            scene.offer(scene.coordinator(), 1, 130_000);
            scene.timeline.run(40_000);

            assertThat((double) scene.watts()).isGreaterThan(0.985 * Scene.UNITS * Battery.RATED_WATTS);
        });
    }

    @Test
    void alsoWhenMostUnitsHaveTrippedAndAShardIsLost() {
        assertSizesThroughTheLossOfAShard(2, 200_000, slot -> slot < 7);
    }

    @Test
    void orOnlyUnitsOfThatShard() {
        assertSizesThroughTheLossOfAShard(4, 130_000, slot -> slot == 0 || slot == 4);
    }
}
