package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.directory.Placement;
import tidewell.catalog.placement.CoordinatorBalancer;
import tidewell.catalog.placement.Mover;
import tidewell.catalog.placement.NodeLoads;
import tidewell.catalog.wire.NodeRow.State;
import tidewell.catalog.wire.Poll;
import tidewell.catalog.wire.PoolRow;
import tidewell.protocol.log.Unit;

@Tag("slow")
class MembershipTest {
    @TempDir
    Path root;

    private Cluster cluster(int nodes) {
        var cluster = new Cluster(root, nodes, 1);
        cluster.insist(0, Edits.pools(8000, 7000, 6000, 5000, 4000, 3000, 2000, 1000));
        cluster.run(3_000);
        return cluster;
    }

    private static State state(Cluster cluster, int node) {
        return cluster.directory().nodeRow(node).orElseThrow().getState();
    }

    private static List<Integer> voters(Cluster cluster) {
        return cluster.node(cluster.leader()).catalog.seatStatus().orElseThrow().voters();
    }

    @Test
    void anAddedNodeTakesItsShareAndTheCatalogGrowsToFive() {
        var cluster = cluster(3);
        for (int node : List.of(3, 4)) {
            cluster.start(node);
            cluster.insist(0, Edits.add(node));
            cluster.await(() -> state(cluster, node) == State.ACTIVE, 120_000);
        }
        var loads = new NodeLoads(cluster.directory());
        var each = IntStream.range(0, 5).mapToLong(loads::on).summaryStatistics();
        assertThat(each.getMax() / each.getAverage()).isLessThan(1.15);
        assertThat(voters(cluster)).containsExactlyInAnyOrder(0, 1, 2, 3, 4);
    }

    @Test
    void aDeadNodeIsReplacedInEveryPoolAndInTheCatalog() {
        var cluster = cluster(3);
        cluster.kill(0);
        cluster.start(3);
        var replace = Edits.add(3);
        replace.getNodesBuilder().putStates(0, State.LEAVING);
        cluster.insist(1, replace);
        cluster.await(() -> state(cluster, 0) == State.REMOVED, 120_000);
        assertThat(cluster.directory().pools())
                .allSatisfy(pool -> assertThat(pool.members()).containsExactlyInAnyOrder(1, 2, 3));
        assertThat(voters(cluster)).containsExactlyInAnyOrder(1, 2, 3);
        assertThat(cluster.insist(1, replace).getCountsMap()).isEqualTo(Map.of("unchanged", 2));
        assertThat(cluster.insist(1, Edits.add(0)).getProblem()).contains("never used twice");
    }

    @Test
    void aReplicaKeepsItsShardsAndDataUntilItsSuccessorIsWhole() {
        var cluster = cluster(4);
        var before = cluster.directory().pools().stream().map(Placement::layout).toList();
        cluster.nodes().forEach(node -> node.whole = false);
        cluster.insist(1, Edits.state(0, State.DRAINING));
        cluster.run(60_000);
        assertThat(cluster.directory().poolRows()).anyMatch(PoolRow::hasMove);
        assertThat(cluster.directory().pools().stream().map(Placement::layout)).isEqualTo(before);
        assertThat(cluster.node(0).dropped).isEmpty();

        cluster.nodes().forEach(node -> node.whole = true);
        cluster.await(() -> cluster.node(0).hosted.isEmpty(), 120_000);
        assertThat(cluster.directory().pools()).allMatch(pool -> pool.joined(0));
    }

    @Test
    void aLeaverStaysAMemberWhileUnitsRelinkAndNeverCoordinatesThen() {
        var cluster = cluster(4);
        String pool = cluster.coordinators.entrySet().stream()
                .filter(entry -> entry.getValue() == 0)
                .findAny()
                .orElseThrow()
                .getKey();
        cluster.insist(1, Edits.state(0, State.DRAINING));
        cluster.await(
                () -> !cluster.directory().pool(pool).orElseThrow().replicas().contains(0), 60_000);
        assertThat(cluster.coordinators.get(pool)).isNotZero();
        long relinking = cluster.await(
                () -> !cluster.directory().pool(pool).orElseThrow().members().contains(0), 60_000);
        assertThat(relinking).isGreaterThanOrEqualTo(Mover.RELINK_MILLIS);
    }

    @Test
    void aCopyToANodeThatDiedIsCalledOffByRemovingIt() {
        var cluster = cluster(3);
        cluster.start(3);
        cluster.node(3).whole = false;
        cluster.insist(0, Edits.add(3));
        cluster.await(() -> !cluster.node(3).hosted.isEmpty(), 10_000);
        cluster.kill(3);
        cluster.insist(0, Edits.state(3, State.LEAVING));
        cluster.await(() -> state(cluster, 3) == State.REMOVED, 30_000);
        assertThat(cluster.directory().pools())
                .allSatisfy(pool -> assertThat(pool.members()).containsExactlyInAnyOrder(0, 1, 2));
    }

