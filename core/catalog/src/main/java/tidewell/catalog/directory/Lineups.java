package tidewell.catalog.directory;

import java.util.List;
import tidewell.catalog.wire.Move.Stage;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.PoolRowOrBuilder;
import tidewell.replication.model.Lineup;

/**
 * Who should vote in each Raft group. A move never makes their number even for long: a site that has only its share of the
 * replicas could then hold half the votes.
 */
public final class Lineups {
    private Lineups() {}

    /** A successor gets its vote only as the leaver is released, and a group that grows gains two votes at once. */
    public static Lineup of(PoolRow pool) {
        var move = pool.getMove();
        List<Integer> voters = pool.hasMove() && move.getStage() == Stage.COPYING && !move.getWaits()
                ? Directory.hosts(pool)
                : counted(pool).stream()
                        .map(node -> move.hasSuccessor() && node == move.getSuccessor() ? move.getNode() : node)
                        .toList();
        List<Integer> leavers = move.getStage() == Stage.RELEASING ? List.of(move.getNode()) : List.of();
        List<Integer> learners = Directory.hosts(pool).stream()
                .filter(node -> !voters.contains(node) && !leavers.contains(node))
                .toList();
        return new Lineup(voters, learners, leavers, version(pool));
    }

    /** The last that changed the group's placement. A busy pool's row changes faster than any node can follow, and this does not. */
    public static long version(PoolRowOrBuilder pool) {
        return pool.getPlacementVersion() > 0 ? pool.getPlacementVersion() : pool.getVersion();
    }

    public static boolean arePlacedAlike(PoolRowOrBuilder one, PoolRowOrBuilder other) {
        return placement(one).equals(placement(other));
    }

    private static List<Object> placement(PoolRowOrBuilder pool) {
        return List.of(
                pool.getFoundersList(),
                pool.getDepartedFoundersList(),
                pool.getFounding(),
                pool.getReplicasList(),
                pool.getLastWaits(),
                pool.hasMove(),
                pool.getMove(),
                pool.getLayoutVersion());
    }

    /** The replicas of which a commit takes a majority. */
    public static List<Integer> counted(PoolRow pool) {
        int count = pool.getReplicasCount();
        return pool.getReplicasList().subList(0, pool.getLastWaits() ? Directory.largestOddUpTo(count) : count);
    }

    /** Whether a group that has this many replicas is only passing an even size. */
    public static boolean passesEven(PoolRow pool, int replicas) {
        return replicas % 2 == 0 && replicas != pool.getWantedReplicas();
    }

    /** Those that are released wait for every member, but for one that is known to be away. */
    public static Lineup ofCatalog(Directory directory) {
        List<NodeRow> nodes = directory.nodeRows();
        boolean away = nodes.stream().anyMatch(row -> row.getSeat() == NodeRow.Seat.MEMBER && row.getSilentMs() > 0);
        List<Integer> leavers = nodes.stream()
                .filter(row -> away && row.getSeat() == NodeRow.Seat.RELEASED)
                .map(NodeRow::getId)
                .toList();
        return new Lineup(directory.seats(), List.of(), leavers, directory.version());
    }
}
