package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static tidewell.verification.pool.PoolSeeds.RUNS;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.verification.world.Check;

/** The promises are easy to keep by doing nothing, so the pool must also work again. */
@Tag("slow")
class PoolRecoversTest {
    @Test
    void onceTheFaultsEndTargetsAreAcceptedAndEveryReplicaCatchesUp() {
        RUNS.assertKept(Check.NO_EXCEPTION);
        RUNS.assertKept(Check.RECOVERS);
    }

    @Test
    void aSeedReplaysExactly() {
        var first = PoolWorld.run(7);
        var again = PoolWorld.run(7);

        assertThat(again.timeline().fingerprint()).isEqualTo(first.timeline().fingerprint());
        assertThat(again.counts()).isEqualTo(first.counts());
    }
}
