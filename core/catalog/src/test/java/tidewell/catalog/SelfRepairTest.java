package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.catalog.directory.Placement;
import tidewell.catalog.placement.NodeLoads;
import tidewell.catalog.placement.Sites;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.NodeRow.State;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.PoolRow;

/** What the catalog mends with no command: dead replicas, and groups that have too much in one site. */
@Tag("slow")
class SelfRepairTest {
    private static final List<String> THREE_SITES = List.of("a", "a", "a", "a", "b", "b", "c", "c");

    @TempDir
    Path root;

    private Cluster cluster(int nodes, List<String> sites) {
        var cluster = new Cluster(root, nodes, 1, sites);
        cluster.insist(0, Edits.pools(8000, 7000, 6000, 5000, 4000, 3000, 2000, 1000));
        cluster.run(3_000);
        return cluster;
    }

    private static Stream<List<Integer>> groups(Cluster cluster) {
        var voters = cluster.node(cluster.leader())
                .catalog
                .seatStatus()
                .orElseThrow()
                .voters();
        return Stream.concat(cluster.directory().pools().stream().map(Placement::members), Stream.of(voters));
    }

    private static void assertAnySiteCanBeLost(Cluster cluster, List<String> sites) {
        assertThat(groups(cluster))
                .allSatisfy(group -> sites.forEach(lost -> assertThat(2
                                * group.stream()
                                        .filter(node -> !sites.get(node).equals(lost))
                                        .count())
                        .as("%s without site %s", group, lost)
                        .isGreaterThan(group.size())));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aNodeThatStaysDeadIsReplacedWithinFiveMinutesAndTwoCopiesAtATime(int dead) {
        var cluster = cluster(4, List.of());
        cluster.kill(dead);

        for (int second = 0; second < 300; second++) {
            cluster.run(1_000);
            var loads = new NodeLoads(cluster.directory());
            assertThat(cluster.directory().nodes()).allMatch(node -> loads.copiesTo(node.id()) <= 2);
        }

        assertThat(groups(cluster))
                .allSatisfy(group -> assertThat(group).hasSize(3).doesNotContain(dead));
        cluster.start(dead);
        cluster.await(
                () -> !cluster.node(dead).dropped.isEmpty()
                        && cluster.node(dead).hosted.isEmpty(),
                10_000);
    }

    @Test
    void aNewLeaderCallsNoNodeSilentThatHasOnlyNotFoundItYet() {
        var cluster = cluster(7, List.of());
        int dead = cluster.leader();
        cluster.kill(dead);
        cluster.node(1).catalog.disconnected(dead);
        cluster.node(2).catalog.disconnected(dead);
        cluster.node(3).catalog.disconnected(dead);

        var survey = cluster.insist(1, CatalogRequest.newBuilder().setSurvey(true));

        assertThat(survey.getNodesList()).allMatch(node -> node.getHeard() || node.getId() == dead);
    }

    @Test
    void absencesThatEndMoveNothingHoweverManyThereAre() {
        var cluster = cluster(4, List.of());
        var before = cluster.directory().poolRows();

        for (int round = 0; round < 3; round++) {
            cluster.kill(1);
            cluster.run(170_000);
            cluster.start(1);
            cluster.run(3_000);
        }

        assertThat(cluster.directory().poolRows()).isEqualTo(before);
    }

    @Test
    void everyGroupOutlivesAnyOneSiteAsItIsPlacedResizedAndMoved() {
        var cluster = cluster(8, THREE_SITES);
        cluster.run(5_000);
        assertAnySiteCanBeLost(cluster, THREE_SITES);

        for (var change : List.of(
                Edits.replicas("p0", 5),
                Edits.replicas("p0", 3),
                Edits.state(4, State.DRAINING),
                Edits.state(4, State.FILLING))) {
            cluster.insist(0, change);
            cluster.run(90_000);
            assertThat(cluster.directory().poolRows()).noneMatch(PoolRow::hasMove);
            assertAnySiteCanBeLost(cluster, THREE_SITES);
        }
    }

    @Test
    void groupsSpreadOntoAThirdSiteOnceThereIsOne() {
        var sites = List.of("a", "a", "b", "c");
        var cluster = cluster(3, sites);
        assertThat(new Sites(cluster.directory()).exposedIn(cluster.directory()))
                .hasSize(9);

        cluster.start(3);
        cluster.insist(0, Edits.add(3));
        cluster.run(90_000);

        assertAnySiteCanBeLost(cluster, sites);
        assertThat(new Sites(cluster.directory()).exposedIn(cluster.directory()))
                .isEmpty();
    }

    @Test
    void aDeadNodeIsReplacedWithinItsSiteAndADeadSiteIsWaitedFor() {
        var cluster = cluster(8, THREE_SITES);
        cluster.kill(6);
        cluster.run(300_000);
        assertThat(groups(cluster)).noneMatch(group -> group.contains(6));
        assertAnySiteCanBeLost(cluster, THREE_SITES);
        var before = cluster.directory().poolRows();

        cluster.kill(7);
        cluster.run(300_000);

        assertThat(cluster.directory().poolRows()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void anEmptyClusterIsFoundedAnewByTheNodesThatRun(int replaced) {
        var cluster = new Cluster(root, 3, 1);
        for (int node = 0; node < replaced; node++) {
            cluster.kill(node);
            cluster.start(3 + node);
        }
        cluster.run(5_000);

        cluster.nodes().forEach(node -> node.catalog.refound());
        cluster.insist(3, CatalogRequest.newBuilder().setEnlist(true));
        cluster.insist(3, Edits.pools(1000));
        cluster.run(5_000);

        assertThat(groups(cluster))
                .allSatisfy(group -> assertThat(group).containsExactlyInAnyOrder(replaced, replaced + 1, replaced + 2));
    }

    @Test
    void aFounderThatStartsJustAsTheWordArrivesJoinsThem() {
        var cluster = new Cluster(root, 3, 1);
        List.of(0, 1).forEach(cluster::kill);
        cluster.run(5_000);
        cluster.node(2).catalog.refound();
        cluster.run(500);

        cluster.start(0);
        cluster.node(0).catalog.refound();
        cluster.start(1);
        cluster.insist(0, Edits.pools(1000));
        cluster.run(5_000);

        assertThat(groups(cluster))
                .isNotEmpty()
                .allSatisfy(group -> assertThat(group).containsExactlyInAnyOrder(0, 1, 2));
    }

    @Test
    void nothingIsFoundedAnewWhileANodeThatRunsHasData() {
        var cluster = cluster(3, List.of());
        List.of(0, 1).forEach(cluster::kill);
        cluster.wipe(0);
        cluster.start(0);
        cluster.run(1_000);

        cluster.node(0).catalog.refound();

        assertThat(cluster.ask(0, CatalogRequest.newBuilder().setEnlist(true)).getStatus())
                .isEqualTo(Outcome.Status.UNAVAILABLE);
    }
}
