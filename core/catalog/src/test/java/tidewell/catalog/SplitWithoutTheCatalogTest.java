package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.Layout;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;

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
        cluster.epoch = 7;
        cluster.kill(1);
        cluster.kill(2);
        cluster.run(90_000);
    }

    @Test
    void someLogIsGivenEachUnit() {
        assertThat(steered()).hasSize(UNITS);
    }

    @Test
    void theShardGetsItsUnitsLinksUnderAHigherLayout() {
        Layout listed =
                cluster.node(0).catalog().directory().pool("p0").orElseThrow().layout();
        Layout inForce =
                cluster.node(0).catalog().inForce().pool("p0").orElseThrow().layout();

        assertThat(inForce.buckets()).extracting(Layout.Bucket::shard).containsExactly(0, Shards.NONE);
        assertThat(inForce.version()).isGreaterThan(listed.version());
        assertThat(Objects.requireNonNull(cluster.node(0).hosted.get("p0~0"))
                        .layout()
                        .buckets())
                .isEqualTo(inForce.buckets());
    }

    @Test
    void theCatalogKeepsTheEpochAtWhichTheParentClosed() {
        cluster.epoch = 9;
        cluster.start(1);
        cluster.start(2);
        cluster.run(90_000);

        assertThat(cluster.directory().pool("p0").orElseThrow().settings().getShardsList())
                .extracting(Shard::getStage, Shard::getAfterEpoch)
                .containsExactly(tuple(Shard.Stage.OWNING, 7L), tuple(Shard.Stage.OWNING, 9L));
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
