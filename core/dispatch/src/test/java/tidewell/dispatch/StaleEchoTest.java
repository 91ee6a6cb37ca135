package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Notice;

/** The only clock that outlives a restart may be that of a node which was cut off long before the target came. */
class StaleEchoTest {
    @Test
    void theTargetIsStillKeptForItsWholeTime() {
        var bench = new Bench(Bench.POOL.toBuilder().setKeepTargetMs(30_000).build());
        bench.node(2).cutOff = true;
        bench.run(25_000);
        bench.answer(0, 1, 50_000);
        bench.run(1_500);

        bench.restart(0);
        bench.restart(1);
        bench.node(2).cutOff = false;
        bench.elect(1);
        bench.run(28_000);

        assertThat(bench.heard).extracting(Notice::getKind).doesNotContain(Notice.Kind.OPERATOR_SILENT);
        assertThat(bench.allocations().getLast())
                .matches(revision -> revision.getNode() == 1 && revision.getAllocatedW() == 50_000);
        bench.run(1_000);
        assertThat(bench.heard).extracting(Notice::getKind).contains(Notice.Kind.OPERATOR_SILENT);
    }
}
