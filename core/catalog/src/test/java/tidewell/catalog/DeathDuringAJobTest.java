package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.Lineups;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.placement.NodeLoads;
import tidewell.catalog.wire.Move.Stage;
import tidewell.catalog.wire.NodeRow.State;
import tidewell.catalog.wire.PoolRow;
import tidewell.replication.VouchWord;

/** Nodes die for good at chosen moments. Every pool is a real log. */
@Tag("slow")
class DeathDuringAJobTest {
    private static final long MENDED_MILLIS = 300_000;

    @TempDir
    Path root;

    private Cluster empty(int nodes, String... sites) {
        var cluster = new Cluster(root, nodes, 1, List.of(sites));
        cluster.realLogs = true;
        cluster.run(3_000);
        return cluster;
    }

    private static Cluster withPools(Cluster cluster, int pools) {
        cluster.insist(
                0, Edits.pools(IntStream.range(0, pools).mapToLong(_ -> 1000).toArray()));
        cluster.run(5_000);
        return cluster;
    }

    private static PoolRow row(Cluster cluster) {
        return cluster.directory().poolRow("p0").orElseThrow();
    }

    private static State state(Cluster cluster, int node) {
        return cluster.directory().nodeRow(node).orElseThrow().getState();
    }

    private static boolean hosts(Cluster cluster, int node) {
        return cluster.directory().poolRows().stream()
                .anyMatch(pool -> Directory.hosts(pool).contains(node));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatDiesWhileAnotherFillsIsReplaced(boolean removed) {
        var cluster = withPools(empty(3), 6);
        cluster.start(3);
        cluster.node(3).whole = false;
        cluster.insist(0, Edits.add(3));
        cluster.run(3_000);
        var leavers = cluster.directory().poolRows().stream()
                .filter(PoolRow::hasMove)
                .map(pool -> pool.getMove().getReplaces())
                .toList();
        assertThat(leavers).hasSize(2);
        int dead = IntStream.range(0, 3)
                .filter(node -> !leavers.contains(node))
                .max()
                .orElseThrow();
        cluster.crash(dead);
        cluster.run(3_000);
        cluster.node(3).whole = true;
        if (removed) {
            cluster.insist(3, Edits.state(dead, State.LEAVING));
        }

        cluster.await(
                () -> !hosts(cluster, dead) && state(cluster, 3) == State.ACTIVE, removed ? 60_000 : MENDED_MILLIS);
    }

    @Test
    void aCopyThatIsCalledOffEndsThoughAReplicaIsDead() {
        var cluster = withPools(empty(6), 1);
        var homes = row(cluster).getReplicasList();
        cluster.crash(homes.get(2));
        cluster.run(3_000);
        cluster.insist(homes.get(0), Edits.state(homes.get(1), State.DRAINING));
        cluster.run(5_000);
        cluster.insist(homes.get(0), Edits.state(homes.get(1), State.ACTIVE));

        cluster.insist(homes.get(0), Edits.state(row(cluster).getMove().getNode(), State.DRAINING));

        cluster.await(() -> !row(cluster).hasMove(), 5_000);
    }

    @Test
    void mendingTakesThePlaceOfSlowCopiesToTheSameNode() {
        var cluster = withPools(empty(5, "a", "b", "c", "c", "c"), 6);
        cluster.insist(0, Edits.state(4, State.DRAINING));
        cluster.await(() -> !hosts(cluster, 4), 60_000);
        cluster.node(4).whole = false;
        cluster.insist(0, Edits.state(4, State.FILLING));
        cluster.insist(0, Edits.state(2, State.DRAINING));
        cluster.run(5_000);
        assertThat(new NodeLoads(cluster.directory()).copiesTo(4)).isEqualTo(2);

        cluster.crash(3);
        cluster.run(NodeCensus.DEAD_MILLIS + 10_000);

        assertThat(cluster.directory().poolRows())
                .filteredOn(NodeLoads::copying)
                .hasSize(2)
                .allMatch(pool -> pool.getMove().getReplaces() == 3);
    }

    @Test
    void aNodeIsRemovedWhileAnotherSiteIsDownForGood() {
        var cluster = withPools(empty(3, "a", "b", "c", "c"), 2);
        cluster.start(3);
        cluster.node(3).whole = false;
        cluster.insist(1, Edits.replace(2, 3));
        cluster.run(3_000);
        cluster.crash(0);
        cluster.node(3).whole = true;

        cluster.await(() -> state(cluster, 2) == State.REMOVED, MENDED_MILLIS);

        assertThat(cluster.commits("p0", 5_000)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPoolOutlivesTheSiteInWhichItsReplicaMoves(boolean relinking) {
        var cluster = withPools(empty(3, "a", "b", "c", "c"), 1);
        cluster.start(3);
        cluster.node(3).whole = relinking;
        cluster.insist(0, Edits.replace(2, 3));
        cluster.await(
                () -> row(cluster).hasMove()
                        && row(cluster).getMove().getStage() == (relinking ? Stage.RELINKING : Stage.COPYING),
                20_000);
        cluster.run(3_000);

        cluster.kill(2);
        cluster.kill(3);

        assertThat(cluster.commits("p0", 10_000)).isTrue();
    }

    @Test
    void aPoolOutlivesASiteWhileItsFifthReplicaIsCopied() {
        var sites = List.of("a", "b", "c", "a", "b");
        var cluster = withPools(empty(5, sites.toArray(String[]::new)), 1);
        cluster.insist(0, Edits.replicas("p0", 5));
        cluster.await(() -> row(cluster).getReplicasCount() == 4, 20_000);
        cluster.nodes()
                .forEach(node -> node.whole = row(cluster).getReplicasList().contains(node.id));
        cluster.run(10_000);
        String lost = sites.get(row(cluster).getReplicas(3));

        IntStream.range(0, 5).filter(node -> sites.get(node).equals(lost)).forEach(cluster::kill);

        assertThat(cluster.commits("p0", 10_000)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 5})
    void aPoolIsListedAsLargerOnlyOnceACommitTakesAMajorityOfThatSize(int size) {
        var cluster = withPools(empty(1), 1);
        List<Integer> added = IntStream.range(1, size == 2 ? 2 : 7).boxed().toList();
        added.forEach(node -> cluster.insist(0, Edits.add(node)));
        cluster.insist(0, Edits.replicas("p0", size));

        added.forEach(cluster::start);
        cluster.await(() -> Lineups.counted(row(cluster)).size() == size, 60_000);
        Lineups.counted(row(cluster)).subList(size / 2, size).forEach(cluster::crash);

        assertThat(cluster.commits("p0", 60_000)).isFalse();
    }

    @Test
    void aPoolThatGrowsWhileNodesDieIsNeverListedAsLargerThanItsVotersMakeIt() {
        var cluster = withPools(empty(7), 1);
        int survivor = row(cluster).getReplicas(0);
        cluster.crash(row(cluster).getReplicas(2));
        cluster.run(3_000);
        cluster.insist(survivor, Edits.replicas("p0", 5));
        cluster.await(() -> row(cluster).getReplicasCount() == 4, MENDED_MILLIS);

        cluster.crash(row(cluster).getReplicas(3));

        cluster.await(() -> Lineups.counted(row(cluster)).size() == 5, MENDED_MILLIS);
        assertThat(cluster.node(survivor).log("p0").orElseThrow().voters()).hasSizeGreaterThanOrEqualTo(4);
    }

    @Test
    void aPoolThatGrowsIsMendedWithinTheDeadNodesSite() {
        var cluster = withPools(empty(6, "a", "b", "c", "a", "b", "c"), 1);
        cluster.crash(2);

        cluster.insist(0, Edits.replicas("p0", 5));

        cluster.await(() -> !hosts(cluster, 2) && row(cluster).getReplicasCount() == 5, MENDED_MILLIS);
    }

    /** Each newcomer dies once it is listed, or after the time that this could take. */
    @Test
    void aPoolThatGrowsWhileItsReplicasDieIsNotListedWithMoreThanItsCommitsRestOn() {
        var cluster = withPools(empty(7), 1);
        var dead = new HashSet<Integer>();
        for (int size = 3; size <= 5; size++) {
            int desk = IntStream.range(0, 7)
                    .filter(node -> !dead.contains(node))
                    .findFirst()
                    .orElseThrow();
            cluster.insist(desk, Edits.replicas("p0", size));
            cluster.run(30_000);
            int last = row(cluster).getReplicasList().getLast();
            dead.add(last);
            cluster.crash(last);
            cluster.run(5_000);

            var listed = row(cluster).getReplicasList();
            boolean mostAreDead = 2 * listed.stream().filter(dead::contains).count() > listed.size();
            assertThat(mostAreDead && cluster.commits("p0", 5_000))
                    .as("on %s, without %s", listed, dead)
                    .isFalse();
        }
    }

    @Test
    void aLeaverKeepsItsPlaceIfItsSuccessorDiesBeforeItVotes() {
        var cluster = withPools(empty(2), 1);
        int leaver = 1;
        cluster.start(2);
        cluster.insist(0, Edits.replace(leaver, 2));
        cluster.await(() -> row(cluster).getMove().getStage() == Stage.RELINKING, 20_000);

        cluster.crash(2);
        cluster.start(3);
        cluster.insist(0, Edits.replace(2, 3));

        cluster.await(() -> !hosts(cluster, leaver), MENDED_MILLIS);
        assertThat(cluster.commits("p0", 5_000)).isTrue();
    }

    @Test
    void poolsThatArePlacedOnANodeWhichJustDiedStart() {
        var cluster = empty(5);
        cluster.crash(4);

        withPools(cluster, 3);

        assertThat(hosts(cluster, 4)).isTrue();
        assertThat(List.of("p0", "p1", "p2")).allMatch(pool -> cluster.commits(pool, 20_000));
    }

    @Test
    void aPoolThatHasStartedIsNeverFoundedAgain() {
        var cluster = withPools(empty(7), 1);
        var founders = row(cluster).getFoundersList();
        founders.forEach(cluster::kill);
        founders.subList(0, 2).forEach(cluster::wipe);
        founders.subList(0, 2).forEach(cluster::start);
        var _ = cluster.node(3).catalog.vouch(VouchWord.FOR_THE_DISK);

        cluster.run(MENDED_MILLIS);

        assertThat(row(cluster).getFoundersList()).isEqualTo(founders);
        assertThat(cluster.commits("p0", 5_000)).isFalse();
    }

    @Test
    void aDeadNodeIsReplacedThoughTheCatalogChangesItsLeaderEveryMinute() {
        var cluster = withPools(empty(6), 4);
        cluster.kill(5);

        for (int minute = 0; minute < 5; minute++) {
            cluster.run(58_000);
            int leader = cluster.leader();
            cluster.crash(leader);
            cluster.run(2_000);
            cluster.start(leader);
        }

        assertThat(hosts(cluster, 5)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEmptyDiskRejoinsWithNoLeaderOnceTheOtherFoundersAreReplaced(boolean blackout) {
        var cluster = withPools(empty(3), 1);
        for (int founder : List.of(1, 2)) {
            cluster.start(founder + 2);
            cluster.insist(0, Edits.replace(founder, founder + 2));
            cluster.await(() -> state(cluster, founder) == State.REMOVED, 60_000);
            cluster.kill(founder);
        }
        cluster.crash(4);
        if (blackout) {
            List.of(0, 3).forEach(cluster::kill);
            List.of(3, 4).forEach(cluster::start);
        }
        cluster.kill(0);
        cluster.wipe(0);
        cluster.run(5_000);

        cluster.start(0);

        cluster.await(() -> cluster.node(0).hosted.containsKey("p0"), 3_000);
        assertThat(cluster.commits("p0", 10_000)).isEqualTo(blackout);
    }
}
