package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.wire.NodeRow.State;
import tidewell.testkit.ExpectedToFail;

/** The home of a pool's only replica starts, and hears neither of the two other nodes. It has the same disk in both cases. */
class OnlyReplicaAloneTest {
    private Cluster cluster;
    private int home;

    @BeforeEach
    void found(@TempDir Path root) {
        cluster = new Cluster(root, 3, 1);
        cluster.realLogs = true;
        cluster.insist(0, Edits.pools(1000));
        cluster.insist(0, Edits.replicas("p0", 1));
        cluster.await(() -> hosts().size() == 1, 120_000);
        cluster.run(3_000);
        assertThat(cluster.commits("p0", 10_000)).isTrue();
        home = hosts().getFirst();
    }

    @Test
    void itGoesOnWhileTheOthersAreDead() {
        List.of(0, 1, 2).forEach(cluster::kill);
        cluster.start(home);

        assertThat(cluster.commits("p0", 30_000)).isTrue();
    }

    @Test
    @ExpectedToFail("L2d")
    void itTakesNoEntryIfTheReplicaHasLeftSinceThatDisk() {
        Runnable oldDisk = cluster.copyDisk(home);
        cluster.insist(0, Edits.state(home, State.DRAINING));
        cluster.await(() -> !hosts().contains(home), 120_000);
        assertThat(cluster.commits("p0", 10_000)).isTrue();

        cluster.cutOff = Set.of(home);
        cluster.crash(home);
        oldDisk.run();
        cluster.start(home);
        for (int step = 0; step < 20; step++) {
            cluster.node(home).logs.values().forEach(PoolLog::propose);
            cluster.run(500);
        }

        assertThat(cluster.history.breaches).isEmpty();
    }

    private List<Integer> hosts() {
        return List.copyOf(Directory.hosts(cluster.directory().poolRow("p0").orElseThrow()));
    }
}
