package tidewell.verification.pool;

import static tidewell.verification.pool.PoolSeeds.RUNS;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.verification.world.Check;

/** Promise 1. */
@Tag("slow")
class AcceptedTargetsSurviveTest {
    @Test
    void whatIsAcceptedIsOnAMajorityAndStaysInTheRecord() {
        RUNS.assertKept(Check.DURABLE);
        RUNS.assertKept(Check.ONE_LEADER);
        RUNS.assertSaw("answers Accepted");
        RUNS.assertSaw("answers Refused");
    }
}
