package tidewell.verification.pool;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidewell.verification.Seeds;
import tidewell.verification.world.Check;

/** Promise 3, among batteries that give power which they were not told to. */
@Tag("slow")
class UnaskedPowerIsToldTest {
    private static final Seeds RUNS = Seeds.run("unasked", MarketWorld::runWithUnaskedPower, 60);

    @ParameterizedTest
    @EnumSource
    void noSeedBreaks(Check check) {
        RUNS.assertKept(check);
    }

    @Test
    void theHardCasesComeUp() {
        RUNS.assertSaw("inverters that went on unread");
        RUNS.assertSaw("batteries with power of their own");
        RUNS.assertSaw("spells of standby draw");
        RUNS.assertSaw("targets said to be met");
        RUNS.assertSaw("deadlines outside the corridor");
    }
}
