package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class OneCutLinkTest {
    /** More than any two of the three shards can give. */
    private static final long WATTS = 100_000;

    @Test
    void aShardWhoseLeaderCannotReachTheCoordinatorFindsOneThatCan() {
        var scene =
                new Scene(1, Scene.POOL.toBuilder().setKeepTargetMs(3_600_000).build(), 3);
        int coordinator = scene.coordinator();
        int other = (coordinator + 1) % 3;
        scene.log(0).leader().orElseThrow().log.handOver(other);
        scene.timeline.run(3_000);
        assertThat(scene.log(0).leader().orElseThrow().node).isEqualTo(other);
        scene.offer(coordinator, 1, WATTS);
        scene.timeline.run(10_000);

        scene.cutBetweenLogs(coordinator, other);
        scene.timeline.run(20_000);

        assertThat(scene.heldBefore(scene.timeline.nowMicros(), WATTS)).isTrue();
    }

    @Test
    void soDoesOneWhoseLeaderReachesNoneOfThePoolsReplicas() {
        var scene =
                new Scene(1, Scene.POOL.toBuilder().setKeepTargetMs(3_600_000).build(), 3);
        int other = (scene.coordinator() + 1) % 3;
        scene.log(0).leader().orElseThrow().log.handOver(other);
        scene.timeline.run(3_000);
        scene.offer(scene.coordinator(), 1, WATTS);
        scene.timeline.run(10_000);

        List.of(0, 1, 2).forEach(node -> scene.cutBetweenLogs(node, other));
        scene.timeline.run(45_000);

        assertThat(scene.heldBefore(scene.timeline.nowMicros(), WATTS)).isTrue();
    }
}
