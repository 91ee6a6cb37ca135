package tidewell.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tidewell.node.ManualClock;

class StallWatchTest {
    @Test
    void onlyALongGapCastsDoubtAndOnlyBriefly() {
        var clock = new ManualClock();
        var watch = new StallWatch(clock);
        var doubts = LongStream.of(50, 400, 10_000, 100, 100, 100).mapToObj(gapMillis -> {
            clock.advance(gapMillis);
            return watch.justWoke();
        });
        assertThat(doubts).containsExactly(false, false, true, true, true, false);
    }
}
