package tidewell.dashboard;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tidewell.dispatch.PoolStatus;
import tidewell.protocol.log.Notice;

/** What the dashboard needs from the node that serves it. Any thread may call, and no method may wait. */
public interface Site {
    /** A replica's status as it was a moment ago. */
    record Seen(PoolStatus status, long ageMillis) {}

    record Heard(String pool, Notice notice, long ageMillis) {}

    int self();

    /** The HTTP address of every node of the cluster, by its id. */
    Map<Integer, URI> nodes();

    /** Every pool of the cluster. */
    List<String> pools();

    /** The replicas on this node. */
    List<Seen> replicas();

    /** The newest notices of those replicas, at most this many. */
    List<Heard> notices(int most);

    /** Another node's {@link Dashboard#view}. It must fail within about a second if that node does not answer. */
    CompletableFuture<NodeView> ask(int node, int historySeconds);
}
