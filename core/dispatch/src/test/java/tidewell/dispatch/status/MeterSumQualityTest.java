package tidewell.dispatch.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.Bench;
import tidewell.planner.model.Figures;
import tidewell.protocol.log.Shard;

class MeterSumQualityTest {
    private final Bench bench = new Bench();

    private void show(int answering, int silent, long heldWatts) {
        var way = Figures.NONE.up();
        var maker = new Figures.Maker("acme", answering, silent, 0);
        bench.node(0).planner.figures =
                new Figures(answering + silent, answering, 0, 0, heldWatts, way, way, List.of(maker));
        bench.run(1_500);
    }

    private void assertOnEveryNode(MeterSumQuality quality) {
        assertThat(bench.nodes).extracting(node -> node.status().quality()).containsOnly(quality);
    }

    @Test
    void sumsLackPowerThroughoutASplitThoughAllThatTheyCountAnswer() {
        show(60, 0, 0);
        assertOnEveryNode(MeterSumQuality.GOOD);
        var split = Bench.POOL.toBuilder();
        for (int number = 0; number < 2; number++) {
            split.addShardsBuilder()
                    .setNumber(number)
                    .setParent(-1)
                    .setInheritedSlots(1)
                    .setStage(Shard.Stage.WAITING);
        }
        bench.nodes.forEach(node -> node.replica.define(2, split.build(), Bench.UNITS));
        bench.run(30_000);
        assertOnEveryNode(MeterSumQuality.LACKS_POWER);
    }

    @Test
    void figuresThatWereHeldUpOnTheirWayAreNotLive() {
        show(60, 0, 0);
        bench.node(2).paused = true;
        bench.run(1_500);
        bench.node(0).cutOff = true;
        bench.run(4_000);
        bench.node(2).paused = false;
        bench.run(50);

        assertThat(bench.node(2).status().quality()).isEqualTo(MeterSumQuality.SILENT);
    }

    @Test
    void thoseThatComeOverASlowLinkAre() {
        bench.delayMillis = 400;
        show(60, 0, 0);
        bench.run(3_000);
        for (int look = 0; look < 50; look++) {
            bench.run(100);
            assertOnEveryNode(MeterSumQuality.GOOD);
        }
    }

    @Test
    void soTheyDoWhileUnitsThatHaveLeftOrFallenSilentMayHoldLoad() {
        show(100, 0, 0);
        show(99, 0, 0);
        assertOnEveryNode(MeterSumQuality.LACKS_POWER);
        bench.run(14_000);
        assertOnEveryNode(MeterSumQuality.GOOD);
        show(80, 19, 5_000);
        show(80, 19, 0);
        assertOnEveryNode(MeterSumQuality.LACKS_POWER);
        bench.run(8_000);
        assertOnEveryNode(MeterSumQuality.LACKS_UNITS);
    }
}
