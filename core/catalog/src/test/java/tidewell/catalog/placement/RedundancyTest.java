package tidewell.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.Cluster;
import tidewell.catalog.Edits;
import tidewell.catalog.directory.Lineups;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.NodeRow.State;
import tidewell.catalog.wire.Outcome.Status;
import tidewell.protocol.Pools;
import tidewell.protocol.saved.SavedFleet;

/** A pool has three replicas or more, or one on each node of a smaller cluster. */
@Tag("slow")
class RedundancyTest {
    @TempDir
    Path root;

    @Test
    void poolsAndShardsGrowWithTheCluster() {
        var cluster = withPool(1);
        cluster.insist(0, Edits.shards("p0", 2));

        for (int node = 1; node <= 3; node++) {
            cluster.start(node);
            cluster.insist(0, Edits.add(node));
            cluster.run(120_000);

            assertThat(cluster.directory().poolRows()).hasSize(3);
            assertReplicas(cluster, Math.min(3, node + 1));
        }
    }

    @Test
    void aNewPoolOnTwoNodesHasTwo() {
        assertReplicas(withPool(2), 2);
    }

    @Test
    void fewerAreRefused() {
        assertThat(withPool(4).ask(0, Edits.replicas("p0", 2)).getProblem())
                .contains("pool p0 needs at least 3 replicas on 4 nodes");
    }

    @Test
    void aRemovalLowersTheNumberAndCallingItOffRaisesIt() {
        var cluster = withPool(3);
        cluster.crash(2);
        assertThat(cluster.ask(0, Edits.state(2, State.DRAINING)).getStatus()).isEqualTo(Status.INVALID);

        var removal = cluster.insist(0, Edits.state(2, State.LEAVING));
        assertThat(removal.getChangesList()).contains("change p0: replicas 3 -> 2");
        assertThat(removal.getWarningsList()).singleElement().asString().contains("will stop whenever");
        cluster.insist(0, Edits.state(2, State.ACTIVE));
        assertThat(cluster.pool("p0").getWantedReplicas()).isEqualTo(3);

        cluster.insist(0, Edits.state(2, State.LEAVING));
        cluster.await(() -> cluster.directory().node(2).isEmpty(), 120_000);
        assertReplicas(cluster, 2);
        assertThat(cluster.commits("p0", 10_000)).isTrue();
        assertThat(cluster.history.breaches).isEmpty();
    }

    @Test
    void butNotOneThatAPersonHasRaised() {
        var cluster = withPool(4);
        cluster.insist(0, Edits.replicas("p0", 4));

        assertThat(cluster.ask(0, Edits.state(3, State.LEAVING)).getProblem()).contains("has 4 replicas");
    }

    @Test
    void aRestoredPoolGetsThemToo() {
        var cluster = new Cluster(root, 3, 1);
        var fleet = SavedFleet.newBuilder();
        fleet.addPoolsBuilder().setSettings(Pools.defaults("p0", 1_000)).setReplicas(1);

        assertThat(cluster.insist(0, CatalogRequest.newBuilder().setRestore(fleet))
                        .getProblem())
                .isEmpty();

        assertReplicas(cluster, 3);
    }

    private Cluster withPool(int nodes) {
        var cluster = new Cluster(root, nodes, 1);
        cluster.realLogs = true;
        cluster.insist(0, Edits.pools(1000));
        assertThat(cluster.commits("p0", 10_000)).isTrue();
        return cluster;
    }

    private static void assertReplicas(Cluster cluster, int count) {
        assertThat(cluster.directory().poolRows())
                .isNotEmpty()
                .allSatisfy(group -> assertThat(Lineups.of(group).voters()).hasSize(count));
    }
}
