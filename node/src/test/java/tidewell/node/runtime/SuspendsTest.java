package tidewell.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The fence needs a node's clock to run while the node does not. */
class SuspendsTest {
    private long monotonicMillis = 500;
    private long wallMillis = 1_800_000_000_000L;
    private long uptimeMillis = 70_000;
    private final Suspends suspends = new Suspends(() -> monotonicMillis, () -> wallMillis, () -> uptimeMillis);

    @Test
    void theFirstReadingAfterASuspendCountsIt() {
        wallMillis += 10_000;
        uptimeMillis += 10_000;

        assertThat(suspends.clockMillis()).isBetween(10_490L, 10_500L);
    }

    @Test
    void settingTheWallClockMovesNothing() {
        wallMillis += 10_000;
        assertThat(suspends.clockMillis()).isEqualTo(500);

        wallMillis -= 3_600_000;
        monotonicMillis += 40;
        uptimeMillis += 40;
        assertThat(suspends.clockMillis()).isEqualTo(540);
    }
}
