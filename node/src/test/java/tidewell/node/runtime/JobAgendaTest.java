package tidewell.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobAgendaTest {
    private static final long MILLI = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long RUN_NANOS = 10_000 * MILLI;

    private final JobAgenda agenda = new JobAgenda();
    private long nowNanos;
    private boolean largeWaits;
    private long largeRanNanos;
    private long longestSmallWaitNanos;

    /** One thread, small loops that never run out of turns of 1 ms, and a large one that asks for one at this pace. */
    private void run(int smallLoops, long everyNanos) {
        for (int loop = 0; loop < smallLoops; loop++) {
            addSmall();
        }
        for (; nowNanos < RUN_NANOS; nowNanos += MILLI) {
            if (!largeWaits && nowNanos % everyNanos == 0) {
                largeWaits = true;
                agenda.addAhead(this::takeLargeTurn, nowNanos);
            }
            agenda.remove().work().run();
        }
    }

    private void addSmall() {
        long dueNanos = nowNanos;
        Runnable turn = () -> {
            longestSmallWaitNanos = Math.max(longestSmallWaitNanos, nowNanos - dueNanos);
            addSmall();
        };
        agenda.add(turn, nowNanos, 0);
    }

    private void takeLargeTurn() {
        largeRanNanos += MILLI;
        largeWaits = false;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100, 345})
    void aLargeLogGetsTheFifthThatItNeedsAmongAllOfANodesSmallOnes(int smallLoops) {
        run(smallLoops, 5 * MILLI);
        assertThat(largeRanNanos).isEqualTo(RUN_NANOS / 5);
    }

    @Test
    void endlessWorkHoldsOthersUpOnlyByItsHeadStart() {
        run(100, MILLI);
        assertThat(longestSmallWaitNanos)
                .isBetween(JobAgenda.HEAD_START_NANOS, JobAgenda.HEAD_START_NANOS + 102 * MILLI);
    }
}
