package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.PoolEdits;

class PoolNamedCatalogTest {
    @Test
    void bothGroupsReplaceALeaderThatFallsSilent(@TempDir Path root) {
        var cluster = new Cluster(root, 3, 1);
        cluster.realLogs = true;
        cluster.oneDetector = true;
        cluster.insist(
                0, CatalogRequest.newBuilder().setPools(PoolEdits.newBuilder().addEdits(Edits.pool("catalog", 1000))));
        cluster.run(10_000);

        cluster.kill(0);
        cluster.run(5_000);

        assertThat(cluster.commits("catalog", 1_000)).isTrue();
        assertThat(cluster.node(1).catalog.seatStatus().orElseThrow().leader()).isIn(1, 2);
    }
}
