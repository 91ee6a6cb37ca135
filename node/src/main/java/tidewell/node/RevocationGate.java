package tidewell.node;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tidewell.catalog.Catalog;
import tidewell.node.api.TargetRoute;
import tidewell.web.Access;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;
import tidewell.web.identity.Identity;

/** Until a starting node knows what is revoked, any client may be, and gets only what cannot wait. */
final class RevocationGate {
    /** A node that is cut off must still warn its operator. The routes keep those warnings bare. */
    private static final Set<String> OPEN = Set.of("/v1/health", "/v1/notices", "/v1/verdicts", "/v1/alarms");

    private static final String VOUCH = "/v1/nodes/{node}/vouch";

    private final int self;
    private final RevocationPoll poll;
    private final Catalog catalog;

    RevocationGate(int self, RevocationPoll poll, Catalog catalog) {
        this.self = self;
        this.poll = poll;
        this.catalog = catalog;
    }

    Router before(Router open) {
        var gated = new Router();
        for (Router.Route route : open.routes()) {
            gated.add(route.with(request -> {
                if (!poll.informed().isDone() && isOwnVouch(route.path(), request)) {
                    poll.vouch();
                    // An empty catalog that was vouched for would wait for a majority, and no restore could found it
                    // anew.
                    if (catalog.directory().version() == 0) {
                        return Response.json(
                                Map.of("node", self, "pools", List.of(), "catalog", true, "damaged", false));
                    }
                }
                if (poll.informed().isDone() || admits(route.path(), request)) {
                    return route.handler().handle(request);
                }
                return route.access() == Access.OPERATE
                        ? TargetRoute.unavailable(refusal())
                        : Response.error(503, refusal());
            }));
        }
        return gated;
    }

    private boolean isOwnVouch(String path, Request request) {
        return path.equals(VOUCH) && request.identity().equals(Identity.node(self)) && request.pathLong("node") == self;
    }

    private boolean admits(String path, Request request) {
        return request.identity().equals(Identity.node(self)) || OPEN.contains(path);
    }

    private String refusal() {
        return ("node %d has started, and serves nobody until its peers have told it which certificates are revoked."
                                + " Ask another node, or start those that are down. On its machine, `tidewell status` and"
                                + " `tidewell vouch %1$d` work with its own folder under --tls.")
                        .formatted(self)
                + catalog.waits().stream()
                        .map(wait -> " Also, " + wait.problem() + ". " + wait.action())
                        .collect(Collectors.joining());
    }
}
