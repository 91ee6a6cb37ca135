package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.planner.model.Outlook;
import tidewell.protocol.log.Notice;

/** A clock may be slow by 0.2%, which is 0.6 s of a deadline of five minutes. */
class SlowClockAndLongDeadlineTest {
    private final Bench bench = new Bench(Bench.POOL.toBuilder()
            .setDeadlineMs(300_000)
            .setKeepTargetMs(600_000)
            .build());

    @Test
    void aNoticeComesSoMuchSooner() {
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Unconfirmed(0, "not known yet", true));
        bench.node(0).offer(1, 0, 0);
        bench.run(298_000);
        assertThat(bench.node(0).notices).isEmpty();
        bench.run(1_400);

        assertThat(bench.node(0).notices).extracting(Notice::getKind).contains(Notice.Kind.UNCONFIRMED);
    }
}
