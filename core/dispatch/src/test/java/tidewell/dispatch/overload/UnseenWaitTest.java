package tidewell.dispatch.overload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.testkit.VirtualTime;

class UnseenWaitTest {
    @Test
    void whatIsReadJustAfterAStallCountsFromItsBeginning() {
        var time = new VirtualTime(0);
        var stalls = new StallWatch(time);
        stalls.keepWatch(time);
        time.pass(10_000);
        assertThat(stalls.unseenMillis(0)).isZero();

        time.skip(7_000);
        assertThat(stalls.unseenMillis(0)).isEqualTo(7_000);

        time.pass(1_000);
        assertThat(stalls.unseenMillis(900)).isEqualTo(7_100);
        assertThat(stalls.unseenMillis(0)).isZero();
    }
}
