package tidewell.dispatch.fence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PeerClockTest {
    private static final long OFFSET_MILLIS = 7_000_000;

    private final PeerClock clock = new PeerClock();

    @Test
    void theTrueTimeIsAlwaysBetweenTheBoundsWhateverTheDelaysAndTheDrift() {
        var random = new SplittableRandom(1);
        for (long ours = 0; ours < 600_000; ours += 100) {
            clock.oursCameFirst(ours - random.nextInt(2_000), theirs(ours));
            clock.theirsCameFirst(theirs(ours - random.nextInt(2_000)), ours);
            long earlier = ours - random.nextInt(10_000);

            assertThat(earlier).isBetween(clock.earliestMillis(theirs(earlier)), clock.latestMillis(theirs(earlier)));
        }
    }

    private static long theirs(long oursMillis) {
        return OFFSET_MILLIS + Math.round(oursMillis * 1.0019);
    }

    @Test
    void aSlowMessageCostsNoPrecision() {
        clock.oursCameFirst(0, OFFSET_MILLIS + 1);
        clock.oursCameFirst(100, OFFSET_MILLIS + 1_000);

        assertThat(clock.earliestMillis(OFFSET_MILLIS + 1_000)).isBetween(995L, 1_000L);
    }

    @Test
    void aBoundFromBeforeOurClockStoodStillIsDropped() {
        clock.oursCameFirst(0, OFFSET_MILLIS);
        clock.theirsCameFirst(OFFSET_MILLIS + 60_000, 100);

        assertThat(clock.earliestMillis(OFFSET_MILLIS + 60_000)).isLessThanOrEqualTo(100);
    }
}
