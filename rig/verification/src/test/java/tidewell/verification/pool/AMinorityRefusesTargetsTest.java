package tidewell.verification.pool;

import static tidewell.verification.pool.PoolSeeds.RUNS;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.verification.world.Check;

/** Promise 5. */
@Tag("slow")
class AMinorityRefusesTargetsTest {
    @Test
    void aNodeThatIsCutOffAcceptsAndDispatchesNothing() {
        RUNS.assertKept(Check.MINORITY_REFUSES);
        RUNS.assertSaw("answers from a minority");
    }
}
