package tidewell.catalog;

import java.util.ArrayList;
import java.util.List;
import tidewell.catalog.wire.Move.Stage;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.PoolRow;
import tidewell.replication.Lineup;

/**
 * Who should vote in each Raft group. It is always an odd number: with an even one, a site that has only its share of the
 * replicas could hold half the votes.
 */
final class Lineups {
    private Lineups() {}

    /** A successor gets its vote only as the leaver is released, and a group that grows gains two votes at once. */
    static Lineup of(PoolRow pool) {
        var move = pool.getMove();
        var seats = new ArrayList<>(pool.getReplicasList());
        if (move.getVoting()) {
            seats.add(move.getNode());
        } else if (move.getStage() == Stage.RELINKING && move.hasSuccessor()) {
            seats.set(seats.indexOf(move.getSuccessor()), move.getNode());
        }
        List<Integer> voters = List.copyOf(seats.subList(0, Directory.largestOddUpTo(seats.size())));
        List<Integer> leavers = move.getStage() == Stage.RELEASING ? List.of(move.getNode()) : List.of();
        List<Integer> learners = Directory.hosts(pool).stream()
                .filter(node -> !voters.contains(node) && !leavers.contains(node))
                .toList();
        return new Lineup(voters, learners, leavers);
    }

    /** Those that are released wait for every member, but for one that is known to be away. */
    static Lineup ofCatalog(Directory directory) {
        List<NodeRow> nodes = directory.nodeRows();
        boolean away = nodes.stream().anyMatch(row -> row.getSeat() == NodeRow.Seat.MEMBER && row.getSilentMs() > 0);
        List<Integer> leavers = nodes.stream()
                .filter(row -> away && row.getSeat() == NodeRow.Seat.RELEASED)
                .map(NodeRow::getId)
                .toList();
        return new Lineup(directory.seats(), List.of(), leavers);
    }
}
