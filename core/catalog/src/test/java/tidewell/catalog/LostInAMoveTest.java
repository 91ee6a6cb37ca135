package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.catalog.wire.NodeRow;

class LostInAMoveTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aPoolThatLosesEveryLogWhileOneIsCopiedIsFoundedAgain(long seed, @TempDir Path root) {
        var cluster = new Cluster(root, 4, seed);
        cluster.realLogs = true;
        cluster.insist(0, Edits.pools(1000));
        cluster.run(5_000);
        cluster.node(3).whole = false;
        cluster.insist(0, Edits.state(2, NodeRow.State.DRAINING));
        cluster.run(2_000);
        assertThat(cluster.pool("p0").getMove().getNode()).isEqualTo(3);

        IntStream.range(0, 4).forEach(node -> {
            cluster.kill(node);
            cluster.loseLog(node, "p0");
        });
        IntStream.range(1, 4).forEach(cluster::start);
        cluster.run(1_000);
        cluster.start(0);

        assertThat(cluster.commits("p0", 30_000)).isTrue();
    }
}
