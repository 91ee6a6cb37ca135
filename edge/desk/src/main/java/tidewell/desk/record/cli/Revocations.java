package tidewell.desk.record.cli;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import tidewell.web.NodeClient;
import tools.jackson.databind.JsonNode;

/** The serial numbers of the certificates that a cluster has revoked. */
final class Revocations {
    private static final String ROUTE = "/v1/revocations";

    /** They fit a request of JSON. */
    private static final int SERIALS_AT_ONCE = 1_000;

    private Revocations() {}

    static List<String> of(NodeClient client) {
        return client.get(ROUTE, JsonNode.class)
                .path("serials")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
    }

    /** Returns the nodes that did not take them all. */
    static Set<Integer> spread(NodeClient client, Collection<String> serials) {
        var lacking = new TreeSet<Integer>();
        serials.stream()
                .gather(Gatherers.windowFixed(SERIALS_AT_ONCE))
                .forEach(some -> client.post(ROUTE, Map.of("serials", some), JsonNode.class)
                        .path("not_on")
                        .forEach(node -> lacking.add(node.asInt())));
        return lacking;
    }
}
