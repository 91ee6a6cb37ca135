package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.Cluster;

class GrowthListingTest {
    /** Otherwise `nodes add` would say that it is done between two copies, while one disk still holds the pool. */
    @Test
    void aPoolThatLacksReplicasIsUnderWayThoughNothingIsBeingCopied(@TempDir Path root) {
        var directory = Cluster.grownByANodeThatIsDown(root).node(0).catalog().directory();

        assertThat(NodeJson.list(directory, List.of()).underWay()).containsExactly("p0: has 1 of 2 replicas");
    }
}
