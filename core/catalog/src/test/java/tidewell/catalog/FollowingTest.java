package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.directory.CatalogContents;
import tidewell.catalog.directory.CatalogState;
import tidewell.catalog.directory.DirectoryFile;
import tidewell.catalog.directory.Placement;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.PoolRow;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Unit;

@Tag("slow")
class FollowingTest {
    @TempDir
    Path root;

    private Cluster clusterWithFleet(int nodes, long seed) {
        var cluster = new Cluster(root.resolve("seed" + seed), nodes, seed);
        cluster.insist(nodes - 1, Edits.pools(1000, 1000, 1000, 1000));
        assertThat(cluster.insist(nodes - 1, Edits.fleet(12_000, 4)).getCountsMap())
                .isEqualTo(Map.of("enrolled", 12_000));
        cluster.run(1_000);
        return cluster;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 10})
    void everyReplicaGetsItsOwnPoolsUnitsBySlotAndNoOthers(int size) {
        var cluster = clusterWithFleet(size, 1);
        for (var node : cluster.nodes()) {
            var own = cluster.directory().pools().stream()
                    .filter(pool -> pool.replicas().contains(node.id))
                    .map(Placement::pool)
                    .toList();
            assertThat(node.hosted.keySet()).containsExactlyElementsOf(own);
            assertThat(node.units.keySet()).containsExactlyElementsOf(own);
            node.units
                    .values()
                    .forEach(units -> assertThat(units.stream().map(Unit::getSlot))
                            .isEqualTo(IntStream.range(0, 3_000).boxed().toList()));
        }
        assertThat(cluster.directory().pools())
                .hasSize(4)
                .allSatisfy(pool -> assertThat(pool.replicas()).hasSize(Math.min(3, size)));
    }

    @Test
    void aNodeRestartsItsPoolsFromItsOwnDiskWhileAllOthersAreDown() {
        var cluster = clusterWithFleet(3, 1);
        var before = Map.copyOf(cluster.node(1).hosted);
        IntStream.range(0, 3).forEach(cluster::kill);
        cluster.start(1);
        cluster.run(0);
        assertThat(cluster.node(1).hosted).isEqualTo(before).hasSize(4);
        assertThat(cluster.ask(1, Edits.pools(5)).getStatus()).isEqualTo(Outcome.Status.UNAVAILABLE);
        assertThat(cluster.node(1).catalog.informed()).isFalse();
    }

    @Test
    void aCopyThatIsConfirmedHasWhatAnotherNodeWasJustTold() {
        var cluster = clusterWithFleet(10, 1);
        cluster.insist(0, Edits.pools(1000, 1000, 1000, 1000, 1000));
        var behind = cluster.nodes().stream()
                .map(Cluster.Node::catalog)
                .filter(catalog -> catalog.directory().pool("p4").isEmpty())
                .findFirst()
                .orElseThrow();

        var listed = behind.confirm().thenApply(_ -> behind.directory().pool("p4"));
        cluster.await(listed::isDone, 100);

        assertThat(listed.join()).isPresent();
    }

    @Test
    void anEmptyDiskLearnsItsPoolsFromBystandersWhileEveryMemberIsDown() {
        var cluster = clusterWithFleet(10, 1);
        var before = Map.copyOf(cluster.node(7).hosted);
        IntStream.of(0, 1, 2, 3, 4, 7).forEach(cluster::kill);
        cluster.wipe(7);
        cluster.start(7);
        cluster.run(20);
        assertThat(cluster.node(7).hosted).isEqualTo(before).isNotEmpty();
    }

    @Test
    void anOldDiskLearnsAChangeFromTheOneNodeThatItReachesThoughTheCatalogHasNoLeader() {
        var cluster = clusterWithFleet(10, 1);
        Runnable oldDisk = cluster.copyDisk(7);
        cluster.insist(0, Edits.pools(777));
        cluster.run(2_000);
        IntStream.range(0, 9).forEach(cluster::kill);
        oldDisk.run();

        cluster.start(7);
        cluster.run(4_000);

        assertThat(cluster.node(7)
                        .catalog
                        .directory()
                        .pool("p0")
                        .orElseThrow()
                        .settings()
                        .getSoldW())
                .isEqualTo(777_000);
    }

    @Test
    void aNodeThatTheLeaderAnswersPollsEvery400Millis() {
        var cluster = clusterWithFleet(10, 1);
        int before = cluster.node(7).messagesReceived;

        cluster.run(10_000);

        assertThat(cluster.node(7).messagesReceived - before).isEqualTo(25);
        assertThat(cluster.node(7).catalog.informed()).isTrue();
    }

    @Test
    void aMinuteWithNoLeaderDoesNotLinkEveryNodeToEveryOther() {
        var cluster = new Cluster(root, 100, 1);
        IntStream.range(0, 5).forEach(cluster::kill);

        cluster.run(60_000);

        // Seven draws of three, and as many from others.
        assertThat(cluster.nodes().stream()
                        .filter(node -> node.running)
                        .mapToInt(node -> node.heardFrom.size())
                        .average()
                        .orElseThrow())
                .isBetween(6.0, 42.0);
    }

    @Test
    void aCopyThatCouldNotBeSavedIsSavedOnceTheDiskTakesIt() throws IOException {
        var cluster = clusterWithFleet(3, 1);
        Path folder = root.resolve("seed1/2-0");
        Path obstacle = Files.createDirectories(folder.resolve("directory.next"));
        cluster.insist(2, Edits.pools(1000, 1000, 1000, 1000, 1000));
        assertThat(cluster.node(2).hosted).hasSize(5);
        assertThat(new DirectoryFile(folder).load().orElseThrow().getPoolsCount())
                .isEqualTo(4);

        Files.delete(obstacle);
        cluster.run(1_000);

        assertThat(new DirectoryFile(folder).load().orElseThrow().getPoolsCount())
                .isEqualTo(5);
    }

    @Test
    void aDamagedCopyIsFetchedAgainAndDropsNothing() throws IOException {
        var cluster = clusterWithFleet(3, 1);
        cluster.kill(2);
        var file = root.resolve("seed1/2-0/directory");
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 3] ^= 1;
        Files.write(file, bytes);
        assertThat(new DirectoryFile(root.resolve("seed1/2-0")).load()).isEmpty();
        cluster.start(2);
        cluster.run(20);
        assertThat(cluster.node(2).hosted).hasSize(4);
        assertThat(cluster.node(2).dropped).isEmpty();
    }

    @Test
    void oneChangedUnitCostsAReplicaOnePage() {
        var cluster = clusterWithFleet(10, 1);
        var node = cluster.node(cluster.directory().pool("p2").orElseThrow().replicas().stream()
                .max(Integer::compare)
                .orElseThrow());
        long forTheFleet = node.bytesReceived;
        cluster.insist(0, Edits.units(Stream.of(Edits.unit("u2", "p2").setOwner("Ada"))));
        cluster.run(500);
        assertThat(Objects.requireNonNull(node.units.get("p2")).getFirst().getOwner())
                .isEqualTo("Ada");
        assertThat(node.bytesReceived - forTheFleet).isLessThan(40_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void aLargeEnrolmentIsWholeOrAbsentWhenTheLeaderDiesAndMessagesAreLost(int seed) {
        var cluster = clusterWithFleet(3, seed);
        int leader = cluster.leader();
        int client = (leader + 1) % 3;
        cluster.lossShare = seed % 2 * 0.03;
        var first = cluster.node(client).catalog.submit(Edits.fleet(60_000, 4).build());
        cluster.run(15 + 10L * seed);
        cluster.kill(leader);
        cluster.await(
                () -> {
                    assertThat(cluster.directory().poolRows().stream()
                                    .mapToInt(PoolRow::getUnits)
                                    .sum())
                            .isIn(12_000, 60_000);
                    return first.isDone();
                },
                60_000);
        cluster.wipe(leader);
        cluster.start(leader);
        cluster.insist(client, Edits.fleet(60_000, 4));
        cluster.await(
                () -> cluster.nodes().stream()
                        .allMatch(node -> node.units.values().stream()
                                        .mapToInt(List::size)
                                        .sum()
                                == 60_000),
                20_000);
        assertThat(cluster.node(leader).units).isEqualTo(cluster.node(client).units);
    }

    @Test
    void aSnapshotTakenInTheMiddleOfAChangeLetsAnotherReplicaFinishIt() {
        var founding = CatalogContents.founding(List.of(Cluster.address(0)));
        var draft = new CatalogDraft(founding);
        draft.pool("p0").setSettings(Pools.defaults("p0", 1));
        IntStream.range(0, 40_000)
                .forEach(i -> draft.enrol(
                        "p0", Unit.newBuilder().setName("unit-number-" + i).build()));
        var entries = CatalogState.entries(draft.delta().orElseThrow());
        var first = new CatalogState(founding, (_, _) -> {});
        var second = new CatalogState(founding, (_, _) -> {});
        entries.subList(0, 2).forEach(entry -> first.apply(1, entry));
        second.restore(first.snapshot());
        assertThat(second.contents().units()).isEmpty();
        entries.subList(2, entries.size()).forEach(entry -> second.apply(1, entry));
        first.restore(second.snapshot());
        assertThat(first.contents().units().count()).isEqualTo(40_000);
    }
}
