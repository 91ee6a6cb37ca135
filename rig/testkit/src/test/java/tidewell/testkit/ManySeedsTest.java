package tidewell.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ManySeedsTest {
    private static void failsOnEveryFifth(int seed) {
        assertThat(seed % 5).isNotZero();
    }

    @Test
    void failuresAreCountedAndTheirSeedsNamed() {
        ManySeeds.upTo(10).atMostFail(2, ManySeedsTest::failsOnEveryFifth);

        assertThatThrownBy(() -> ManySeeds.upTo(10).atMostFail(1, ManySeedsTest::failsOnEveryFifth))
                .hasMessageContainingAll("2 of 10 seeds failed", "seed 5:", "seed 10:");
    }

    @Test
    void oneFailureIsTooManyForAll() {
        ManySeeds.upTo(4).allPass(ManySeedsTest::failsOnEveryFifth);

        assertThatThrownBy(() -> ManySeeds.upTo(5).allPass(ManySeedsTest::failsOnEveryFifth))
                .hasMessageStartingWith("seed 5:");
    }

    @Test
    void aCrashIsNeverAnAllowedFailure() {
        assertThatThrownBy(() -> ManySeeds.upTo(3).atMostFail(3, _ -> {
                    throw new IllegalStateException();
                }))
                .isInstanceOf(IllegalStateException.class);
    }
}
