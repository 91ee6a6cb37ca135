package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.NoticeKinds;
import tidewell.protocol.log.Notice;

/** A pool has had no coordinator for long enough to raise its alarm, and the one that then comes has no readings yet. */
class AlarmAfterABreakTest {
    private final Bench bench =
            new Bench(Bench.POOL.toBuilder().setKeepTargetMs(120_000).build());

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itSaysThatItAwaitsMetersOnlyIfItsEstimateIsOnTheTarget(boolean astray) {
        bench.answer(0, 1, 50_000);
        bench.run(10_000);
        bench.node(0).paused = true;
        bench.node(1).planner.proofAgeMillis = 60_000;
        bench.node(1).planner.astray = astray;
        bench.node(2).mute = true;
        bench.run(6_000);
        assertThat(bench.node(1).notices).anyMatch(NoticeKinds::isAlarm);
        bench.node(1).notices.clear();

        bench.node(2).mute = false;
        bench.elect(1);
        bench.run(8_000);

        assertThat(bench.node(1).notices).isNotEmpty();
        assertThat(bench.node(1).notices.stream().anyMatch(Notice::getAwaitingMeters))
                .isEqualTo(!astray);
    }
}
