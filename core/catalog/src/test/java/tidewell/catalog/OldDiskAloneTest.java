package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.NodeRow.State;
import tidewell.catalog.wire.Outcome.Status;

/** A node that has had peers answers nothing by itself on an old or empty disk. */
@Tag("slow")
class OldDiskAloneTest {
    private static final CatalogRequest.Builder ENLIST =
            CatalogRequest.newBuilder().setEnlist(true);

    @TempDir
    Path root;

    private Cluster cluster;

    @BeforeEach
    void foundWithOneNode() {
        found(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void notForAPoolThatWasMadeWhileTheClusterHadOneNode(int size) {
        growTo(size);
        Runnable oldDisk = cluster.copyDisk(0);
        assertThat(cluster.commits("p0", 10_000)).isTrue();

        restartAndPropose(oldDisk);

        assertThat(cluster.commits("p0", 60_000)).isTrue();
        assertThat(cluster.history.breaches).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void norAsTheFounderOnADiskFromBeforeTheGrowth(int size) {
        Runnable oldDisk = cluster.copyDisk(0);
        growTo(size);

        cluster.cutOff = Set.of(0);
        restartAndPropose(oldDisk);

        assertWaitsAndThenMendsItself();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void norAsTheEmptiedFounder(int size) {
        growTo(size);

        cluster.cutOff = Set.of(0);
        restartAndPropose(() -> cluster.wipe(0));

        assertThat(cluster.node(0).catalog.holdsBack()).isTrue();
        assertThat(cluster.node(0).catalog.waits().getFirst().problem()).contains("hears from one of nodes [1");
        assertWaitsAndThenMendsItself();
    }

    /** It is the catalog's only member. */
    @Test
    void norAsTheEmptiedFirstOfTwoFounders() {
        found(2);

        cluster.cutOff = Set.of(0);
        restartAndPropose(() -> cluster.wipe(0));

        assertThat(cluster.ask(0, Edits.pools(500)).getProblem()).contains("hear from nodes [1]");
    }

    @Test
    void norOnADiskOfTheClusterThatARestoreHasReplaced() {
        for (int change = 1; change <= 60; change++) {
            cluster.insist(0, Edits.pools(1000 + change));
        }
        Runnable oldDisk = cluster.copyDisk(0);
        cluster.crash(0);
        cluster.wipe(0);
        cluster.start(0);
        cluster.insist(0, Edits.pools(1000));
        cluster.start(1);
        cluster.insist(0, Edits.add(1));

        cluster.cutOff = Set.of(0);
        restartAndPropose(oldDisk);

        assertThat(cluster.node(0).hosted).isEmpty();
        // The same shows if 0.5.0, which keeps no witness, has restored the cluster. The data is then the newer one.
        assertThat(cluster.node(0).catalog.waits()).singleElement().satisfies(wait -> {
            assertThat(wait.problem()).doesNotContain("lost");
            assertThat(wait.action()).contains("0.5.0", "keep the data");
        });
    }

    @Test
    void aClusterThatWasEmptiedSaysHowToBeginAnew() {
        emptyAGrownCluster();
        assertThat(cluster.ask(0, Edits.pools(500)).getProblem())
                .contains(cluster.witnessOf(0).toString(), "`tidewell restore`", "empty that folder too");

        for (int node : List.of(0, 1, 2)) {
            cluster.kill(node);
            cluster.loseWitness(node);
            cluster.start(node);
        }

        assertThat(cluster.insist(0, Edits.pools(500)).getStatus()).isEqualTo(Status.DONE);
    }

    @Test
    void aRestoreEndsTheWaitForGood() {
        emptyAGrownCluster();
        assertThat(cluster.node(0).catalog.awaitedNodes()).containsExactly(0, 1, 2);

        cluster.node(0).catalog.refound();

        assertThat(cluster.ask(0, ENLIST).getStatus()).isEqualTo(Status.DONE);
        cluster.insist(0, Edits.pools(500));
        cluster.run(10_000);
        List.of(0, 1, 2).forEach(cluster::kill);
        List.of(0, 1, 2).forEach(cluster::start);
        cluster.run(10_000);
        assertThat(cluster.nodes()).allSatisfy(node -> {
            assertThat(node.hosted).containsKey("p0");
            assertThat(node.catalog.waits()).isEmpty();
        });
    }

    @Test
    void threeFoundersThatAllWaitAreRestoredAsOneCluster() {
        found(3);
        cluster.start(3);
        cluster.insist(0, Edits.replace(2, 3));
        cluster.await(() -> cluster.directory().node(2).isEmpty(), 120_000);
        List.of(0, 1, 2, 3).forEach(cluster::kill);
        cluster.realLogs = false;
        for (int node : List.of(0, 1, 3)) {
            cluster.wipe(node);
            cluster.start(node);
        }
        cluster.run(5_000);

        cluster.node(1).catalog.refound();

        assertThat(cluster.ask(1, ENLIST).getStatus()).isEqualTo(Status.DONE);
        cluster.insist(1, Edits.pools(500));
        cluster.run(10_000);
        assertThat(cluster.directory().seats()).containsExactly(0, 1, 3);
        assertThat(cluster.node(3).hosted).containsKey("p0");
    }

    @Test
    void aNodeIsNeitherConfirmedNorGivenAReplicaWhileTheWitnessCannotBeWritten() throws IOException {
        Files.writeString(cluster.witnessOf(0), "a file in the folder's place");
        cluster.start(1);

        assertThat(cluster.ask(0, Edits.add(1)).getProblem()).contains("stored, but nodes [0]");
        assertThat(cluster.ask(0, Edits.add(1)).getStatus()).isEqualTo(Status.UNAVAILABLE);
        assertThat(cluster.node(1).hosted).isEmpty();
        assertThat(cluster.node(0).catalog.waits().getFirst().action()).contains("`witness`");

        Files.delete(cluster.witnessOf(0));
        assertThat(cluster.ask(0, Edits.add(1)).getStatus()).isEqualTo(Status.DONE);
        cluster.await(() -> cluster.node(1).hosted.containsKey("p0"), 10_000);
    }

    @Test
    void aClusterThatHasShrunkToOneNodeRestartsByItself() {
        found(3);
        cluster.insist(0, Edits.state(1, State.LEAVING));
        cluster.insist(0, Edits.state(2, State.LEAVING));
        cluster.await(() -> cluster.directory().nodes().size() == 1, 120_000);

        List.of(0, 1, 2).forEach(cluster::kill);
        cluster.start(0);

        assertThat(cluster.commits("p0", 10_000)).isTrue();
    }

    private void found(int founders) {
        cluster = new Cluster(root.resolve("of-" + founders), founders, 1);
        cluster.realLogs = true;
        cluster.insist(0, Edits.pools(1000));
        assertThat(cluster.commits("p0", 10_000)).isTrue();
        cluster.run(3_000);
    }

    private void growTo(int size) {
        for (int node = 1; node < size; node++) {
            cluster.start(node);
            cluster.insist(0, Edits.add(node));
        }
        cluster.run(60_000);
        assertThat(cluster.commits("p0", 10_000)).isTrue();
    }

    private void emptyAGrownCluster() {
        growTo(3);
        List.of(0, 1, 2).forEach(cluster::kill);
        cluster.realLogs = false;
        List.of(0, 1, 2).forEach(cluster::wipe);
        List.of(0, 1, 2).forEach(cluster::start);
        cluster.run(10_000);
    }

    private void restartAndPropose(Runnable disk) {
        cluster.crash(0);
        disk.run();
        cluster.start(0);
        for (int step = 0; step < 20; step++) {
            cluster.node(0).logs.values().forEach(PoolLog::propose);
            cluster.run(500);
        }
    }

    private void assertWaitsAndThenMendsItself() {
        assertThat(cluster.history.breaches).isEmpty();
        assertThat(cluster.ask(0, Edits.pools(500)).getStatus()).isEqualTo(Status.UNAVAILABLE);

        cluster.cutOff = Set.of();
        cluster.run(30_000);

        assertThat(cluster.ask(0, Edits.pools(500)).getProblem()).isEmpty();
        assertThat(cluster.node(0).catalog.waits()).isEmpty();
        if (cluster.nodes().size() == 3) {
            cluster.kill(1);
        }
        assertThat(cluster.commits("p0", 60_000)).isTrue();
        assertThat(cluster.history.breaches).isEmpty();
    }
}
