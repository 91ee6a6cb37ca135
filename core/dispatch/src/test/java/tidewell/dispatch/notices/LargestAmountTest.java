package tidewell.dispatch.notices;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.dispatch.wire.Alarm;
import tidewell.testkit.VirtualTime;

class LargestAmountTest {
    @Test
    void anEpisodeKeepsItsLargestAmountWithItsWordsThoughAMilderCauseGaveIt() {
        var episode = new AlarmEpisode(new VirtualTime(0));
        episode.raise(reason(Alarm.Cause.SHORT, 10, "first"));
        episode.raise(reason(Alarm.Cause.AT_RISK, -50, "largest"));
        episode.raise(reason(Alarm.Cause.SHORT, 20, "last"));

        long id = episode.open().orElseThrow().getId();
        assertThat(episode.largest(id).orElseThrow())
                .extracting(Alarm::getWatts, Alarm::getDetail)
                .containsExactly(-50L, "largest");
        assertThat(episode.largest(id + 1)).isEmpty();
    }

    private static Alarm.Builder reason(Alarm.Cause cause, long watts, String detail) {
        return Alarm.newBuilder().setId(7).setCause(cause).setWatts(watts).setDetail(detail);
    }
}
