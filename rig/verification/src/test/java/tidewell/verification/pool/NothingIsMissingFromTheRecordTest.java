package tidewell.verification.pool;

import static tidewell.verification.pool.PoolSeeds.RUNS;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.verification.world.Check;

/** Promise 4. */
@Tag("slow")
class NothingIsMissingFromTheRecordTest {
    @Test
    void everyCommandAndEveryDeliveryIsRecordedOnce() {
        RUNS.assertKept(Check.RECORDED);
        RUNS.assertSaw("delivery records");
    }
}
