package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.hosting.PoolHost;
import tidewell.catalog.lead.LeaderDoubt;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.Outcome.Status;
import tidewell.catalog.wire.UnitQuery;
import tidewell.replication.VouchWord;

/** The catalog's members restart while node 3, which is none, is silent. */
@Tag("slow")
class StartOfAllTest {
    private static final List<Integer> MEMBERS = List.of(0, 1, 2);

    private Cluster cluster;

    @BeforeEach
    void found(@TempDir Path root) {
        cluster = new Cluster(root, 4, 1);
        cluster.insist(0, Edits.pools(8000));
        cluster.run(3_000);
    }

    @Test
    void membersOnOldDisksChangeNothingUntilTheyHaveRegainedWhatASilentNodeKnows() {
        List<Runnable> oldDisks = MEMBERS.stream().map(cluster::copyDisk).toList();
        cluster.insist(0, Edits.pools(8001));
        cluster.run(3_000);
        cluster.cutOff = Set.of(3);
        restart(MEMBERS, oldDisks);
        cluster.run(2 * NodeCensus.DEAD_MILLIS);

        assertThat(enrol().getProblem()).contains("hear from nodes [3]", "vouch");

        cluster.cutOff = Set.of();
        cluster.run(30_000);
        assertThat(cluster.ask(0, Edits.pools(8001)).getCountsMap()).isEqualTo(Map.of("unchanged", 1));
        assertThat(enrol().getStatus()).isEqualTo(Status.DONE);
    }

    @Test
    void aMemberThatRanOnButWasCutOffDoesNotSpeakForTwoOldDisks() {
        List<Runnable> oldDisks = Stream.of(0, 1).map(cluster::copyDisk).toList();
        cluster.cutOff = Set.of(2);
        cluster.insist(0, Edits.pools(8001));
        cluster.run(1_000);
        cluster.cutOff = Set.of(3);
        restart(List.of(0, 1), oldDisks);
        cluster.run(30_000);

        assertThat(enrol().getProblem()).contains("hear from nodes [3]");
    }

    @Test
    void aChangeOfLeaderDoesNotEndTheWait() {
        restartWithoutNode3();
        cluster.cutOff = Set.of(cluster.leader());
        cluster.run(10_000);
        cluster.cutOff = Set.of();
        cluster.run(10_000);

        assertThat(enrol().getProblem()).contains("hear from nodes [3]");
    }

    @Test
    void theLeaderSaysWhatItWaitsForAndListsNothing() {
        restartWithoutNode3();

        assertThat(cluster.node(cluster.leader()).catalog.doubt())
                .contains(new LeaderDoubt(List.of(3), List.of(), List.of(), MEMBERS));
        assertNothingIsListed();
    }

    @Test
    void wordsForMostOfTheDisksEndTheWait() {
        restartWithoutNode3();

        var waited = cluster.node(0).catalog.vouch(VouchWord.FOR_THE_DISK);
        cluster.run(1_000);
        assertThat(waited).isCompletedWithValue(true);
        assertThat(enrol().getStatus()).isEqualTo(Status.UNAVAILABLE);
        cluster.vouch(List.of(1));
        assertThat(enrol().getStatus()).isEqualTo(Status.DONE);
        assertThat(cluster.nodes()).allMatch(node -> node.catalog.doubt().isEmpty());
    }

    @Test
    void aNodeThatIsBeingRemovedIsNotWaitedFor() {
        cluster.kill(3);
        cluster.insist(0, Edits.state(3, NodeRow.State.LEAVING));
        restartWithoutNode3();

        assertThat(enrol().getStatus()).isEqualTo(Status.DONE);
    }

    @Test
    void membersThatRestartInTurnWaitForNobody() {
        cluster.kill(3);
        for (int member : List.of(0, 1, 2, 0, 1, 2)) {
            restart(List.of(member), List.of());
            cluster.run(5_000);
        }

        assertThat(enrol().getStatus()).isEqualTo(Status.DONE);
    }

    @Test
    void nothingIsConfirmedOrSavedBeforeAPoolsLogThatAloneKnowsMoreIsHeard() {
        List<Integer> all = List.of(0, 1, 2, 3);
        List<Runnable> oldDisks = all.stream().map(cluster::copyDisk).toList();
        cluster.insist(0, Edits.pools(8001));
        cluster.logged.put("p0", cluster.directory().version());
        cluster.leaderless.add("p0");
        restart(all, oldDisks);
        cluster.run(30_000);

        assertThat(enrol().getProblem()).contains("a coordinator of [p0]", "vouch");
        assertNothingIsListed();

        cluster.leaderless.clear();
        assertThat(enrol().getProblem()).contains("log of p0", "restore");
    }

    @Test
    void norWhileADiskHasTheLogOfAPoolThatNoListHas() {
        List<Integer> all = List.of(0, 1, 2, 3);
        List<Runnable> oldDisks = all.stream().map(cluster::copyDisk).toList();
        cluster.insist(0, Edits.pools(8000, 7000));
        cluster.logsOnDisk.put(3, List.of("p0", "p1"));
        restart(all, oldDisks);
        cluster.run(30_000);

        assertThat(enrol().getProblem()).contains("p1 on node 3", "restore");
        assertNothingIsListed();

        cluster.vouch(MEMBERS);
        assertThat(enrol().getStatus()).isEqualTo(Status.DONE);
    }

