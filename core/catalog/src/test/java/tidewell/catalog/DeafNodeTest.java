package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.wire.NodeRow;

/** Nothing has reached node 2 for 40 s, though all that it sends arrives. */
@Tag("slow")
class DeafNodeTest {
    private Cluster cluster;

    @BeforeEach
    void deafen(@TempDir Path root) {
        cluster = new Cluster(root, 4, 1);
        cluster.realLogs = true;
        cluster.insist(0, Edits.pools(1000));
        cluster.run(5_000);
        assertThat(cluster.pool("p0").getReplicasList()).containsExactly(0, 1, 2);
        cluster.deaf = Set.of(2);
        cluster.run(40_000);
    }

    @Test
    void noRestartWaitsForIt() {
        cluster.kill(1);
        cluster.start(1);

        assertThat(cluster.commits("p0", 10_000)).isTrue();
    }

    @Test
    void itGetsNoNewPoolAndCanBeRemoved() {
        cluster.insist(0, Edits.pools(1000, 1000, 1000));
        assertThat(cluster.commits("p1", 5_000) && cluster.commits("p2", 5_000)).isTrue();

        cluster.insist(0, Edits.state(2, NodeRow.State.LEAVING));
        cluster.await(() -> cluster.directory().node(2).isEmpty(), 60_000);
    }

    @Test
    void itVotesAgainOnceItHears() {
        cluster.deaf = Set.of();
        cluster.run(5_000);

        assertThat(cluster.node(0).log("p0").orElseThrow().voters()).contains(2);
        assertThat(cluster.directory().nodeRow(2).orElseThrow().getSilentMs()).isZero();
    }
}
