package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.wire.Outcome;

/** The most nodes that a cluster may have, in virtual time. */
@Tag("slow")
class ThousandNodesTest {
    private static final int NODES = 1_000;

    @Test
    void allLearnTheFleetThroughALostLeaderAndNoMoreAreTaken(@TempDir Path root) {
        var cluster = new Cluster(root, NODES, 1);
        cluster.insist(
                0, Edits.pools(LongStream.generate(() -> 100).limit(NODES).toArray()));
        int leader = cluster.leader();
        cluster.kill(leader);
        cluster.wipe(leader);

        cluster.insist(NODES - 1, Edits.fleet(10 * NODES, NODES));
        cluster.start(leader);
        cluster.run(10_000);

        assertThat(cluster.nodes()).allSatisfy(node -> {
            assertThat(node.hosted).isNotEmpty();
            assertThat(node.units).containsOnlyKeys(node.hosted.keySet());
            assertThat(node.units.values()).allMatch(units -> units.size() == 10);
        });
        Outcome refused = cluster.insist(leader, Edits.add(NODES));
        assertThat(refused.getStatus()).isNotEqualTo(Outcome.Status.DONE);
        assertThat(cluster.directory().nodes()).hasSize(NODES);
    }
}
