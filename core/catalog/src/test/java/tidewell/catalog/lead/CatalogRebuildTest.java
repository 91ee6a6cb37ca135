package tidewell.catalog.lead;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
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
import tidewell.catalog.Cluster;
import tidewell.catalog.Edits;
import tidewell.catalog.EveryJobEndsTest;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.Delta;
import tidewell.catalog.wire.FoundUnit;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.UnitQuery;
import tidewell.protocol.log.Unit;

/**
 * Every member of the catalog's group loses its disk. Node 3 is no member, and holds a replica of every pool and shard.
 * Two histories take a wrong word for the old disks.
 */
@Tag("slow")
class CatalogRebuildTest {
    private static final List<Integer> MEMBERS = List.of(0, 1, 2);

    private Cluster cluster;

    @BeforeEach
    void enrol(@TempDir Path root) {
        cluster = new Cluster(root, 4, 1);
        cluster.insist(0, Edits.pools(8000, 7000));
        cluster.insist(0, Edits.replicas("p0", 4));
        cluster.insist(0, Edits.replicas("p1", 4));
        cluster.insist(0, Edits.fleet(3_000, 2));
        cluster.insist(0, Edits.shards("p0", 2));
        cluster.await(() -> EveryJobEndsTest.settled(cluster), 120_000);
        cluster.insist(0, Edits.units(IntStream.range(3_000, 4_000).mapToObj(n -> Edits.unit("u" + n, "p0"))));
        cluster.run(3_000);
    }

    @Test
    void everyUnitComesBackInItsSlotAndATransferThatWaitedEnds() {
        cluster.stalled.add("p1");
        cluster.insist(0, Edits.move("u1", "p0"));
        cluster.run(3_000);
        List<FoundUnit> before = units();
        assertThat(before).anyMatch(unit -> unit.getRow().hasTransfer()).hasSize(4_000);

        loseTheMembersDisks();
        cluster.run(30_000);

        assertThat(units()).isEqualTo(before);
        cluster.stalled.clear();
        cluster.await(() -> cluster.directory().poolRow("p1").orElseThrow().getTransfers() == 0, 60_000);
        assertThat(cluster.directory().poolRow("p0").orElseThrow().getUnits()).isEqualTo(2_501);
    }

    @Test
    void membersOnOldDisksRegainWhatCameSince() {
        List<Runnable> oldDisks = MEMBERS.stream().map(cluster::copyDisk).toList();
        cluster.insist(0, Edits.units(IntStream.range(4_000, 5_000).mapToObj(n -> Edits.unit("u" + n, "p1"))));
        cluster.insist(0, Edits.pools(8000, 7000, 6000));
        cluster.run(3_000);
        List<FoundUnit> before = units();

        MEMBERS.forEach(cluster::kill);
        oldDisks.forEach(Runnable::run);
        MEMBERS.forEach(cluster::start);
        cluster.run(30_000);

        assertThat(units()).hasSize(5_000).isEqualTo(before);
        assertThat(cluster.insist(0, Edits.pools(8000, 7000, 6000)).getCountsMap())
                .isEqualTo(Map.of("unchanged", 3));
    }

    @Test
    void itWaitsForANodeThatMayKnowMoreAndNamesIt() {
        cluster.insist(0, Edits.add(4));
        cluster.run(3_000);

        loseTheMembersDisks();
        cluster.run(30_000);

        assertThat(change().getProblem()).contains("start nodes [4]");
        cluster.start(4);
        cluster.run(30_000);
        assertThat(change().getStatus()).isEqualTo(Outcome.Status.DONE);
    }

    /** It starts between two of the leader's calls, and so is heard before it is asked. */
    @Test
    void itBeginsThoughTheOnlyNodeThatKnowsMoreStartsLate() {
        rollBackUnseen(() -> cluster.insist(0, Edits.pools(8000, 7001)));
        cluster.kill(3);
        cluster.cutOff = Set.of();
        cluster.run(6_050 - cluster.nowMillis() % 1_000);

        cluster.start(3);
        cluster.run(30_000);

        assertThat(cluster.ask(0, Edits.pools(8000, 7001)).getCountsMap()).isEqualTo(Map.of("unchanged", 2));
    }

    @Test
    void itFollowsOnFromOldDisksThoughOtherLeadersMadeTheLostVersions() {
        rollBackUnseen(() -> {
            for (String name : List.of("lost1", "lost2")) {
                int leader = cluster.leader();
                cluster.kill(leader);
                cluster.insist(3, enrolment(name));
                cluster.start(leader);
                cluster.run(10_000);
            }
        });

        cluster.cutOff = Set.of();
        cluster.run(30_000);

        assertThat(names()).contains("lost1", "lost2");
    }

    @Test
    void aChangeThatWasConfirmedOnTheOldDisksIsNotOverwritten() {
        rollBackUnseen("lost1", "lost2", "lost3");
        cluster.vouch(MEMBERS);
        cluster.insist(0, enrolment("since"));

        cluster.cutOff = Set.of();
        cluster.run(30_000);

        assertThat(change().getProblem()).contains("not of one history", "restore");
    }

