package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.wire.NodeRow.State;
import tidewell.catalog.wire.PoolRow;

/** A pool whose replicas have moved, and have then all lost their disks, is founded again, so that it can be restored. */
@Tag("slow")
class LostAfterAMoveTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"3, 1", "3, 3", "4, 1"})
    void itsLogIsFoundedAgainOnceNoNodeMayHaveIt(int replicas, int moved) {
        var cluster = new Cluster(root, 9, 1);
        cluster.realLogs = true;
        cluster.run(3_000);
        var pool = Edits.pools(1_000);
        pool.getPoolsBuilder().getEditsBuilder(0).setReplicas(replicas);
        cluster.insist(0, pool);
        assertThat(cluster.commits("p0", 20_000)).isTrue();
        List<Integer> leavers = row(cluster).getReplicasList().subList(0, moved);
        leavers.forEach(node -> cluster.insist(0, Edits.state(node, State.DRAINING)));
        cluster.await(() -> Directory.hosts(row(cluster)).stream().noneMatch(leavers::contains), 300_000);
        cluster.run(30_000);

        int former = leavers.getFirst();
        cluster.kill(former);
        List<Integer> hosts = Directory.hosts(row(cluster));
        hosts.forEach(cluster::kill);
        hosts.forEach(cluster::wipe);
        hosts.forEach(cluster::start);
        assertThat(cluster.commits("p0", 40_000))
                .as("while a former replica is away")
                .isFalse();

        cluster.start(former);
        assertThat(cluster.commits("p0", 60_000)).isTrue();
    }

    private static PoolRow row(Cluster cluster) {
        return cluster.directory().poolRow("p0").orElseThrow();
    }
}
