package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.ZeroCopyParser;
import tidewell.dispatch.overload.TickLength;
import tidewell.dispatch.wire.PeerMessage;
import tidewell.planner.model.Outlook;
import tidewell.protocol.Layout;
import tidewell.protocol.LongDeadline;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/** Each tick sends one summary to each peer, so those count the ticks. */
class TicksFollowTheWorkTest {
    private Bench bench = new Bench();

    private void crowd() {
        List<Layout.Holder> holders = IntStream.range(0, 3)
                .mapToObj(node -> new Layout.Holder(node, "host" + node + ":1883"))
                .toList();
        for (Bench.Node node : bench.nodes) {
            node.replica.layout(Layout.ofOneBucket(2, holders));
            node.replica.tickBy(new TickLength(1));
        }
    }

    /** Gives the ticks of nodes 0 and 1 together. */
    private long ticksWithin(int millis, Runnable eachTenth) {
        bench.node(2).received.clear();
        for (int passed = 0; passed < millis; passed += 100) {
            eachTenth.run();
            bench.run(100);
        }
        return bench.node(2).received.stream()
                .filter(bytes -> ZeroCopyParser.parse(PeerMessage.parser(), bytes)
                        .orElseThrow()
                        .hasSummary())
                .count();
    }

    @Test
    void anIdlePoolOnACrowdedNodeTicksOnceASecondThoughItsUnitsReport() {
        crowd();
        var link = new TestLink(bench, 0, TestLink.ANY_MAKER);
        ticksWithin(20_000, () -> link.send(Report.newBuilder()));
        bench.node(0).planner.heard.clear();

        assertThat(ticksWithin(10_000, () -> link.send(Report.newBuilder()))).isEqualTo(2 * 10);
        assertThat(bench.node(0).planner.heard).hasSizeGreaterThanOrEqualTo(100);
        assertThat(bench.nodes).allMatch(node -> node.status().ready());
        assertThat(bench.heard).isEmpty();
    }

    @Test
    void aTargetEndsThatAtOnceAndIsJudgedInFull() {
        crowd();
        bench.answer(0, 1, 10_000);
        bench.run(70_500);
        bench.heard.clear();
        bench.node(0).planner.outlook = new Outlook.Shortfall(5_000, "the units are empty");

        assertThat(bench.answer(0, 2, 10_000)).isInstanceOf(Answer.Accepted.class);
        bench.run(100);

        assertThat(ticksWithin(4_000, () -> {})).isBetween(2 * 10L, 2 * 11L);
        assertThat(bench.heard).first().extracting(Notice::getKind).isEqualTo(Notice.Kind.SHORT);
    }

    @Test
    void aPoolWithALongDeadlineTicksOnceASecondWithATargetTooAndIsJudgedInFull() {
        bench = new Bench(Bench.POOL.toBuilder()
                .setDeadlineMs(LongDeadline.LEAST_MILLIS)
                .setKeepTargetMs(120_000)
                .build());
        crowd();
        bench.answer(0, 1, 10_000);
        bench.run(20_000);

        assertThat(ticksWithin(10_000, () -> {})).isEqualTo(2 * 10);

        bench.heard.clear();
        bench.node(0).planner.outlook = new Outlook.Shortfall(5_000, "the units are empty");
        assertThat(bench.answer(0, 2, 10_000)).isInstanceOf(Answer.Accepted.class);
        bench.run(2_000);
        assertThat(bench.heard).first().extracting(Notice::getKind).isEqualTo(Notice.Kind.SHORT);
    }

    @Test
    void aLargeLogTicksTwiceAsOftenWhileItFailsOver() {
        List<Unit> units = IntStream.range(0, 2_000)
                .mapToObj(slot -> Bench.UNITS.get(slot % 2).toBuilder()
                        .setSlot(slot)
                        .setName("u" + slot)
                        .build())
                .toList();
        bench.nodes.forEach(node -> node.replica.define(2, Bench.POOL, units));
        bench.answer(0, 1, 10_000);
        bench.run(5_000);
        assertThat(ticksWithin(1_000, () -> {})).isEqualTo(2 * 5);

        bench.node(0).paused = true;
        bench.run(600);
        assertThat(ticksWithin(1_000, () -> {})).isEqualTo(10);

        bench.elect(1);
        bench.run(4_000);
        assertThat(ticksWithin(1_000, () -> {})).isEqualTo(5);
    }
}
