package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.planner.model.Outlook;
import tidewell.protocol.NoticeKinds;

class RestartedTimerTest {
    @Test
    void itWatchesATargetThatItReadFromItsDisk() {
        var bench = new Bench();
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        bench.answer(0, 1, 50_000);
        bench.run(500);
        bench.restart(2);
        bench.run(2_500);

        bench.node(0).paused = bench.node(1).paused = true;
        bench.run(900);

        assertThat(bench.heard).anyMatch(notice -> notice.getSeq() == 1 && NoticeKinds.isAlarm(notice));
    }
}
