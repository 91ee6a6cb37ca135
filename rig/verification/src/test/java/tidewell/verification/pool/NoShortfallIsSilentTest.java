package tidewell.verification.pool;

import static tidewell.verification.pool.PoolSeeds.RUNS;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.verification.world.Check;

/** Promise 3. */
@Tag("slow")
class NoShortfallIsSilentTest {
    @Test
    void aTargetIsAllocatedAndReachedOrTheOperatorIsToldInTime() {
        RUNS.assertKept(Check.NEVER_SILENT);
        RUNS.assertSaw("targets met");
        RUNS.assertSaw("targets owed a notice");
    }
}
