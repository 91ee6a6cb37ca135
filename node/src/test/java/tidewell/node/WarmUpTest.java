package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.StoredNodes;
import tidewell.catalog.wire.NodeRow;
import tidewell.common.Folders;

@Isolated
@Tag("slow")
class WarmUpTest {
    private static final String ON = "warm_up: true";
    private static final Rehearsal INSTANT = (_, _, _) -> {};

    @TempDir
    Path folder;

    /** What node 0 logs of its warm-up, with this line in its config. */
    private String warmUp(TestCluster cluster, String line, Rehearsal rehearsal) throws Exception {
        Path config = cluster.config(0).resolveSibling("warm.yaml");
        Files.writeString(config, line + "\n" + Files.readString(cluster.config(0)));
        var log = new ByteArrayOutputStream();
        PrintStream earlier = System.err;
        System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
        try {
            WarmUp.before(NodeConfig.read(config), () -> Optional.of(rehearsal));
        } finally {
            System.setErr(earlier);
        }
        return log.toString(StandardCharsets.UTF_8)
                .lines()
                .filter(said -> said.contains("warm"))
                .collect(Collectors.joining("\n"));
    }

    @Test
    void aNewClusterWarmsUpOnlyIfAskedToAndKeepsItsPortsAndLogToItself() throws Exception {
        try (var cluster = new TestCluster(folder, 3, null)) {
            assertThat(warmUp(cluster, "", INSTANT)).isEmpty();

            List<Boolean> own = new CopyOnWriteArrayList<>();
            String said = warmUp(cluster, ON, (_, ownPort, _) -> {
                System.err.println("a warm greeting from a throwaway node");
                IntStream.of(cluster.peerPort(0), cluster.mqttPort(2), 1).forEach(port -> own.add(ownPort.test(port)));
            });
            assertThat(said).contains("is done").doesNotContain("greeting");
            assertThat(own).containsExactly(true, true, false);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theFirstNodesOfANewClusterToComeUpEndNoOthersWarmUp(int up) throws Exception {
        try (var cluster = new TestCluster(folder, 5, null)) {
            cluster.start(IntStream.range(1, 2 * up).toArray());

            assertThat(warmUp(cluster, ON, INSTANT)).contains("is done");
        }
    }

    @Test
    void aNodeWithAnEmptyDiskStartsAtOnceWhileAClusterWithPoolsLacksAnother() throws Exception {
        try (var cluster = new TestCluster(folder, 3, null)) {
            cluster.start(0, 1, 2);
            createPool(cluster, 3);
            cluster.stop(0);
            cluster.stop(2);
            Folders.delete(NodeConfig.read(cluster.config(0)).data());

            assertThat(warmUp(cluster, ON, INSTANT)).isEmpty();
        }
    }

    @Test
    void aRehearsalThatFailsOnlyCostsSpeed() throws Exception {
        try (var cluster = new TestCluster(folder, 3, null)) {
            assertThat(warmUp(cluster, ON, (_, _, _) -> {
                        throw new IOException("no space left");
                    }))
                    .contains("failed", "no space left");
        }
    }

    @Test
    void aNodeWithALargeFleetWarmsUpUntilAnotherIsLostEvenIfItsRehearsalHangs() throws Exception {
        try (var cluster = new TestCluster(folder, 5, null)) {
            cluster.start(0, 1, 2, 3, 4);
            createPool(cluster, 5);
            enrolLargeFleet(cluster);
            cluster.stop(0);
            Eventually.holds(
                    "the others go on without it",
                    () -> warmUp(cluster, "", INSTANT).contains("is done"));
            assertThat(warmUp(cluster, "warm_up: false", INSTANT)).isEmpty();

            Rehearsal hanging = (_, _, _) -> {
                cluster.stop(1);
                Thread.sleep(Long.MAX_VALUE);
            };
            Eventually.holds(
                    "it is cut short", () -> warmUp(cluster, "", hanging).contains("ends early"));
            assertThat(warmUp(cluster, ON, INSTANT)).isEmpty();

            cluster.stop(2);
            assertThat(warmUp(cluster, ON, INSTANT)).as("when all restart").isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"3, false", "5, true"})
    void evenARestedNodeWarmsUpOnlyIfItsPoolsCanLoseAnotherNode(int replicas, boolean warmsUp) throws Exception {
        try (var cluster = new TestCluster(folder, replicas, null)) {
            cluster.start(IntStream.range(0, replicas).toArray());
            createPool(cluster, replicas);
            assertThat(MajorityPartners.areEnough(0, stored(cluster))).isEqualTo(warmsUp);
            rest(cluster);
            cluster.stop(0);

            cluster.accepted(1, "north", 2, 0);
            Eventually.holds("the others are ready", () -> othersAreReady(cluster));

            Eventually.holds(
                    "it starts as it should", () -> warmUp(cluster, ON, INSTANT).isEmpty() != warmsUp);
        }
    }

    private static void createPool(TestCluster cluster, int replicas) throws Exception {
        String pool = "pool,sold_kw,replicas\nnorth,100," + replicas + "\n";
        Eventually.holds(
                "it is created",
                () -> cluster.send(0, "POST", "/v1/pools", "text/csv", pool).statusCode() == 200);
        Eventually.holds(
                "its disk knows it", () -> stored(cluster).poolRow("north").isPresent());
        // A new pool starts only while all of its nodes run.
        cluster.accepted(1, "north", 1, 0);
    }

    private static boolean othersAreReady(TestCluster cluster) {
        try (var partners = new MajorityPartners(NodeConfig.read(cluster.config(0)), stored(cluster))) {
            return partners.canDoWithout();
        }
    }

    private static Directory stored(TestCluster cluster) {
        NodeConfig config = NodeConfig.read(cluster.config(0));
        return StoredNodes.directoryIn(config.data().resolve("catalog"), config.founders());
    }

    private static void rest(TestCluster cluster) throws Exception {
        Eventually.holds(
                "it is rested",
                () -> cluster.send(0, "POST", "/v1/nodes/0/rest", "application/json", "")
                                .statusCode()
                        == 200);
        Eventually.holds(
                "its disk knows that",
                () -> stored(cluster).nodeRow(0).orElseThrow().getState() == NodeRow.State.RESTING);
    }

    private static void enrolLargeFleet(TestCluster cluster) throws Exception {
        String units = IntStream.rangeClosed(0, 30_000)
                .mapToObj(number -> "n" + number + ",north,acme,cloud,5,5,10\n")
                .collect(Collectors.joining("", "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh\n", ""));
        Eventually.holds(
                "they are enrolled",
                () -> cluster.send(0, "POST", "/v1/units", "text/csv", units).statusCode() == 200);
        Eventually.holds(
                "its disk knows them",
                () -> stored(cluster).poolRows().stream().anyMatch(pool -> pool.getUnits() > 30_000));
    }

    @Test
    void aPoolsOnlyNodeNeverWarmsUpAndASecondProcessIsRefusedFirst() throws Exception {
        try (var cluster = new TestCluster(folder, 1, null)) {
            try (var _ = DataFolder.hold(NodeConfig.read(cluster.config(0)))) {
                assertThatThrownBy(() -> warmUp(cluster, ON, INSTANT)).hasMessageContaining("held by another node");
            }

            cluster.start(0);
            cluster.enrol(null);
            cluster.stop(0);
            assertThat(warmUp(cluster, ON, INSTANT)).isEmpty();
        }
    }
}
