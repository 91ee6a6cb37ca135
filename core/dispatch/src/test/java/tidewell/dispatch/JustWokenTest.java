package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.status.MeterSumQuality;
import tidewell.planner.model.Figures;
import tidewell.planner.model.Outlook;
import tidewell.protocol.log.Notice;

/** For 3.5 s a node that has started or woken has too few readings of its own to know its pool's power. */
class JustWokenTest {
    private final Bench bench =
            new Bench(Bench.POOL.toBuilder().setKeepTargetMs(120_000).build());

    @BeforeEach
    void followATarget() {
        var way = Figures.NONE.up();
        bench.node(0).planner.figures =
                new Figures(60, 60, 0, 0, 0, way, way, List.of(new Figures.Maker("acme", 60, 0, 0)));
        bench.answer(0, 1, 50_000);
        bench.run(10_000);
    }

    private void pauseAll() {
        bench.nodes.forEach(node -> node.paused = true);
        bench.run(15_000);
        bench.nodes.forEach(node -> node.notices.clear());
        bench.nodes.forEach(node -> node.paused = false);
    }

    @Test
    void itsFiguresAreUnknown() {
        pauseAll();

        bench.run(3_000);
        assertThat(bench.nodes).extracting(node -> node.status().quality()).containsOnly(MeterSumQuality.UNKNOWN);
        bench.run(2_000);
        assertThat(bench.nodes).extracting(node -> node.status().quality()).containsOnly(MeterSumQuality.GOOD);
    }

    @Test
    void itsWarningsHaveNoSize() {
        pauseAll();
        bench.node(0).planner.lapse = new Outlook.Shortfall(9_000, "by old readings");

        bench.run(3_300);
        assertThat(bench.node(0).notices)
                .isNotEmpty()
                .allMatch(notice -> notice.getKind() == Notice.Kind.UNCONFIRMED && notice.getWatts() == 0);
        bench.run(5_000);
        assertThat(bench.node(0).notices.getLast().getWatts()).isEqualTo(9_000);
    }

    @Test
    void norHaveThoseOfATimerThatHasHeardNoCoordinatorYet() {
        bench.node(0).paused = bench.node(1).paused = true;
        Bench.Node started = bench.restart(2);
        started.caughtUp = false;

        bench.run(3_300);

        assertThat(started.notices)
                .filteredOn(notice -> !notice.getReplayed())
                .isNotEmpty()
                .allMatch(notice -> notice.getWatts() == 0);
    }
}