    @Test
    void norWhileAPoolsLogIsOnANodeWhereNoListHasIt() {
        int other = IntStream.range(0, 4)
                .filter(node -> !hostsOfP0().contains(node))
                .findAny()
                .orElseThrow();
        cluster.logsOnDisk.put(other, List.of("p0"));
        restart(List.of(0, 1, 2, 3), List.of());
        cluster.run(30_000);

        assertThat(enrol().getProblem()).contains("p0 on node " + other);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNodeThatAReplicaHasLeftDoesNotStartItAnew(boolean noteIsDamaged) {
        int former = hostsOfP0().getFirst();
        List<Integer> all = List.of(0, 1, 2, 3);
        List<Runnable> oldDisks = all.stream().map(cluster::copyDisk).toList();
        cluster.insist(0, Edits.state(former, NodeRow.State.DRAINING));
        cluster.await(() -> !hostsOfP0().contains(former), 120_000);
        cluster.run(3_000);
        hostsOfP0().forEach(host -> cluster.logsOnDisk.put(host, List.of("p0")));
        cluster.onlyCatalogsGoBack = true;
        if (noteIsDamaged) {
            cluster.departures.put(former, new HashMap<>(Map.of("p0", new PoolHost.Departure.Unreadable())));
        }
        restart(all, oldDisks);
        cluster.run(3_000);

        assertThat(cluster.node(former).hosted).doesNotContainKey("p0");
    }

    private List<Integer> hostsOfP0() {
        return List.copyOf(Directory.hosts(cluster.directory().poolRow("p0").orElseThrow()));
    }

    @Test
    void aLogWhereItBelongsRaisesNoDoubtThoughItsNodeHasLostItsCopy() {
        int host = hostsOfP0().getLast();
        cluster.logsOnDisk.put(host, List.of("p0"));
        cluster.wipe(host);
        restart(List.of(0, 1, 2, 3), List.of());

        assertThat(enrol().getStatus()).isEqualTo(Status.DONE);
    }

    @Test
    void aChangeWaitsForThePoolsElections() {
        cluster.leaderless.add("p0");
        restart(List.of(0, 1, 2, 3), List.of());
        cluster.run(5_000);
        var outcome = cluster.node(0).catalog.submit(Edits.pools(8001).build());
        cluster.run(3_000);
        assertThat(outcome).isNotDone();

        cluster.leaderless.clear();

        cluster.await(outcome::isDone, 3_000);
        assertThat(outcome.join().getStatus()).isEqualTo(Status.DONE);
    }

    /** It goes on only once the catalog has given it a leap. */
    @Test
    void aDamagedOnlyReplicaIsNotWaitedFor() {
        cluster.leaderless.add("p0");
        cluster.damaged.add("p0");
        restart(List.of(0, 1, 2, 3), List.of());

        assertThat(enrol().getStatus()).isEqualTo(Status.DONE);
    }

    @Test
    void wordsForTheDisksEndTheWaitForAPoolToo() {
        cluster.leaderless.add("p0");
        restart(MEMBERS, List.of());

        cluster.vouch(MEMBERS);

        assertThat(enrol().getStatus()).isEqualTo(Status.DONE);
    }

    /** But for their witnesses, the members read and hear just what those of a sound cluster of four do. */
    @Test
    void nothingIsConfirmedWhileOnlyANodeThatTheOldDisksDoNotListKnowsMore() {
        List<Integer> listed = List.of(0, 1, 2, 3);
        List<Runnable> oldDisks = listed.stream().map(cluster::copyDisk).toList();
        cluster.start(4);
        cluster.insist(0, Edits.add(4));
        cluster.run(10_000);
        cluster.cutOff = Set.of(4);
        restart(listed, oldDisks);
        cluster.run(30_000);

        assertThat(enrol().getStatus()).isEqualTo(Status.UNAVAILABLE);
        cluster.cutOff = Set.of();
        cluster.run(60_000);
        assertThat(enrol().getStatus()).isEqualTo(Status.DONE);
    }

    private void assertNothingIsListed() {
        var confirmed = cluster.node(0).catalog.confirm();
        cluster.await(confirmed::isDone, 30_000);
        assertThat(confirmed.join().getStatus()).isEqualTo(Status.UNAVAILABLE);
        assertThat(List.of(
                        CatalogRequest.newBuilder().setSurvey(true),
                        CatalogRequest.newBuilder().setFindUnit("u"),
                        CatalogRequest.newBuilder()
                                .setListUnits(UnitQuery.newBuilder().setPool("p0")),
                        Edits.pools(8000)))
                .allSatisfy(request ->
                        assertThat(cluster.ask(0, request).getStatus()).isEqualTo(Status.UNAVAILABLE));
    }

    private void restartWithoutNode3() {
        cluster.kill(3);
        restart(MEMBERS, List.of());
        cluster.run(10_000);
    }

    private void restart(List<Integer> nodes, List<Runnable> disks) {
        nodes.forEach(cluster::kill);
        disks.forEach(Runnable::run);
        nodes.forEach(cluster::start);
    }

    private Outcome enrol() {
        return cluster.ask(0, Edits.units(Stream.of(Edits.unit("u", "p0"))));
    }
}
