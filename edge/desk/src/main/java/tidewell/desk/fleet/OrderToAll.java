package tidewell.desk.fleet;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidewell.common.InputException;
import tidewell.settlement.query.Parallel;
import tidewell.web.NodeClient;

/**
 * Stops every pool, and resumes those that were stopped this way. A pool that someone had stopped by itself keeps that
 * order through both, since its reason may still hold. Neither needs the catalog.
 */
record OrderToAll(NodeClient client, PrintWriter out, PrintWriter err) {
    /** It begins the reason of each such stop. */
    private static final String MARK = "all pools";

    private enum Outcome {
        ORDERED,
        LEFT,
        FAILED
    }

    private interface Rule {
        /** Empty to leave the pool as it is. */
        Optional<OrderJson.Wanted> after(OrderJson last);
    }

    /** True if every pool is now stopped. */
    boolean stop(@Nullable String reason) throws IOException {
        String marked = reason == null ? MARK : MARK + ": " + reason;
        return give(
                "stopped",
                last -> Optional.of(new OrderJson.Wanted("stop", last.number(), null, null, marked))
                        .filter(_ -> !last.action().equals("stop")));
    }

    /** True if none failed. */
    boolean resume(@Nullable String reason) throws IOException {
        return give(
                "resumed",
                last -> Optional.of(new OrderJson.Wanted("resume", last.number(), null, null, reason))
                        .filter(_ -> last.action().equals("stop")
                                && (last.reason().equals(MARK) || last.reason().startsWith(MARK + ": "))));
    }

    private boolean give(String done, Rule rule) throws IOException {
        List<String> pools = client.get(PoolsCommand.ROUTE + "?stale=true", PoolsCommand.Listing.class)
                .names();
        List<Outcome> outcomes = Parallel.map(pools, pool -> giveOne(pool, rule));
        long failed = outcomes.stream().filter(Outcome.FAILED::equals).count();
        out.printf(
                "%d of %d pools were %s.%s%n",
                outcomes.stream().filter(Outcome.ORDERED::equals).count(),
                pools.size(),
                done,
                failed == 0 ? "" : " " + failed + " failed: running this again is safe.");
        out.flush();
        return failed == 0;
    }

    private Outcome giveOne(String pool, Rule rule) {
        try {
            OrderJson last = client.get(OrderDesk.route(pool), OrderJson.class);
            Optional<OrderJson.Wanted> order = rule.after(last);
            if (order.isPresent()) {
                client.post(OrderDesk.route(pool), order.get(), Object.class);
                return Outcome.ORDERED;
            }
            if (!last.action().equals("resume")) {
                out.println("pool " + pool + " stays " + last.words());
            }
            return Outcome.LEFT;
        } catch (InputException refused) {
            err.println("FAILED pool " + pool + ": " + refused.getMessage());
            err.flush();
            return Outcome.FAILED;
        }
    }
}
