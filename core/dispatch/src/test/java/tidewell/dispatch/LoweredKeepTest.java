package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.NoticeKinds;

/** A target has stood for a minute, and its keep is lowered to 10 s. By its age alone the pool would long be at rest. */
class LoweredKeepTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300, 400})
    void powerIsAnAlarmOnlyOnceItHasHadADeadlineToFall(int phaseMillis) {
        var bench = new Bench(Bench.POOL.toBuilder().setKeepTargetMs(300_000).build());
        bench.answer(0, 1, 50_000);
        bench.run(60_000 + phaseMillis);
        bench.nodes.forEach(node -> node.planner.goesOn = true);

        bench.nodes.forEach(node -> node.replica.define(2, Bench.POOL, Bench.UNITS));
        bench.run(3_900);
        assertThat(bench.heard).noneMatch(NoticeKinds::isAlarm);

        bench.run(1_000);
        assertThat(bench.heard).anyMatch(NoticeKinds::isAlarm);
    }
}
