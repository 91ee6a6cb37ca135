package tidewell.dispatch.planning;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.protocol.Loop;
import tidewell.testkit.VirtualTime;

class ReplayTurnsTest {
    private static final int TICKS_WAIT_MILLIS = 500;

    @ParameterizedTest
    @CsvSource({"40000, 0, 0, 10", "40000, 60, 60, 60", "40000, 300, 300, 100", "200, 60, 500, 10"})
    void onlyALargeLogGoesBeforeTicksAndMakesUpForItsWait(int units, int queueMillis, long atMillis, long millis) {
        var time = new VirtualTime(0);
        long startMillis = time.nowMillis();
        var loop = new Loop() {
            @Override
            public void execute(Runnable task) {
                schedule(task, queueMillis);
            }

            @Override
            public void schedule(Runnable task, long delayMillis) {
                time.schedule(task, delayMillis);
            }

            @Override
            public void executeRoutine(Runnable task) {
                schedule(task, TICKS_WAIT_MILLIS);
            }
        };
        var seen = new ArrayList<Long>();

        new ReplayTurns(loop, time).await(units, turnMillis -> {
            seen.add(time.nowMillis() - startMillis);
            seen.add((long) turnMillis);
        });
        time.pass(1_000);

        assertThat(seen).containsExactly(atMillis, millis);
    }
}
