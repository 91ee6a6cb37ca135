package tidewell.dispatch.links;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.Bench;
import tidewell.dispatch.TestLink;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Welcome;

class RetiredSlotsTest {
    private static final Unit FIRST = Bench.UNITS.getFirst();
    private static final Unit RETIRED =
            FIRST.toBuilder().setStanding(Unit.Standing.RETIRED).build();

    private final Bench bench = new Bench();

    /** An agent takes no slot from a Welcome of a lower version than the one that gave it its own. */
    @Test
    void aReplicaThatIsCutOffCannotTakeAUnitBackToItsFormerSlot() {
        bench.node(2).cutOff = true;
        bench.run(5_000);
        var again = FIRST.toBuilder().setSlot(2).setFormerSlot(0).build();
        List.of(0, 1)
                .forEach(node ->
                        bench.node(node).replica.define(2, Bench.POOL, List.of(RETIRED, Bench.UNITS.get(1), again)));
        bench.run(1_000);

        Welcome current = admission(1);
        Welcome behind = admission(2);

        assertThat(current.getUnits(0).getSlot()).isEqualTo(2);
        assertThat(behind.getUnits(0).getSlot()).isZero();
        assertThat(behind.getLayoutVersion()).isLessThan(current.getLayoutVersion());
    }

    /** A planner that has just started could not tell such a straggler from news. */
    @Test
    void aLoadWhoseRecordIsStoredDoesNotReachThePlanner() {
        bench.answer(0, 1, 1_000);
        bench.answer(0, 2, 1_000);
        var link = new TestLink(bench, 0, TestLink.ANY_MAKER).report(1);
        bench.nodes.forEach(node -> node.replica.define(2, Bench.POOL, List.of(RETIRED, Bench.UNITS.get(1))));
        bench.run(2_000);
        var heard = bench.node(0).planner.heard;
        heard.clear();
        var loaded = Report.newBuilder().setSetpointW(500).setHoldLeftMs(2_800);

        link.send(loaded.setEpoch(1));
        bench.run(500);
        assertThat(heard).isEmpty();

        link.send(loaded.setEpoch(2));
        bench.run(500);
        assertThat(heard).hasSize(1);
    }

    private Welcome admission(int node) {
        var link = new TestLink(bench, node, TestLink.ANY_MAKER);
        bench.node(node)
                .replica
                .hello(link, Hello.newBuilder().addUnits(FIRST.getName()).build());
        return link.sent.stream()
                .map(Downlink::getWelcome)
                .filter(welcome -> welcome.getUnitsCount() > 0)
                .findAny()
                .orElseThrow();
    }
}
