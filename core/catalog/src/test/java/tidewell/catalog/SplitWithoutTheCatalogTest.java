package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.log.Unit;
import tidewell.testkit.ExpectedToFail;

/** The catalog loses its majority just after a parent has released its first shard's units. */
class SplitWithoutTheCatalogTest {
    private static final int UNITS = 4;

    private Cluster cluster;

    @BeforeEach
    void loseTheCatalogInAHandover(@TempDir Path root) {
        cluster = new Cluster(root, 3, 1);
        cluster.insist(0, Edits.pools(1000));
        cluster.insist(0, Edits.fleet(UNITS, 1));
        cluster.run(5_000);
        cluster.insist(0, Edits.shards("p0", 2));
        cluster.await(() -> steered().size() < UNITS, 60_000);
        cluster.kill(1);
        cluster.kill(2);
        cluster.run(90_000);
    }

    @Test
    @ExpectedToFail("L66")
    void someLogIsGivenEachUnit() {
        assertThat(steered()).hasSize(UNITS);
    }

    @Test
    void onlyOneShardsUnitsWaitAndOnlyUntilTheCatalogIsBack() {
        assertThat(steered()).contains("u1", "u3").doesNotHaveDuplicates();

        cluster.start(1);
        cluster.start(2);
        cluster.run(90_000);

        assertThat(steered()).hasSize(UNITS).doesNotHaveDuplicates();
    }

    private List<String> steered() {
        return cluster.node(0).units.values().stream()
                .flatMap(List::stream)
                .filter(unit -> unit.getStanding() == Unit.Standing.ACTIVE)
                .map(Unit::getName)
                .toList();
    }
}
