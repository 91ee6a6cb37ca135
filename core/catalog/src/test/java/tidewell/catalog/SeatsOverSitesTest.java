package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.wire.Outcome;

class SeatsOverSitesTest {
    @Test
    void theCatalogOutlivesASiteThatHasThreeNodesOfFive(@TempDir Path root) {
        var cluster = new Cluster(root, 5, 1, List.of("north", "south", "west", "north", "north"));
        cluster.insist(0, Edits.pools(1000));
        cluster.run(20_000);

        List.of(0, 3, 4).forEach(cluster::kill);
        cluster.run(5_000);

        assertThat(cluster.ask(1, Edits.fleet(1, 1)).getStatus()).isEqualTo(Outcome.Status.DONE);
    }
}
