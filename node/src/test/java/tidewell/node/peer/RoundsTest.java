package tidewell.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.testkit.VirtualTime;

class RoundsTest {
    private static final long NANOS_PER_MILLI = 1_000_000;

    private final VirtualTime time = new VirtualTime(0);
    private final List<Long> waits = new ArrayList<>();
    private int wakeUps;
    private int lingerMillis;
    private final Rounds rounds = new Rounds(Lane.URGENT, () -> time.nowMillis() * NANOS_PER_MILLI, (round, nanos) -> {
        wakeUps++;
        time.schedule(round, nanos / NANOS_PER_MILLI);
    });

    private void writeToFiveNodesEvery(int gapMillis) {
        for (int millis = 0; millis < 4_000; millis += gapMillis) {
            long askedMillis = time.nowMillis();
            for (int node = 0; node < 5; node++) {
                rounds.join(() -> waits.add(time.nowMillis() - askedMillis), lingerMillis);
            }
            time.pass(gapMillis);
        }
        time.pass(10);
    }

    @Test
    void aQuietLaneIsWrittenAtOnce() {
        writeToFiveNodesEvery(10);
        assertThat(waits).hasSize(2_000).containsOnly(0L);
    }

    @Test
    void writesThatMayLingerShareARound() {
        lingerMillis = 8;
        writeToFiveNodesEvery(5);
        assertThat(wakeUps).isEqualTo(400);
        assertThat(waits).hasSize(4_000).containsOnly(8L, 3L);
    }

    @Test
    void aBusyLaneWakesItsThreadOnceInFourMillisecondsForAllNodes() {
        writeToFiveNodesEvery(1);
        assertThat(wakeUps).isBetween(1_000, 1_110);
        assertThat(waits).hasSize(20_000).allMatch(millis -> millis <= 4);
    }
}
