package tidewell.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.Placement;
import tidewell.dispatch.Answer;
import tidewell.dispatch.Offer;
import tidewell.dispatch.StallWatch;
import tidewell.node.api.Targets;
import tidewell.node.pool.HostedPools;
import tidewell.node.pool.NoticeBoard;
import tidewell.node.pool.Premises;
import tidewell.node.runtime.Sockets;
import tidewell.node.runtime.Tally;
import tidewell.protocol.Layout;
import tidewell.protocol.Pools;
import tidewell.settlement.Archive;
import tidewell.testkit.ExpectedToFail;
import tidewell.testkit.VirtualTime;

/** Node 1 has no address for any peer, so all that it sends is lost. */
@Timeout(90)
class CutOffWithoutAReplicaTest {
    private static final List<Integer> REPLICAS = List.of(3, 0, 2);

    private final VirtualTime time = new VirtualTime(0);
    private final Tally tally = new Tally();

    @Test
    @ExpectedToFail("N19b")
    void aNodeThatKnowsThatItReachesNoReplicaRefuses(@TempDir Path folder) throws Exception {
        try (var sockets = new Sockets("test", 1, null);
                var archive = new Archive(folder.resolve("archive"), 1, Duration.ZERO)) {
            var peers = new Peers("c", 1, sockets, time, tally);
            var notices = new NoticeBoard(time, (_, _) -> {});
            var premises = new Premises(1, folder.resolve("pools"), time, peers, archive, notices, tally);
            try (var pools = new HostedPools(premises, _ -> {})) {
                REPLICAS.forEach(node -> peers.lost(node, "it gives no sign of life"));
                time.pass(3_000);
                var targets = new Targets(pools, new Calls(peers), time, new StallWatch(time), _ -> {});
                var layout = new Layout(1, List.of(new Layout.Holder(3, "127.0.0.1:1")));
                var placement = new Placement(Pools.defaults("a", 100_000), layout, REPLICAS, REPLICAS, List.of());

                Answer answer = targets.offer(placement, new Offer(1, 50_000, 0), 0);

                assertThat(answer).isInstanceOf(Answer.Refused.class);
            }
        }
    }
}
