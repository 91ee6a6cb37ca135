package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static tidewell.verification.pool.PoolSeeds.RUNS;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.verification.world.Check;

/** Promise 2. */
@Tag("slow")
class NoFencedOutCommandIsAppliedTest {
    @Test
    void unitsApplyInOrderAndNeverForADeposedCoordinator() {
        RUNS.assertKept(Check.FENCED);
        RUNS.assertKept(Check.TOKEN_KEPT);
        RUNS.assertSaw("fenced-out commands at units that had not heard the successor");
        RUNS.assertSaw("keep-alives applied");
    }

    @Test
    void aUnitWhoseClockIsStuckIsStillGuardedByTheToken() {
        assertThat(FenceStories.stuckClock().findings()).isEmpty();
    }

    @Test
    void aKeepAliveThatComesAfterItsLeaseRevivesNothing() {
        var run = FenceStories.keepAliveAfterItsLease();

        assertThat(run.findings()).isEmpty();
        assertThat(run.counts()).containsKey("commands not_in_force");
    }
}