    /** The reconciler's note of the silent node has taken the number of the version that enrolled the unit. */
    @Test
    void aVersionWithTwoMeaningsIsNotTakenForOne() {
        rollBackUnseen(() -> {
            cluster.insist(0, enrolment("lost"));
            cluster.insist(0, Edits.pools(8000, 7001));
            cluster.insist(0, Edits.pools(8000, 7002));
        });
        cluster.vouch(MEMBERS);
        cluster.run(25_000);

        cluster.cutOff = Set.of();
        cluster.run(30_000);

        assertThat(change().getProblem()).contains("not of one history", "restore");
    }

    @Test
    void aCatalogThatHasOvertakenItsLostVersionsUnseenFindsOut() {
        rollBackUnseen("lost");
        cluster.vouch(MEMBERS);
        cluster.insist(0, enrolment("since1"));
        cluster.insist(0, enrolment("since2"));

        cluster.cutOff = Set.of();
        cluster.run(30_000);

        assertThat(change().getStatus()).isEqualTo(Outcome.Status.UNAVAILABLE);
    }

    @Test
    void theNodeThatKnowsMoreTakesNothingOfTheOtherHistory() {
        rollBackUnseen("lost");
        cluster.vouch(MEMBERS);
        Delta directory = cluster.node(3).catalog.directory().since(0);
        List<Unit> units = cluster.node(3).units.get("p1");
        Stream.of("since1", "since2").forEach(name -> cluster.insist(0, enrolment(name)));

        cluster.cutOff = Set.of();
        cluster.run(30_000);

        assertThat(cluster.node(3).catalog.directory().since(0)).isEqualTo(directory);
        assertThat(cluster.node(3).units.get("p1")).isEqualTo(units);
        assertThat(change().getProblem()).contains("nodes [3]", "not of one history");
    }

    /** Both histories wrote the pool's last page at one version. */
    @Test
    void aPageOfTheOtherHistoryIsNotTakenForTheOneOfThatVersion() {
        rollBackUnseen("lost");
        cluster.vouch(MEMBERS);
        cluster.insist(0, enrolment("since"));
        assertThat(cluster.directory().version())
                .isEqualTo(cluster.node(3).catalog.directory().version());

        cluster.kill(3);
        cluster.cutOff = Set.of();
        cluster.start(3);
        cluster.run(30_000);

        assertThat(cluster.node(3).units.getOrDefault("p1", List.of()))
                .extracting(Unit::getName)
                .doesNotContain("since");
        assertThat(change().getProblem()).contains("not of one history");
    }

    @Test
    void theOtherHistoryIsFoundThoughItHasHadManyLeaders() {
        rollBackUnseen("lost");
        for (int n = 0; n < 20; n++) {
            MEMBERS.forEach(cluster::kill);
            MEMBERS.forEach(cluster::start);
            cluster.vouch(MEMBERS);
            cluster.insist(0, enrolment("since" + n));
        }

        cluster.cutOff = Set.of();
        cluster.run(5_000);

        assertThat(change().getProblem()).contains("not of one history");
    }

    @Test
    void changesGoOnOnceTheNodeOfTheOtherHistoryIsEmptied() {
        rollBackUnseen("lost");
        cluster.vouch(MEMBERS);
        Stream.of("since1", "since2").forEach(name -> cluster.insist(0, enrolment(name)));
        cluster.cutOff = Set.of();
        cluster.run(5_000);

        cluster.kill(3);
        cluster.wipe(3);
        cluster.start(3);
        cluster.run(5_000);

        assertThat(change().getStatus()).isEqualTo(Outcome.Status.DONE);
    }

