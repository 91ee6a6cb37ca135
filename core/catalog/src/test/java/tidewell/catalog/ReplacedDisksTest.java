package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.wire.CatalogRequest;

/** Node 3 is no member of the catalog. */
class ReplacedDisksTest {
    private Cluster cluster;

    @BeforeEach
    void enrol(@TempDir Path root) {
        cluster = new Cluster(root, 4, 1);
        cluster.insist(0, Edits.pools(1000, 1000));
        cluster.insist(0, Edits.fleet(40, 2));
        cluster.run(3_000);
    }

    @Test
    void nothingIsLostIfEachIsReplacedOnceTheLastHasCaughtUp() {
        for (int node : List.of(3, 2, 1, 0)) {
            cluster.kill(node);
            cluster.wipe(node);
            cluster.start(node);
            cluster.await(() -> !cluster.node(node).catalog.isCatchingUp(), 20_000);
            assertThat(cluster.node(node).units)
                    .isNotEmpty()
                    .containsOnlyKeys(cluster.node(node).hosted.keySet());
        }

        assertThat(cluster.ask(0, CatalogRequest.newBuilder().setFindUnit("u39"))
                        .getUnitsCount())
                .isOne();
    }

    @Test
    void neitherARunningNodeNorARestartedOneWaitsForACatalogThatIsDown() {
        List.of(0, 1).forEach(cluster::kill);
        cluster.run(5_000);
        for (int node : List.of(2, 3)) {
            assertThat(cluster.node(node).catalog.isCatchingUp()).isFalse();
            cluster.kill(node);
            cluster.start(node);
            cluster.run(3_000);
            assertThat(cluster.node(node).catalog.isCatchingUp()).isFalse();
        }
    }
}
