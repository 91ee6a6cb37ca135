package tidewell.catalog.placement;

import java.util.List;
import java.util.Optional;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.Lineups;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.PoolRow;

/** What a census says of one group's replicas. */
record GroupHealth(Directory directory, NodeCensus census, PoolRow pool) {
    boolean ready(int node) {
        return census.ready(pool, node);
    }

    boolean stays(int node) {
        return directory.nodeRow(node).filter(Directory::stays).isPresent();
    }

    /** It is not worth waiting for: its node or disk is dead, or the node is to be emptied and does not serve. */
    boolean isLost(int node) {
        return census.needsReplacing(node) || (!stays(node) && (census.absent(node) || census.failing(pool, node)));
    }

    List<Integer> lost() {
        return pool.getReplicasList().stream().filter(this::isLost).toList();
    }

    /** The group can copy nothing until some of its nodes are back. */
    boolean lostMajority() {
        var voters = Lineups.of(pool).voters();
        return 2 * voters.stream().filter(census::dead).count() >= voters.size();
    }

    boolean readyOrLost(List<Integer> nodes) {
        return nodes.stream().allMatch(node -> ready(node) || isLost(node));
    }

    boolean allReady() {
        return pool.getReplicasList().stream().allMatch(this::ready);
    }

    /** The copy under way replaces a lost replica. */
    boolean isMending() {
        return pool.getMove().hasReplaces() && isLost(pool.getMove().getReplaces());
    }

    /** Unless a person asked for it, never in a site that has its share, so the loss of a whole site sets off no copying. */
    Optional<Integer> homeInPlaceOf(int lost, NodeLoads loads) {
        return loads.homeFor(pool, Optional.of(lost), census.homes(directory))
                .filter(home -> !stays(lost) || loads.sites().moved(pool.getReplicasList(), lost, home) <= 0);
    }
}
