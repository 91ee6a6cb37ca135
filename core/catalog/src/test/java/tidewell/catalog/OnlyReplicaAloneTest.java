package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.Lineups;
import tidewell.catalog.hosting.WaitForPerson;
import tidewell.catalog.wire.NodeRow.State;

/** Node 0 of three has a pool's only replica, as 0.5.0 allowed. All three have stopped. */
@Tag("slow")
class OnlyReplicaAloneTest {
    private static final List<Integer> ALL = List.of(0, 1, 2);

    private Cluster cluster;

    @BeforeEach
    void stopAll(@TempDir Path root) {
        cluster = Cluster.withOnlyReplica(root, 3);
    }

    @Test
    void itGoesOnOnceTheOthersAreBackAndGetsThreeReplicas() {
        ALL.forEach(cluster::start);

        assertThat(cluster.commits("p0", 10_000)).isTrue();
        cluster.await(() -> Lineups.of(cluster.pool("p0")).voters().size() == 3, 60_000);
        cluster.run(5_000);
        cluster.crash(0);
        assertThat(cluster.commits("p0", 10_000)).isTrue();
        assertThat(cluster.history.breaches).isEmpty();
    }

    @Test
    void orOnceAPersonVouchesWhileTheyAreDead() {
        cluster.start(0);
        assertThat(cluster.commits("p0", 30_000)).isFalse();
        WaitForPerson wait = cluster.node(0).catalog.waits().getFirst();
        assertThat(wait.action()).contains("`tidewell vouch 0`");
        assertThat(wait.logs()).containsExactly("p0");

        var started = cluster.node(0).catalog.vouchForOnlyVoters();

        assertThat(cluster.commits("p0", 10_000)).isTrue();
        assertThat(started).isCompletedWithValue(List.of("p0"));
        assertThat(cluster.node(0).catalog.waits()).isEmpty();
    }

    @Test
    void itTakesNoEntryIfThePoolHasGrownSinceThatDisk() {
        Runnable oldDisk = cluster.copyDisk(0);
        ALL.forEach(cluster::start);
        cluster.run(60_000);
        assertThat(cluster.commits("p0", 10_000)).isTrue();

        proposeAlone(oldDisk);

        assertThat(cluster.history.breaches).isEmpty();
    }

    @Test
    void norIfTheReplicaHasLeftSinceThatDisk() {
        Runnable oldDisk = cluster.copyDisk(0);
        ALL.forEach(cluster::start);
        cluster.start(3);
        cluster.insist(0, Edits.add(3));
        cluster.insist(0, Edits.state(0, State.DRAINING));
        cluster.await(() -> !Directory.hosts(cluster.pool("p0")).contains(0), 120_000);
        assertThat(cluster.commits("p0", 10_000)).isTrue();

        proposeAlone(() -> {
            oldDisk.run();
            cluster.loseWitness(0);
        });

        assertThat(cluster.history.breaches).isEmpty();
    }

    /** Every copy of the catalog is old, and only the logs on the other disks show it. */
    @Test
    void norWhileOtherNodesHaveLogsOfThePool() {
        List.of(1, 2).forEach(node -> cluster.logsOnDisk.put(node, List.of("p0")));
        ALL.forEach(cluster::start);

        assertThat(cluster.commits("p0", 30_000)).isFalse();
    }

    private void proposeAlone(Runnable disk) {
        cluster.cutOff = Set.of(0);
        cluster.crash(0);
        disk.run();
        cluster.start(0);
        for (int step = 0; step < 20; step++) {
            cluster.node(0).logs.values().forEach(PoolLog::propose);
            cluster.run(500);
        }
    }
}
