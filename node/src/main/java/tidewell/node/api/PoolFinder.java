package tidewell.node.api;

import java.net.URI;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import tidewell.catalog.Catalog;
import tidewell.catalog.directory.NodeAddress;
import tidewell.catalog.directory.Placement;
import tidewell.catalog.wire.Outcome;
import tidewell.common.TextFiles;
import tidewell.node.peer.Calls;
import tidewell.web.HttpException;
import tidewell.web.Request;

/** Finds the pool that a request names. */
public final class PoolFinder {
    static final String UNINFORMED = "this node knows no such pool, and cannot reach the catalog now: try another";

    /** Short enough for a target to be answered in time. */
    private static final long CONFIRM_MILLIS = 1_000;

    private final Catalog catalog;
    private final Calls calls;
    private final Function<NodeAddress, URI> httpAddress;

    public PoolFinder(Catalog catalog, Calls calls, Function<NodeAddress, URI> httpAddress) {
        this.catalog = catalog;
        this.calls = calls;
        this.httpAddress = httpAddress;
    }

    /** Empty if this node cannot tell yet. A pool that is known not to exist is a 404. */
    Optional<Placement> find(Request request) {
        String pool = request.path("pool");
        boolean current = catalog.directory().pool(pool).isEmpty() && catalog.informed() && confirmed();
        Optional<Placement> placement = catalog.directory().pool(pool);
        if (placement.isEmpty() && current) {
            throw HttpException.notFound("there is no pool " + TextFiles.quote(pool) + ": GET /v1/pools lists them");
        }
        return placement;
    }

    /** The same, for a request that is answered with 503 until this node can tell. */
    public Placement require(Request request) {
        return find(request).orElseThrow(() -> HttpException.unavailable(UNINFORMED));
    }

    /** The pool may have been created a moment ago. */
    private boolean confirmed() {
        return catalog.confirm()
                .thenApply(outcome -> outcome.getStatus() == Outcome.Status.DONE)
                .completeOnTimeout(false, CONFIRM_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }

    /** The answer to a read of a pool that this node cannot serve: a redirect to another replica. */
    public HttpException elsewhere(Request request) {
        Placement placement = require(request);
        if (placement.replicas().contains(calls.self())) {
            // Two replicas that are both starting would otherwise send a client to and fro.
            return HttpException.unavailable("this node's replica of the pool is starting: try again, or another node");
        }
        int node = calls.nearestFirst(placement.replicas()).getFirst();
        return HttpException.redirect(
                request.at(httpAddress.apply(catalog.directory().node(node).orElseThrow())));
    }
}
