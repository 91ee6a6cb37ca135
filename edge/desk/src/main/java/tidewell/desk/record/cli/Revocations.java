package tidewell.desk.record.cli;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import tidewell.common.InputException;
import tidewell.web.NodeClient;
import tidewell.web.identity.Revocation;
import tidewell.web.identity.Serials;
import tools.jackson.databind.JsonNode;

/** The certificates that a cluster has revoked, each as the text of a {@link Revocation}. */
final class Revocations {
    private static final String ROUTE = "/v1/revocations";

    /** They fit a request of JSON. */
    private static final int CHARACTERS_AT_ONCE = 24_000;

    private Revocations() {}

    static List<String> of(NodeClient client) {
        return client.get(ROUTE, Serials.class).revocations().stream()
                .map(Revocation::toString)
                .toList();
    }

    /** Returns the nodes that did not take them all. */
    static Set<Integer> spread(NodeClient client, Collection<String> texts) {
        List<Revocation> all = texts.stream()
                .map(text -> Revocation.parse(text)
                        .orElseThrow(() -> new InputException("the backup's revocation " + text + " cannot be read")))
                .toList();
        int longest = all.stream().mapToInt(it -> it.toString().length()).max().orElse(1);
        var lacking = new TreeSet<Integer>();
        all.stream()
                .gather(Gatherers.windowFixed(Math.ceilDiv(CHARACTERS_AT_ONCE, longest)))
                .forEach(some -> client.post(ROUTE, Serials.of(some), JsonNode.class)
                        .path("not_on")
                        .forEach(node -> lacking.add(node.asInt())));
        return lacking;
    }
}
