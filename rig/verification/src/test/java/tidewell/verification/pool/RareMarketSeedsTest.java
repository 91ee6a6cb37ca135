package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.verification.world.Check;

/** Seeds beyond those of {@link EveryNoticeIsTrueTest} that break a check, or once did. A change can move a fault to another seed. */
@Tag("slow")
class RareMarketSeedsTest {
    private static void assertKept(Check check, long... seeds) {
        assertThat(LongStream.of(seeds).filter(seed -> MarketWorld.run(seed).broke(check)))
                .isEmpty();
    }

    @Test
    void aPlainMissHasAnAlarm() {
        assertKept(Check.NEVER_SILENT, 223, 384, 400, 478, 536, 931);
    }

    @Test
    void aRepeatedShortHasItsTrueSize() {
        assertKept(Check.TRUE_NOTICES, 480);
    }

    @Test
    void aUnitThatIsTakenForAsleepUnderLoadIsNotProvedTwice() {
        assertKept(Check.TRUE_NOTICES, 7_227);
    }

    @Test
    void aReturnToTheScheduleIsNoReturnOfTheTarget() {
        assertKept(Check.STAYS_OUT, 8_519);
    }
}
