package tidewell.verification.pool;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidewell.verification.Seeds;
import tidewell.verification.world.Check;

/** Promise 3 in full: what is left after dropping repeats is true, and leaves no lapse untold. */
@Tag("slow")
class EveryNoticeIsTrueTest {
    private static final Seeds RUNS = Seeds.run("market", MarketWorld::run, 60);

    @ParameterizedTest
    @EnumSource
    void noSeedBreaks(Check check) {
        RUNS.assertKept(check);
    }

    @Test
    void theHardCasesComeUp() {
        RUNS.assertSaw("targets said to be met");
        RUNS.assertSaw("targets said to be short");
        RUNS.assertSaw("targets cut to the award");
        RUNS.assertSaw("targets that awaited meters");
        RUNS.assertSaw("targets that ran out");
        RUNS.assertSaw("deadlines outside the corridor");
        RUNS.assertSaw("shortfalls said to have ended");
    }
}
