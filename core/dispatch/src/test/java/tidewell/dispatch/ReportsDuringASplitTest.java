package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Shard;
import tidewell.protocol.unit.Report;

class ReportsDuringASplitTest {
    /** Another of the pool's logs has enrolled the unit, and has answered the maker's Hello. */
    @Test
    void aSlotThatThisLogDoesNotKnowYetCostsAMakerOnlyThatReport() {
        var shard = Shard.newBuilder().setModulus(2).setParent(Shards.NONE).setStage(Shard.Stage.WAITING);
        var bench = new Bench(Bench.POOL.toBuilder().addShards(shard).build());

        TestLink link = new TestLink(bench, 0, TestLink.ANY_MAKER)
                .send(Report.newBuilder().setSlot(2));

        assertThat(link.rejections).isEmpty();
        assertThat(bench.node(0).planner.heard).isEmpty();
    }
}
