package tidewell.node;

import java.util.List;
import java.util.stream.Stream;
import tidewell.catalog.Catalog;
import tidewell.catalog.directory.NodeAddress;
import tidewell.node.pool.HostedPools;
import tidewell.replication.ReplicaStatus;

/** Whom a starting node must hear to have all that the cluster has revoked. It goes by the restart rule of its logs. */
record RevocationSources(Catalog catalog, HostedPools pools) {
    /** By rising number. */
    List<Integer> nodes() {
        return catalog.directory().nodes().stream().map(NodeAddress::id).toList();
    }

    /**
     * Each of these is enough: the voters of a log that has passed the rule, of which only a minority may have lost anything.
     * An only voter has asked nobody, so it takes all nodes. So does a node that its witness keeps from starting any log.
     */
    List<List<Integer>> circles() {
        List<Integer> awaited = catalog.awaitedNodes();
        if (!awaited.isEmpty()) {
            return List.of(awaited);
        }
        return Stream.concat(
                        catalog.seatStatus().stream(),
                        pools.all().stream()
                                .flatMap(pool -> pool.sighting().stream())
                                .map(seen -> seen.log()))
                .filter(log -> log.phase() != ReplicaStatus.Phase.ASKING
                        && !log.voters().isEmpty())
                .map(log -> log.voters().size() > 1 ? log.voters() : nodes())
                .distinct()
                .toList();
    }

    /** Those that are informed first. */
    List<Integer> members() {
        return catalog.directory().seats();
    }
}
