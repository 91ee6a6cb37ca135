package tidewell.catalog.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.catalog.Cluster;
import tidewell.catalog.Edits;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.edit.RequestHandler;
import tidewell.catalog.placement.LogMarks;
import tidewell.catalog.placement.NodeLoads;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.PoolRow;
import tidewell.protocol.Shards;

@Tag("slow")
class PlacementTest {
    private static CatalogContents after(CatalogContents base, CatalogRequest.Builder request) {
        return after(base, request, 3);
    }

    private static CatalogContents after(CatalogContents base, CatalogRequest.Builder request, int usualReplicas) {
        var draft = new CatalogDraft(base);
        RequestHandler.judge(
                request.build(), draft, new NodeCensus(0, Map.of(), Map.of(), Map.of(), List.of()), usualReplicas);
        return base.with(draft.delta().orElseThrow());
    }

    private static CatalogContents cluster(int nodes) {
        return CatalogContents.founding(
                IntStream.range(0, nodes).mapToObj(Cluster::address).toList());
    }

    /** The heaviest node over the best that any placement could do. */
    private static double excess(Directory directory, Function<PoolRow, List<Integer>> nodesOf) {
        long[] loads = new long[directory.nodes().size()];
        directory
                .poolRows()
                .forEach(pool -> nodesOf.apply(pool).forEach(node -> loads[node] += NodeLoads.weight(pool)));
        var each = Arrays.stream(loads).summaryStatistics();
        long largest =
                directory.poolRows().stream().mapToLong(NodeLoads::weight).max().orElseThrow();
        return each.getMax() / Math.max(each.getAverage(), (double) largest);
    }

    @ParameterizedTest
    @CsvSource({"3, 12", "10, 50", "40, 200", "1000, 200"})
    void poolsThatDifferAHundredfoldAreSpreadEvenly(int nodes, int pools) {
        for (int seed = 0; seed < 20; seed++) {
            long[] soldKw = new Random(seed)
                    .doubles(pools)
                    .mapToLong(draw -> (long) (4_000 * Math.pow(100, draw)))
                    .toArray();
            var directory = after(cluster(nodes), Edits.pools(soldKw)).directory();
            assertThat(excess(directory, PoolRow::getReplicasList)).isLessThan(1.05);
            assertThat(excess(directory, pool -> List.of(pool.getFounders(0)))).isLessThan(1.35);
            assertThat(directory.pools())
                    .allSatisfy(pool -> assertThat(pool.replicas()).hasSize(3).doesNotHaveDuplicates());
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 2, 2", "4, 3, 3", "2, 3, 2", "4, 5, 3", "4, 1, 3", "1, 3, 1"})
    void aNewPoolGetsTheUsualReplicasIfThereAreNodesForThem(int nodes, int usual, int expected) {
        var directory = after(cluster(nodes), Edits.pools(100), usual).directory();
        assertThat(directory.poolRow("p0").orElseThrow().getReplicasList()).hasSize(expected);
    }

    @Test
    void aReplicaDoesNotMoveToANodeThatWouldRunOutOfSockets() {
        var direct = IntStream.range(0, 40_000)
                .mapToObj(i -> Edits.unit("u" + i, "p" + i % 2).setDirect(true));
        var directory = after(after(cluster(7), Edits.pools(100, 100)), Edits.units(direct))
                .directory();
        var loads = new NodeLoads(directory);
        var pool = directory.poolRow("p0").orElseThrow();
        assertThat(loads.socketsOn(0)).isEqualTo(13_334);
        assertThat(loads.gain(pool, 0, 3)).isZero();
        assertThat(loads.homeFor(pool, Optional.empty(), Set.of(0, 3, 6))).contains(6);
    }

    @Test
    void aChangeToOnePoolSendsEachOfAThousandNodesOneRow() {
        var before =
                after(cluster(1000), Edits.pools(LongStream.rangeClosed(1, 200).toArray()));
        var delta = after(before, Edits.replicas("p7", 5))
                .directory()
                .since(before.directory().version());
        assertThat(delta.getPoolsCount()).isOne();
        assertThat(delta.getSerializedSize()).isLessThan(120);
    }

    /** 0.6.0 stored no ids, and later releases store none for a log that has a record. */
    @Test
    void aLogWithARecordAndNoIdIsFoundedAgainUnderAMarkOfItsLeap() {
        var draft = new CatalogDraft(after(cluster(3), Edits.pools(1000)));
        LogMarks.mark(draft, "p0", Shards.NONE);
        assertThat(draft.directory().pools().getFirst().era())
                .as("a restore's new log, which awaits its id")
                .isZero();

        draft.pool("p0").getSettingsBuilder().clearLogIds().setLeap(41);
        assertThat(draft.directory().pools().getFirst().era()).isEqualTo(42);
    }
}
