package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.verification.world.Weather;

/** Load moves between shards only once the one that gives it up has committed its lower share. */
@Tag("slow")
class NoPowerIsCountedTwiceTest {
    private static final long WATTS = 60_000;

    /** As on a full machine: its reports are late, so it offers less, and its log is slow to take that up. */
    @Test
    void whileAShardIsSlowToLowerItsShare() {
        var scene =
                new Scene(1, Scene.POOL.toBuilder().setKeepTargetMs(3_600_000).build(), 3);
        scene.offer(scene.coordinator(), 1, WATTS);
        scene.timeline.run(10_000);
        List<PoolRecord> shards = IntStream.range(0, 3)
                .mapToObj(shard -> new PoolRecord(scene.log(shard).chronicle))
                .toList();
        var steeredWatts = new LongSummaryStatistics();
        scene.timeline.every(
                20,
                () -> steeredWatts.accept(shards.stream()
                        .mapToLong(shard -> shard.allocations().getLast().getTargetW())
                        .sum()));

        IntStream.range(0, 3).forEach(node -> scene.log(0).volume(node).slow(400));
        scene.sites.stream().filter(site -> site.slot % 3 == 0).forEach(site -> site.up = Weather.SILENCE);
        scene.timeline.run(30_000);

        assertThat(steeredWatts.getMax()).isLessThanOrEqualTo(WATTS * 103 / 100);
        assertThat(scene.heldBefore(scene.timeline.nowMicros(), WATTS))
                .as("the others have taken its load")
                .isTrue();
    }
}
