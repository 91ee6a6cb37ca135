package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Allocation;

/** A pool that has no unit to give its target has no revisions that its live figures could ride on. */
class LiveFiguresReachTheLogTest {
    private final Bench bench =
            new Bench(Bench.POOL.toBuilder().setKeepTargetMs(300_000).build());

    LiveFiguresReachTheLogTest() {
        bench.run(16_000);
        bench.node(0).planner.shortWatts = 20_000;
        bench.answer(0, 1, 20_000);
    }

    @Test
    void withinSecondsOfATarget() {
        bench.run(9_000);

        assertThat(loggedSeconds()).isGreaterThanOrEqualTo(5);
    }

    @Test
    void andByFewRevisionsWhileItStands() {
        bench.run(200_000);

        assertThat(loggedSeconds()).isGreaterThanOrEqualTo(169);
        assertThat(bench.allocations()).hasSizeLessThan(20);
    }

    private int loggedSeconds() {
        return bench.allocations().stream()
                .mapToInt(Allocation::getSecondsCount)
                .sum();
    }
}
