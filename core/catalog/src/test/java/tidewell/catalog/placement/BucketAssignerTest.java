package tidewell.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.Cluster;
import tidewell.catalog.Edits;
import tidewell.protocol.Layout;

class BucketAssignerTest {
    @TempDir
    Path root;

    private Cluster cluster(int pools) {
        var cluster = new Cluster(root, 3, 1);
        cluster.run(3_000);
        cluster.insist(
                0, Edits.pools(LongStream.generate(() -> 100).limit(pools).toArray()));
        cluster.insist(0, Edits.fleet(10 * pools, pools));
        cluster.run(5_000);
        return cluster;
    }

    private static Layout layout(Cluster cluster) {
        return cluster.directory().pool("p0").orElseThrow().layout();
    }

    @Test
    void aSmallPoolOfManyHasOneBucketUntilItGrows() {
        var cluster = cluster(BucketAssigner.MANY_LOGS + 1);
        Layout small = layout(cluster);
        assertThat(small.buckets()).hasSize(1);
        assertThat(small.holdersOf(0)).isEqualTo(small.replicas().subList(0, 2));

        cluster.insist(
                0,
                Edits.units(
                        IntStream.range(0, 2 * BucketAssigner.FEW_UNITS).mapToObj(i -> Edits.unit("new" + i, "p0"))));
        cluster.run(5_000);

        assertThat(layout(cluster).buckets()).hasSize(3);
        assertThat(layout(cluster).version()).isGreaterThan(small.version());
    }

    @Test
    void aFewPoolsSpreadTheirLinksOverAllReplicas() {
        assertThat(layout(cluster(BucketAssigner.MANY_LOGS)).buckets()).hasSize(3);
    }
}
