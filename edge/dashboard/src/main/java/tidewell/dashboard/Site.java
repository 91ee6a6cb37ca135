package tidewell.dashboard;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tidewell.dispatch.status.PoolStatus;
import tidewell.protocol.log.Notice;

/** What the dashboard needs from the node that serves it. Any thread may call, and no method may wait. */
public interface Site {
    /** A replica's status as it was a moment ago. */
    record Seen(PoolStatus status, long ageMillis) {}

    record Heard(String pool, Notice notice, long ageMillis) {}

    /** As {@code /v1/ready} judges it. Shards count, and so do replicas that have no status yet. */
    record Readiness(boolean ready, int replicas, int replicasBehind) {}

    int self();

    Readiness readiness();

    /** The HTTP address of every node of the cluster, by its id. */
    Map<Integer, URI> nodes();

    /** Every pool of the cluster. */
    List<String> pools();

    /** The replicas on this node. */
    List<Seen> replicas();

    /** The notices of those replicas that are still kept, newest first. */
    List<Heard> notices();

    /** Another node's {@link Dashboard#view}. It must fail within about a second if that node does not answer. */
    CompletableFuture<NodeView> ask(int node, NodeView.Question question);
}
