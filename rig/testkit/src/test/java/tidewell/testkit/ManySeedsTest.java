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
    void aFigureMayPassNeitherOfItsCeilings() {
        ManySeeds.upTo(5).staysUnder("seed", 3, 5, seed -> seed);

        assertThatThrownBy(() -> ManySeeds.upTo(5).staysUnder("seed", 2.9, 5, seed -> seed))
                .hasMessageContaining("mean 3.00 (ceiling 2.9)");
        assertThatThrownBy(() -> ManySeeds.upTo(5).staysUnder("seed", 3, 4.9, seed -> seed))
                .hasMessageContaining("worst 5.00 (ceiling 4.9)");
    }

    @Test
    void aCrashIsNeverAnAllowedFailure() {
        assertThatThrownBy(() -> ManySeeds.upTo(3).atMostFail(3, _ -> {
                    throw new IllegalStateException();
                }))
                .isInstanceOf(IllegalStateException.class);
    }
}
