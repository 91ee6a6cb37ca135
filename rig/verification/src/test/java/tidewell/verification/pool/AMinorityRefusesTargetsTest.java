package tidewell.verification.pool;

import static tidewell.verification.pool.PoolSeeds.RUNS;

import org.junit.jupiter.api.Test;
import tidewell.verification.world.Check;

/** Promise 5. */
class AMinorityRefusesTargetsTest {
    @Test
    void aNodeThatIsCutOffAcceptsAndDispatchesNothing() {
        RUNS.assertKept(Check.MINORITY_REFUSES);
        RUNS.assertSaw("answers from a minority");
    }
}
