package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.hosting.ReplicaView;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.Outcome;
import tidewell.protocol.log.Unit;

/** No change of the fleet ends a node. A heap of 64 MB has room for about 5,000 units. */
@Tag("slow")
class SmallHeapTest {
    private static final long SMALL = 64L << 20;

    @TempDir
    Path root;

    private Cluster cluster;

    @BeforeEach
    void startWithASmallPool() {
        cluster = new Cluster(root, 3, 1);
        cluster.insist(0, Edits.pools(100, 100));
        cluster.insist(0, Edits.units(Stream.of(Edits.unit("old", "p1"))));
    }

    @Test
    void aTableThatOneNodeCouldNotHoldIsRefusedWithTheHeapThatItNeeds() {
        cluster.heaps.put(2, SMALL);
        cluster.run(2_000);

        Outcome refused = cluster.ask(0, enrol(20_000));

        assertThat(refused.getStatus()).isEqualTo(Outcome.Status.INVALID);
        assertThat(refused.toString()).contains("node 2", "20,001 units", "64 MB", "-Xmx236m");
        assertThat(cluster.pool("p0").getUnits()).isZero();
        assertThat(cluster.ask(0, enrol(5_000)).getStatus()).isEqualTo(Outcome.Status.DONE);
    }

    @Test
    void aNodeThatFindsMoreThanItCanHoldServesWhatFitsAndSaysSo() {
        cluster.insist(0, enrol(20_000));
        cluster.run(5_000);
        restartNodeTwo(SMALL);

        assertThat(cluster.node(2).replicas()).extracting(ReplicaView::pool).containsExactly("p1");
        assertThat(cluster.node(2).catalog().waits()).singleElement().satisfies(wait -> {
            assertThat(wait.logs()).containsExactly("p0");
            assertThat(wait.action()).contains("-Xmx236m");
        });
        assertThat(cluster.node(2).catalog().holdsBack()).as("it is not ready").isTrue();
        assertThat(cluster.ask(0, Edits.pools(200, 200)).getStatus())
                .as("a change that adds no unit")
                .isEqualTo(Outcome.Status.DONE);

        restartNodeTwo(236L << 20);
        assertThat(cluster.node(2).replicas()).hasSize(2);
        assertThat(cluster.node(2).catalog().waits()).isEmpty();
    }

    @Test
    void aTableOfTooManyPoolsIsRefusedToo() {
        cluster.heaps.put(2, SMALL);
        cluster.run(2_000);

        Outcome refused = cluster.ask(
                0, Edits.pools(LongStream.generate(() -> 100).limit(200).toArray()));

        assertThat(refused.getProblem()).contains("node 2", "200 pools and shards", "-Xmx113m");
        assertThat(cluster.directory().poolRows()).hasSize(2);
    }

    @Test
    void retiredSlotsCountToo() {
        cluster.heaps.put(2, SMALL);
        cluster.run(2_000);
        cluster.insist(0, enrol(4_000));
        cluster.insist(
                0,
                Edits.units(IntStream.range(0, 4_000)
                        .mapToObj(i -> Edits.unit("u" + i, "p0").setStanding(Unit.Standing.RETIRED))));

        Outcome refused =
                cluster.ask(0, Edits.units(IntStream.range(0, 4_000).mapToObj(i -> Edits.unit("v" + i, "p0"))));

        assertThat(refused.getProblem()).contains("node 2", "6,001 units");
    }

    private void restartNodeTwo(long heapBytes) {
        cluster.kill(2);
        cluster.heaps.put(2, heapBytes);
        cluster.start(2);
        cluster.run(10_000);
    }

    private static CatalogRequest.Builder enrol(int units) {
        return Edits.units(IntStream.range(0, units).mapToObj(i -> Edits.unit("u" + i, "p0")));
    }
}
