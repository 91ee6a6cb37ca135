package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.directory.Placement;
import tidewell.catalog.directory.ShardTree;
import tidewell.catalog.placement.ShardSplitter;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.PoolEdits;
import tidewell.catalog.wire.PoolRow;
import tidewell.protocol.Layout;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;

@Tag("slow")
class ShardingTest {
    @TempDir
    Path root;

    private static CatalogRequest.Builder pool(int shards) {
        return CatalogRequest.newBuilder()
                .setPools(PoolEdits.newBuilder().addEdits(Edits.pool("p0", 1000).setShards(shards)));
    }

    private Cluster cluster(int nodes, int shards, int units) {
        var cluster = new Cluster(root, nodes, 1);
        cluster.run(3_000);
        cluster.insist(0, pool(shards));
        cluster.insist(0, Edits.fleet(units, 1));
        cluster.run(2_000);
        return cluster;
    }

    /** For each unit that some node has been told is active, the group. It fails if there are two. */
    private static Map<String, String> steeredBy(Cluster cluster) {
        var groups = new HashMap<String, String>();
        for (var node : cluster.nodes()) {
            node.units.forEach((group, units) -> units.stream()
                    .filter(unit -> unit.getStanding() == Unit.Standing.ACTIVE)
                    .forEach(unit ->
                            assertThat(groups.put(unit.getName(), group)).isIn(null, group)));
        }
        return groups;
    }

    @Test
    void eachUnitIsInOneShardUnderADenseSlot() {
        var cluster = cluster(6, 5, 3_000);
        List<Placement> shards = cluster.directory().shardsOf("p0");
        assertThat(steeredBy(cluster)).hasSize(3_000).containsEntry("u1032", "p0~2");
        assertThat(cluster.directory().pools()).extracting(Placement::pool).containsExactly("p0");
        assertThat(shards).hasSize(5).allSatisfy(shard -> {
            var units = Objects.requireNonNull(
                    cluster.node(shard.replicas().getFirst()).units.get(shard.pool()));
            assertThat(units.stream().map(Unit::getSlot))
                    .isEqualTo(IntStream.range(0, 600).boxed().toList());
            assertThat(shard.settings().getSoldW()).isEqualTo(200_000);
        });
        assertThat(cluster.nodes()).allSatisfy(node -> assertThat(node.hosted).hasSizeBetween(2, 4));
    }

    @Test
    void everyGroupGivesUnitsTheSameDirections() {
        var directory = cluster(6, 5, 100).directory();
        Placement pool = directory.pool("p0").orElseThrow();
        for (Placement shard : directory.shardsOf("p0")) {
            int number = Shards.numberOf(shard.pool());
            Layout.Bucket bucket = pool.layout().buckets().get(number);
            assertThat(shard.directions()).isEqualTo(pool.directions());
            assertThat(bucket.shard()).isEqualTo(number);
            assertThat(bucket.holders()).hasSize(2).isSubsetOf(shard.layout().replicas());
        }
    }

    @Test
    void aPoolIsSplitTwiceWhileNoUnitIsInTwoLogsAndFewAreInNone() {
        var cluster = cluster(5, 1, 3_000);
        for (int shards : List.of(5, 15)) {
            cluster.insist(0, pool(shards));
            cluster.await(
                    () -> {
                        assertThat(steeredBy(cluster).size()).isGreaterThanOrEqualTo(3_000 - 2 * 3_000 / shards);
                        cluster.run(250);
                        return owners(cluster) == shards;
                    },
                    600_000);
            cluster.run(2_000);
            assertThat(steeredBy(cluster)).hasSize(3_000);
            assertThat(Set.copyOf(steeredBy(cluster).values())).hasSize(shards).doesNotContain("p0");
        }
        assertThat(cluster.insist(0, pool(46)).getProblem()).contains("Ask for 45 or fewer");
    }

    /** Only its log knows the last epoch in which it commanded the units. */
    @Test
    void aSplitWaitsForAParentThatIsLost() {
        var cluster = cluster(3, 1, 100);
        cluster.lost.add("p0");
        cluster.insist(0, pool(2));
        cluster.run(120_000);
        assertThat(cluster.directory().pool("p0").orElseThrow().settings().getShardsList())
                .extracting(Shard::getStage)
                .hasSize(2)
                .doesNotContain(Shard.Stage.CLOSED, Shard.Stage.OWNING);

        cluster.lost.clear();
        cluster.await(() -> owners(cluster) == 2, 120_000);
    }

    @Test
    void theNodesOfASplitLogTakeTheirPartOfItsShards() {
        var cluster = cluster(6, 1, 30_000);
        cluster.insist(0, pool(4));
        cluster.await(() -> !cluster.directory().shardsOf("p0").isEmpty(), 60_000);

        assertThat(cluster.directory().shardsOf("p0").stream()
                        .flatMap(shard -> shard.replicas().stream())
                        .collect(Collectors.groupingBy(node -> node, Collectors.counting()))
                        .values())
                .hasSize(6)
                .containsOnly(2L);
    }

    private static long owners(Cluster cluster) {
        var pool = cluster.directory().pool("p0").orElseThrow();
        boolean handedOver =
                pool.settings().getShardsList().stream().allMatch(shard -> shard.getStage() == Shard.Stage.OWNING);
        return handedOver
                ? pool.layout().buckets().stream()
                        .mapToInt(Layout.Bucket::shard)
                        .distinct()
                        .count()
                : 0;
    }

    @Test
    void aPoolThatOutgrowsOneLogIsSplitByItself() {
        var cluster = cluster(3, 1, Shards.MAX_UNITS_IN_ONE_LOG);
        assertThat(cluster.directory().shardsOf("p0")).isEmpty();
        cluster.insist(0, Edits.units(List.of(Edits.unit("one-more", "p0")).stream()));
        cluster.run(2_000);
        assertThat(cluster.directory().shardsOf("p0")).hasSize(11);
    }

    @Test
    void noLogIsLeftWithSeventyThousandUnits() {
        var pool = PoolRow.newBuilder().setUnits(70_000).build();
        var split = new ShardTree(pool.toBuilder().setUnits(5 * 70_000).build()).split(5);

        assertThat(Shards.countFor(70_000)).isEqualTo(Shards.LEAST_TO_SPARE_ONE);
        assertThat(List.of(new ShardTree(pool), split)).allMatch(tree -> ShardSplitter.childrenDue(tree) > 1);
    }

    @Test
    void noPoolIsSplitWhileANodeIsBrieflyAway() {
        var cluster = cluster(3, 1, 100);
        cluster.kill(2);
        cluster.run(5_000);
        assertThat(cluster.insist(0, pool(3)).getWarningsList())
                .singleElement()
                .asString()
                .contains("every node");
        cluster.run(5_000);
        assertThat(cluster.directory().shardsOf("p0")).isEmpty();
        cluster.start(2);
        cluster.await(() -> cluster.directory().shardsOf("p0").size() == 3, 20_000);
    }

    @Test
    void aShardIsNoPoolToEnrolIn() {
        var cluster = cluster(3, 3, 10);
        var outcome = cluster.insist(0, Edits.units(List.of(Edits.unit("x", "p0~1")).stream()));
        assertThat(outcome.getStatus()).isEqualTo(Outcome.Status.INVALID);
        assertThat(cluster.directory().pool("p0~1")).isEmpty();
    }
}
