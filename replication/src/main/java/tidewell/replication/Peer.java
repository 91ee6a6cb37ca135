package tidewell.replication;

import io.microraft.RaftEndpoint;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.ReplicatedLog;

/** A node, as MicroRaft names it. */
record Peer(int node) implements RaftEndpoint {
    static final Peer NOBODY = new Peer(ReplicatedLog.NOBODY);

    static int nodeOf(@Nullable RaftEndpoint endpoint) {
        return endpoint instanceof Peer peer ? peer.node : ReplicatedLog.NOBODY;
    }

    static List<Integer> nodesOf(Collection<RaftEndpoint> endpoints) {
        return endpoints.stream()
                .filter(endpoint -> !endpoint.equals(NOBODY))
                .map(Peer::nodeOf)
                .toList();
    }

    static List<RaftEndpoint> of(Collection<Integer> nodes) {
        return nodes.stream().<RaftEndpoint>map(Peer::new).toList();
    }

    @Override
    public Object getId() {
        return node;
    }
}
