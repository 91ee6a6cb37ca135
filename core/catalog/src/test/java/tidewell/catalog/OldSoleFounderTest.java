package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.catalog.wire.NodeRow.State;

/** The founder of a cluster of one has been drained, so no group calls it. It gets its disk of that time, while the others run. */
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
        for (int node : List.of(1, 2, 3)) {
            cluster.start(node);
            cluster.insist(0, Edits.add(node));
        }
        cluster.insist(0, Edits.state(0, State.DRAINING));
        cluster.await(() -> EveryJobEndsTest.settled(cluster), 120_000);
        cluster.run(5_000 + phaseMillis);

        cluster.crash(0);
        oldDisk.run();
        cluster.start(0);
        for (int step = 0; step < 250; step++) {
            cluster.node(0).logs.values().forEach(PoolLog::propose);
            cluster.run(20);
        }

        assertThat(cluster.history.breaches).isEmpty();
        assertThat(cluster.node(0).hosted).isEmpty();
    }
}
