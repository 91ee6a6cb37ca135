package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Notice;

/** The operator has been told that its target ran out, so no later setting may bring that target back. */
@Tag("slow")
class RunOutTargetStaysOutTest {
    @Test
    void raisingKeepTargetMovesNoBattery() {
        staysAtRest(1);
    }

    @Test
    void raisingKeepTargetMovesNoBatteryOfAPoolWithShards() {
        staysAtRest(3);
    }

    /** Its schedule's first step is overshot by four times a target that ran out long before. */
    @Test
    void theOvershootOfAScheduleIsNoReturn() {
        assertThat(MarketWorld.run(9_200_023).findings()).isEmpty();
    }

    private static void staysAtRest(int shards) {
        var scene = new Scene(1, Scene.POOL, shards);
        scene.offer(scene.coordinator(), 1, 50_000);
        scene.timeline.run(600_000);
        assertThat(scene.audit.truth.told(Notice.Kind.OPERATOR_SILENT)).isNotEmpty();
        assertThat(scene.watts()).as("watts before the change").isZero();

        scene.set(pool -> pool.setKeepTargetMs(3_600_000));
        scene.timeline.run(10_000);

        assertThat(scene.watts())
                .as("watts 10 s after the change, with no target for ten minutes")
                .isZero();
    }
}
