package tidewell.dispatch.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tidewell.testkit.VirtualTime;

class StallWatchTest {
    @Test
    void onlyALongGapCastsDoubtAndOnlyBriefly() {
        var time = new VirtualTime(0);
        var watch = new StallWatch(time);
        var doubts = LongStream.of(50, 400, 10_000, 100, 100, 100).mapToObj(gapMillis -> {
            time.skip(gapMillis);
            return watch.justWoke();
        });
        assertThat(doubts).containsExactly(false, false, true, true, true, false);
    }
}
