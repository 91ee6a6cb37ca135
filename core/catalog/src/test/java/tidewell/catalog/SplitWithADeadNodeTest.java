package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.NodeRow;

/** One node of three has just died for good. */
class SplitWithADeadNodeTest {
    private Cluster cluster;

    @BeforeEach
    void kill(@TempDir Path root) {
        cluster = new Cluster(root, 3, 1);
        cluster.realLogs = true;
        cluster.insist(0, Edits.pools(1000));
        cluster.insist(0, Edits.fleet(4, 1));
        cluster.run(5_000);
        cluster.crash(2);
    }

    @Test
    void itsRemovalFoundsTheShardsThatWerePlacedOnIt() {
        cluster.insist(0, Edits.shards("p0", 2));
        cluster.run(20_000);
        assertThat(cluster.pool("p0~0").getFoundersList()).contains(2);

        remove();

        assertThat(cluster.commits("p0~0", 10_000)).isTrue();
    }

    @Test
    void itsRemovalFoundsANewPool() {
        cluster.insist(0, Edits.pools(1000, 1000));
        cluster.run(20_000);
        assertThat(cluster.directory().isYetToServe("p1")).isTrue();
        assertThat(cluster.directory().isYetToServe("p0")).isFalse();

        remove();

        assertThat(cluster.commits("p1", 10_000)).isTrue();
    }

    @Test
    void onceItCountsAsDeadASplitWaitsForItsRemoval() {
        cluster.run(NodeCensus.DEAD_MILLIS + 5_000);
        assertThat(cluster.insist(0, Edits.shards("p0", 2)).getWarningsList()).isNotEmpty();
        cluster.run(5_000);
        assertThat(cluster.directory().shardsOf("p0")).isEmpty();

        remove();

        assertThat(cluster.commits("p0~0", 10_000)).isTrue();
    }

    private void remove() {
        cluster.insist(0, Edits.state(2, NodeRow.State.LEAVING));
        cluster.await(() -> cluster.directory().node(2).isEmpty(), 60_000);
    }
}
