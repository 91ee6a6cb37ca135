package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.hosting.KindKeeper;
import tidewell.protocol.kinds.KindFinding;

@Tag("slow")
class KindsTest {
    private static final long STORED_WITHIN_MILLIS = KindKeeper.GAP_MILLIS + 15_000;

    private Cluster cluster;

    @BeforeEach
    void start(@TempDir Path root) {
        cluster = new Cluster(root, 3, 1);
        cluster.insist(0, Edits.pools(8000, 7000));
        cluster.insist(0, Edits.fleet(4, 2));
    }

    private static KindFinding found(String log, double deadSeconds) {
        return KindFinding.newBuilder()
                .setMaker("m1")
                .setLog(log)
                .setMoves(20)
                .setDeadS((float) deadSeconds)
                .setTauS(1)
                .setLinearShare(0.5f)
                .setDamping(0.75f)
                .build();
    }

    @Test
    void whatPoolsMeasureReachesEveryNodeAndOutlastsARestartOfAll() {
        cluster.node(1).kindsFound = List.of(found("p0", 1));
        cluster.node(2).kindsFound = List.of(found("p1", 1.1));
        cluster.run(STORED_WITHIN_MILLIS);

        IntStream.range(0, 3).forEach(cluster::kill);
        cluster.start(0);
        cluster.run(1_000);

        assertThat(cluster.node(0).kindsStored.all()).containsExactly(found("p0", 1), found("p1", 1.1));
    }

    @Test
    void aFitThatStaysAsItIsChangesNothingMore() {
        cluster.node(1).kindsFound = List.of(found("p0", 1));
        cluster.run(STORED_WITHIN_MILLIS);
        long version = cluster.directory().version();

        cluster.node(1).kindsFound = List.of(found("p0", 1.05));
        cluster.run(5 * KindKeeper.GAP_MILLIS);

        assertThat(cluster.directory().version()).isEqualTo(version);
    }

    @Test
    void oneThatNeverSettlesIsStoredOnceAMinute() {
        cluster.run(STORED_WITHIN_MILLIS);
        long version = cluster.directory().version();

        for (int turn = 0; turn < 60; turn++) {
            cluster.node(1).kindsFound = List.of(found("p0", 4 * (turn % 3)));
            cluster.run(5_000);
        }

        assertThat(cluster.directory().version() - version).isBetween(2L, 5L);
    }
}
