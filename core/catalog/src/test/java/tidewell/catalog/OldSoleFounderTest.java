package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.catalog.wire.NodeRow.State;

/** The founder of a cluster of one has been drained, so no group calls it. Its whole machine goes back to that time, the witness too. */
@Tag("slow")
class OldSoleFounderTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 250, 500, 750})
    void itHearsOfTheClusterBeforeItTakesAnEntry(int phaseMillis, @TempDir Path root) {
        var cluster = new Cluster(root, 1, 1);
        cluster.realLogs = true;
        cluster.insist(0, Edits.pools(1000));
        assertThat(cluster.commits("p0", 10_000)).isTrue();
        Runnable oldDisk = cluster.copyDisk(0);
        assertThat(cluster.commits("p0", 10_000)).isTrue();
        growAndDrainTheFounder(cluster);
        cluster.run(5_000 + phaseMillis);

        cluster.crash(0);
        oldDisk.run();
        cluster.loseWitness(0);
        cluster.start(0);
        for (int step = 0; step < 250; step++) {
            cluster.node(0).logs.values().forEach(PoolLog::propose);
            cluster.run(20);
        }

        assertThat(cluster.history.breaches).isEmpty();
        assertThat(cluster.node(0).hosted).isEmpty();
    }

    @Test
    void itGivesUpItsOwnHistoryWholeForTheClustersLongerOne(@TempDir Path root) {
        var cluster = forked(root, 1);

        assertThat(cluster.node(0).hosted).isEmpty();
        assertThat(cluster.node(0).catalog.directory().since(0))
                .isEqualTo(cluster.node(1).catalog.directory().since(0));
        assertThat(cluster.ask(1, Edits.pools(900)).getProblem()).isEmpty();
    }

    @Test
    void theClusterTakesNothingOfItsLongerHistory(@TempDir Path root) {
        var cluster = forked(root, 60);

        assertThat(cluster.node(1).hosted).containsKey("p0");
        assertThat(cluster.ask(1, Edits.pools(900)).getProblem()).contains("nodes [0]", "not of one history");
    }

    /** The founder makes that many changes on its old disk before it meets the others. */
    private static Cluster forked(Path root, int changes) {
        var cluster = new Cluster(root, 1, 1);
        cluster.insist(0, Edits.pools(1000));
        cluster.run(3_000);
        Runnable oldDisk = cluster.copyDisk(0);
        growAndDrainTheFounder(cluster);
        cluster.cutOff = Set.of(0);
        cluster.crash(0);
        oldDisk.run();
        cluster.loseWitness(0);
        cluster.start(0);
        for (int change = 1; change <= changes; change++) {
            cluster.insist(0, Edits.pools(1000 + change, 500));
        }
        cluster.cutOff = Set.of();
        cluster.run(20_000);
        return cluster;
    }

    private static void growAndDrainTheFounder(Cluster cluster) {
        for (int node : List.of(1, 2, 3)) {
            cluster.start(node);
            cluster.insist(0, Edits.add(node));
        }
        cluster.insist(0, Edits.state(0, State.DRAINING));
        cluster.await(() -> EveryJobEndsTest.settled(cluster), 120_000);
    }
}