    @Test
    void aRemovalGoesOnWhenTheCatalogsLeaderIsTheOneToGo() {
        var cluster = cluster(6);
        int leader = cluster.leader();
        cluster.lossShare = 0.02;
        cluster.insist(5, Edits.state(leader, State.LEAVING));
        cluster.await(() -> state(cluster, leader) == State.REMOVED, 120_000);
        assertThat(voters(cluster)).hasSize(5).doesNotContain(leader);
    }

    @Test
    void aPoolGrowsToFiveReplicasAndShrinksToThree() {
        var cluster = cluster(5);
        for (int count : List.of(5, 3)) {
            cluster.insist(0, Edits.replicas("p3", count));
            cluster.await(
                    () -> cluster.nodes().stream()
                                            .filter(node -> node.hosted.containsKey("p3"))
                                            .count()
                                    == count
                            && cluster.directory()
                                            .pool("p3")
                                            .orElseThrow()
                                            .replicas()
                                            .size()
                                    == count,
                    120_000);
        }
        assertThat(cluster.directory().pool("p3").orElseThrow().members())
                .hasSize(3)
                .contains(cluster.coordinators.get("p3"));
    }

    @Test
    void newPoolsAvoidANodeThatHasBeenDownForAWhile() {
        var cluster = new Cluster(root, 4, 1);
        cluster.run(3_000);
        cluster.kill(3);
        cluster.run(NodeCensus.ABSENT_MILLIS + 1_000);
        assertThat(cluster.insist(0, Edits.pools(40, 30, 20, 10)).getWarningsList())
                .isEmpty();
        assertThat(cluster.directory().pools())
                .hasSize(4)
                .noneMatch(pool -> pool.members().contains(3));
    }

    @Test
    void aCatalogThatLostItsHistoryChangesNothingAndDropsNothing() {
        var cluster = cluster(4);
        var before = Map.copyOf(cluster.node(3).hosted);
        for (int member : List.of(0, 1, 2)) {
            cluster.kill(member);
            cluster.wipe(member);
        }
        List.of(0, 1, 2).forEach(cluster::start);
        cluster.run(5_000);
        assertThat(cluster.ask(0, Edits.pools(1, 2, 3)).getProblem()).contains("lost their disks");
        assertThat(cluster.node(3).hosted).isEqualTo(before).isNotEmpty();
    }

    @Test
    void aCatalogThatLostItsHistoryTakesChangesAgainFromWhatTheOtherNodesHold() {
        var cluster = cluster(4);
        for (int member : List.of(0, 1, 2)) {
            cluster.kill(member);
            cluster.wipe(member);
        }
        List.of(0, 1, 2).forEach(cluster::start);
        cluster.run(60_000);

        assertThat(cluster.ask(0, Edits.pools(1, 2, 3)).getProblem()).isEmpty();
    }

    @Test
    void aNodeFindsTheClusterAfterEveryFounderHasGone() {
        var cluster = cluster(3);
        for (int founder = 0; founder < 3; founder++) {
            int old = founder;
            cluster.start(old + 3);
            var replace = Edits.add(old + 3);
            replace.getNodesBuilder().putStates(old, State.LEAVING);
            cluster.insist(2, replace);
            cluster.await(() -> state(cluster, old) == State.REMOVED, 120_000);
            cluster.kill(old);
        }
        cluster.run(3_000);
        cluster.kill(4);
        cluster.wipe(4);
        cluster.start(4);
        cluster.await(() -> cluster.node(4).hosted.size() == 8, 5_000);
        cluster.start(6);
        cluster.insist(4, Edits.add(6));
        cluster.await(() -> state(cluster, 6) == State.ACTIVE, 120_000);
        assertThat(cluster.node(6).hosted).isNotEmpty();
    }

    @Test
    void aDrainThatWouldLeaveTooFewNodesIsRefused() {
        var cluster = cluster(3);
        assertThat(cluster.insist(0, Edits.state(2, State.DRAINING)).getProblem())
                .contains("only 2 nodes would be left");
        assertThat(state(cluster, 2)).isEqualTo(State.ACTIVE);
    }

    @Test
    void coordinatorsLeaveARestingNodeAtOnceAndReturnOnlyAfterACalmMinute() {
        var cluster = cluster(3);
        cluster.insist(0, Edits.state(2, State.RESTING));
        cluster.await(() -> !cluster.coordinators.containsValue(2), 2_000);
        cluster.insist(0, Edits.state(2, State.ACTIVE));
        cluster.node(1).whole = false;
        cluster.run(3 * CoordinatorBalancer.CALM_MILLIS);
        assertThat(cluster.coordinators).doesNotContainValue(2);

        cluster.node(1).whole = true;
        assertThat(cluster.await(() -> cluster.coordinators.containsValue(2), 90_000))
                .isGreaterThan(CoordinatorBalancer.CALM_MILLIS - 1_000);
        cluster.run(120_000);
        var spread = Map.copyOf(cluster.coordinators);
        cluster.run(120_000);
        assertThat(cluster.coordinators).isEqualTo(spread);
    }

