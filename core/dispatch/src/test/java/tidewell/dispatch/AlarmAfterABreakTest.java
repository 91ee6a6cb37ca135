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

    /** This one has missed no report, and only another node's timer has raised the alarm. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norDoesOneTakeBackTheAlarmOfAnotherNode(boolean astray) {
        bench.run(16_000);
        bench.answer(0, 1, 50_000);
        bench.run(20_000);
        bench.node(0).planner.proofAgeMillis = 60_000;
        bench.node(0).planner.astray = astray;
        bench.run(5_000);
        assertThat(bench.node(0).notices.getLast().getAwaitingMeters()).isTrue();
        bench.node(2).paused = true;
        for (int millis = 0;
                millis < 8_000 && !NoticeKinds.isAlarm(bench.node(0).notices.getLast());
                millis += 50) {
            bench.node(2).replica.watchdog().tickBeside(0);
            bench.node(2).paused = bench.node(2).notices.stream().noneMatch(NoticeKinds::isAlarm);
            bench.run(50);
        }
        assertThat(bench.node(0).notices.getLast())
                .matches(NoticeKinds::isAlarm)
                .returns(2, Notice::getNode);
        bench.node(0).notices.clear();

        bench.run(4_000);

        assertThat(bench.node(0).notices).isNotEmpty();
        assertThat(bench.node(0).notices.stream().anyMatch(Notice::getAwaitingMeters))
                .isEqualTo(!astray);
    }
}
