package tidewell.replication.model;

import io.microraft.RaftEndpoint;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.ReplicatedLog;

/** A node, as MicroRaft names it. */
public record Peer(int node) implements RaftEndpoint {
    public static final Peer NOBODY = new Peer(ReplicatedLog.NOBODY);

    public static int nodeOf(@Nullable RaftEndpoint endpoint) {
        return endpoint instanceof Peer peer ? peer.node : ReplicatedLog.NOBODY;
    }

    public static List<Integer> nodesOf(Collection<RaftEndpoint> endpoints) {
        return endpoints.stream()
                .filter(endpoint -> !endpoint.equals(NOBODY))
                .map(Peer::nodeOf)
                .toList();
    }

    /**
     * MicroRaft commits on half of four or six voters. One more, who never answers, makes every quorum a true majority
     * of the real ones. It is neither stored nor sent, since {@link #nodesOf} leaves it out.
     */
    static List<RaftEndpoint> padded(Collection<Integer> nodes, int voters) {
        boolean even = voters > 2 && voters % 2 == 0;
        return Stream.concat(nodes.stream().<RaftEndpoint>map(Peer::new), even ? Stream.of(NOBODY) : Stream.empty())
                .toList();
    }

    @Override
    public Object getId() {
        return node;
    }
}