    @Test
    void aHostThatRestartsKeepsItsPagesThoughTheMembersOfferOlderOnes() {
        rollBackUnseen("lost");
        cluster.kill(3);
        cluster.cutOff = Set.of();
        cluster.start(3);
        cluster.run(30_000);

        assertThat(names()).contains("lost").hasSize(4_001);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aVersionThatOnlyAPoolsLogRemembersIsMissed(int changesOfAnotherPool) {
        Runnable oldCopy = cluster.copyDisk(3);
        rollBackUnseen("lost");
        if (changesOfAnotherPool > 0) {
            cluster.vouch(MEMBERS);
        }
        for (int change = 1; change <= changesOfAnotherPool; change++) {
            cluster.insist(0, Edits.pools(8000 + change));
        }
        cluster.logged.putAll(cluster.node(3).defined);
        cluster.kill(3);
        oldCopy.run();
        cluster.cutOff = Set.of();
        cluster.start(3);
        cluster.run(30_000);

        assertThat(change().getProblem()).contains("log of p1", "restore");
    }

    /** No enrolment would reach that pool, and a backup would pair its record with the wrong units. */
    @Test
    void nothingIsConfirmedOrListedWhileAPoolsLogDisputesItsDefinition() {
        cluster.disputing.add("p1");
        cluster.run(1_000);

        assertThat(cluster.ask(0, enrolment("new")).getProblem()).contains("log of p1", "restore");
        assertThat(cluster.ask(
                                0,
                                CatalogRequest.newBuilder()
                                        .setListUnits(UnitQuery.newBuilder().setPool("p1")))
                        .getStatus())
                .isEqualTo(Outcome.Status.UNAVAILABLE);
    }

    @Test
    void aFormerMemberBringsNoLogOfBeforeTheRebuildBack() {
        cluster.start(4);
        cluster.insist(0, Edits.add(4));
        cluster.await(() -> EveryJobEndsTest.settled(cluster), 600_000);
        assertThat(cluster.directory().seats()).hasSize(5);
        cluster.insist(0, Edits.state(4, NodeRow.State.DRAINING));
        cluster.await(() -> EveryJobEndsTest.settled(cluster), 600_000);
        cluster.run(3_000);
        assertThat(cluster.directory().seats()).isEqualTo(MEMBERS);
        loseTheMembersDisks();
        cluster.run(60_000);

        cluster.insist(0, Edits.state(4, NodeRow.State.ACTIVE));
        cluster.run(60_000);
        cluster.insist(0, enrolment("since"));
        cluster.kill(0);
        cluster.kill(1);
        cluster.run(10_000);

        assertThat(cluster.ask(4, enrolment("since")).getCountsMap()).isEqualTo(Map.of("unchanged", 1));
    }

    @Test
    void aPoolWhoseUnitsNoNodeRemembersIsNamedAndNothingChanges() {
        cluster.damage(3, "pages");
        restartTheLastHost();

        assertThat(change().getProblem()).contains("pool p0", "restore");
    }

    @Test
    void unitsComeBackThoughTheirLastHostHasRestartedToo() {
        List<FoundUnit> before = units();

        restartTheLastHost();

        assertThat(units()).isEqualTo(before);
        assertThat(change().getStatus()).isEqualTo(Outcome.Status.DONE);
    }

    @Test
    void aGroupThatHasChangedItsMembersComesBackFromEmptyDisks() {
        cluster.start(4);
        cluster.insist(0, Edits.replace(0, 4));
        cluster.await(() -> EveryJobEndsTest.settled(cluster), 600_000);
        cluster.kill(0);
        cluster.run(3_000);
        List<Integer> members = cluster.directory().seats();
        List<FoundUnit> before = units();

        members.forEach(cluster::kill);
        members.forEach(cluster::wipe);
        members.forEach(cluster::start);
        cluster.run(60_000);

        assertThat(units()).isEqualTo(before);
        assertThat(cluster.ask(1, Edits.pools(1, 2, 3)).getStatus()).isEqualTo(Outcome.Status.DONE);
    }

    private void rollBackUnseen(String... lostUnits) {
        rollBackUnseen(() -> Stream.of(lostUnits).forEach(name -> cluster.insist(0, enrolment(name))));
    }

    /** The members go back to before the changes, and do not hear node 3. */
    private void rollBackUnseen(Runnable changes) {
        List<Runnable> oldDisks = MEMBERS.stream().map(cluster::copyDisk).toList();
        changes.run();
        cluster.run(3_000);
        cluster.cutOff = Set.of(3);
        MEMBERS.forEach(cluster::kill);
        oldDisks.forEach(Runnable::run);
        MEMBERS.forEach(cluster::start);
    }

    private static CatalogRequest.Builder enrolment(String name) {
        return Edits.units(Stream.of(Edits.unit(name, "p1")));
    }

    private List<String> names() {
        return units().stream().map(unit -> unit.getRow().getUnit().getName()).toList();
    }

    private void restartTheLastHost() {
        cluster.kill(3);
        loseTheMembersDisks();
        cluster.start(3);
        cluster.run(30_000);
    }

    private void loseTheMembersDisks() {
        MEMBERS.forEach(cluster::kill);
        MEMBERS.forEach(cluster::wipe);
        MEMBERS.forEach(cluster::start);
    }

    private Outcome change() {
        return cluster.ask(0, Edits.pools(1, 2, 3));
    }

    private List<FoundUnit> units() {
        var units = new ArrayList<FoundUnit>();
        for (String pool : List.of("p0", "p1")) {
            for (var page = unitsFrom(pool, 0);
                    !page.isEmpty();
                    page = unitsFrom(pool, page.getLast().getRow().getUnit().getSlot() + 1)) {
                units.addAll(page);
            }
        }
        return units;
    }

    private List<FoundUnit> unitsFrom(String pool, int slot) {
        var query = UnitQuery.newBuilder().setPool(pool).setFromSlot(slot);
        return cluster.insist(1, CatalogRequest.newBuilder().setListUnits(query))
                .getUnitsList();
    }
}
