package tidewell.dispatch.fence;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockPairsTest {
    private static final long AHEAD_MILLIS = 1_000_000;

    private final ClockPairs pairs = new ClockPairs();

    @BeforeEach
    void hearPromptlyAndThenTwoSecondsLate() {
        pairs.grow(1);
        for (long sentMillis = 0; sentMillis < 20_000; sentMillis += 500) {
            pairs.add(0, 7, AHEAD_MILLIS + sentMillis, sentMillis + (sentMillis < 10_000 ? 50 : 2_000));
        }
    }

    @Test
    void aUnitWhoseReportsAreHeldUpCanStillBeCommanded() {
        long lifeMillis = pairs.applyByMillis(0, 22_000, 1_500) - AHEAD_MILLIS - 22_000;
        assertThat(lifeMillis).isBetween(1_400L, 1_450L);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 250, 500})
    void soCanOneThatReportsOftenWhileACommitIsSlow(int periodMillis) {
        for (long nowMillis = 30_000; nowMillis < 90_000; nowMillis += periodMillis) {
            pairs.add(0, 8, nowMillis - 50, nowMillis);
            long echoMillis = nowMillis - 2_800;
            if (echoMillis > 30_000) {
                assertThat(pairs.applyByMillis(0, echoMillis, 3_000) - echoMillis)
                        .isBetween(2_900L, 2_950L);
            }
        }
    }

    @Test
    void aClockThatWrapsGetsNoDeadlineThatItWouldNeverReach() {
        pairs.add(0, 7, 5, 22_000);
        assertThat(pairs.applyByMillis(0, 22_001, 1_500)).isBetween(1_495L, 1_505L);
    }

    @Test
    void aRebootForgetsEveryPair() {
        pairs.add(0, 8, 5, 22_000);
        assertThat(pairs.applyByMillis(0, 22_000, 1_500)).isEqualTo(ClockPairs.EXPIRED);
        assertThat(pairs.applyByMillis(0, 22_001, 1_500)).isBetween(1_495L, 1_505L);
    }
}