    @Test
    void aNodeGetsBackItsShareOfManySmallPools() {
        var cluster = cluster(3);
        cluster.insist(0, Edits.pools(LongStream.generate(() -> 400).limit(120).toArray()));
        cluster.run(10_000);
        cluster.insist(0, Edits.state(2, State.RESTING));
        cluster.await(() -> !cluster.coordinators.containsValue(2), 10_000);
        cluster.insist(0, Edits.state(2, State.ACTIVE));

        cluster.run(2 * CoordinatorBalancer.CALM_MILLIS);
        assertThat(Collections.frequency(cluster.coordinators.values(), 2)).isBetween(36, 40);
    }

    @Test
    void aNodeThatStaysStarvedHandsPoolsToThoseWithRoomAndGetsThemBackOnlyWithRoomOfItsOwn() {
        var cluster = cluster(3);
        cluster.insist(0, Edits.pools(LongStream.generate(() -> 400).limit(120).toArray()));
        cluster.run(10_000);
        var before = Map.copyOf(cluster.coordinators);
        cluster.node(1).processor = Poll.Processor.STRAINED;
        cluster.node(2).processor = Poll.Processor.STARVED;
        cluster.run(7_000);
        assertThat(cluster.coordinators).as("after a takeover's worth of time").isEqualTo(before);

        cluster.run(4_000);
        var relieved = Map.copyOf(cluster.coordinators);
        assertThat(before.keySet())
                .filteredOn(pool -> !Objects.equals(before.get(pool), relieved.get(pool)))
                .hasSizeBetween(11, 12)
                .allMatch(pool -> Objects.equals(before.get(pool), 2) && Objects.equals(relieved.get(pool), 0));

        cluster.node(2).processor = Poll.Processor.STRAINED;
        cluster.run(2 * CoordinatorBalancer.CALM_MILLIS);
        assertThat(Collections.frequency(cluster.coordinators.values(), 2))
                .isEqualTo(Collections.frequency(relieved.values(), 2));

        cluster.node(2).processor = Poll.Processor.AT_EASE;
        cluster.run(CoordinatorBalancer.CALM_MILLIS);
        assertThat(Collections.frequency(cluster.coordinators.values(), 2)).isBetween(36, 42);
    }

    @Test
    void noPoolMovesWhileAllNodesAreStarved() {
        var cluster = cluster(3);
        cluster.insist(0, Edits.pools(LongStream.generate(() -> 400).limit(12).toArray()));
        cluster.run(10_000);
        var before = Map.copyOf(cluster.coordinators);
        IntStream.range(0, 3).forEach(node -> cluster.node(node).processor = Poll.Processor.STARVED);
        cluster.run(30_000);

        assertThat(cluster.coordinators).isEqualTo(before);
    }

    @Test
    void aMovedUnitIsEnrolledOnlyAfterItsOldPoolHasLoggedTheRetirementAndTheHoldIsOver() {
        var cluster = cluster(3);
        cluster.insist(0, Edits.fleet(16, 8));
        cluster.stalled.add("p0");
        assertThat(cluster.insist(0, Edits.move("u0", "p1")).getCountsMap()).isEqualTo(Map.of("moved", 1));
        cluster.run(60_000);
        var units = cluster.node(0).units;
        assertThat(Objects.requireNonNull(units.get("p0")).getFirst().getStanding())
                .isEqualTo(Unit.Standing.RETIRED);
        assertThat(units.get("p1")).hasSize(2);

        cluster.stalled.clear();
        assertThat(cluster.await(() -> Objects.requireNonNull(units.get("p1")).size() == 3, 20_000))
                .isGreaterThan(13_000);
        assertThat(Objects.requireNonNull(units.get("p1")).getLast())
                .extracting(Unit::getName, Unit::getSlot, Unit::getStanding)
                .containsExactly("u0", 2, Unit.Standing.ACTIVE);
        assertThat(cluster.insist(0, Edits.units(Stream.of(Edits.unit("u0", "p1"))))
                        .getCountsMap())
                .isEqualTo(Map.of("unchanged", 1));
    }

    @Test
    void aUnitThatComesBackToAPoolIsEnrolledWithItsLastSlotThere() {
        var cluster = cluster(3);
        cluster.insist(0, Edits.fleet(16, 8));
        for (String pool : List.of("p1", "p0", "p1", "p0")) {
            cluster.insist(0, Edits.units(Stream.of(Edits.unit("u0", pool))));
            cluster.run(30_000);
        }
        var units = cluster.node(0).units;
        assertThat(units.get("p0")).map(MembershipTest::formerSlot).containsExactly(-1, -1, 0, 2);
        assertThat(units.get("p1")).map(MembershipTest::formerSlot).containsExactly(-1, -1, -1, 2);
        assertThat(units.get("p0")).map(Unit::getHasLaterSlot).containsExactly(true, false, true, false);
        assertThat(units.get("p1")).map(Unit::getHasLaterSlot).containsExactly(false, false, true, false);
    }

    private static int formerSlot(Unit unit) {
        return unit.hasFormerSlot() ? unit.getFormerSlot() : -1;
    }
}
