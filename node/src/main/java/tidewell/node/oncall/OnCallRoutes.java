package tidewell.node.oncall;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.Catalog;
import tidewell.catalog.directory.Directory;
import tidewell.desk.fleet.DeskTime;
import tidewell.desk.fleet.Offers;
import tidewell.desk.fleet.Proposals;
import tidewell.node.peer.Calls;
import tidewell.node.pool.HostedPools;
import tidewell.protocol.Clock;
import tidewell.web.Access;
import tidewell.web.Response;
import tidewell.web.Router;

/** Status, health, readiness, and the overview of the cluster. */
public final class OnCallRoutes {
    private static final Duration PATIENCE = Duration.ofMillis(1_500);
    /** However many dashboards are open, the cluster is asked no more often than this. */
    private static final long OVERVIEW_KEPT_MILLIS = 500;

    private static final Executor MAY_BLOCK = Thread::startVirtualThread;

    private static final Calls.Kind<Integer, NodeStatus> STATUS =
            new Calls.Kind<>("status", Integer.class, NodeStatus.class);

    private final SelfCheck self;
    private final VouchRoute vouching;
    private final HostedPools pools;
    private final Catalog catalog;
    private final Calls calls;
    private final Clock clock;
    private @Nullable Overview overview;
    private long overviewMillis;

    public OnCallRoutes(SelfCheck self, HostedPools pools, Catalog catalog, Calls calls, Clock clock) {
        this.self = self;
        this.pools = pools;
        this.catalog = catalog;
        this.calls = calls;
        this.clock = clock;
        calls.answer(STATUS, _ -> CompletableFuture.supplyAsync(self::status, MAY_BLOCK));
        vouching = new VouchRoute(pools, catalog, calls, clock, self.machine());
    }

    public void mount(Router router, DeskTime time) {
        router.get(
                        "/v1/status",
                        Access.READ_FILTERED,
                        request -> Response.bytes(Response.JSON, self.statusJson(request.identity())))
                .get("/v1/health", Access.ANYONE, _ -> health())
                .get("/v1/ready", Access.ANYONE, _ -> ready())
                .get("/v1/overview", Access.WATCH, _ -> Response.json(overview()))
                .get(
                        Proposals.ROUTE,
                        Access.WATCH_FILTERED,
                        List.of("notice_minutes", "csv"),
                        new ProposalRoute(catalog, this::overview, time)::propose);
        vouching.mount(router);
    }

    /** With most units unheard, as just after a restart, a pool's figures say little. */
    public Offers offers() {
        return new Offers(overview().pools().stream()
                .filter(PoolView::isMostlyHeard)
                .collect(Collectors.toMap(
                        PoolView::pool,
                        view -> new Offers.Offer(
                                view.up().inTimeKw(), view.down().inTimeKw()))));
    }

    private Response health() {
        return self.needsRestart()
                .map(why -> Response.error(503, "this node needs a restart: " + why))
                .orElseGet(() -> Response.json(Map.of("healthy", true)));
    }

    private Response ready() {
        return SelfCheck.ready(pools, catalog)
                ? Response.json(Map.of("ready", true))
                : Response.error(503, "this node is not ready: `tidewell status` says why");
    }

    private synchronized Overview overview() {
        if (overview == null || clock.nowMillis() - overviewMillis > OVERVIEW_KEPT_MILLIS) {
            overview = gather();
            overviewMillis = clock.nowMillis();
        }
        return overview;
    }

    private Overview gather() {
        Directory directory = catalog.directory();
        Map<Integer, NodeStatus> answers = new ConcurrentHashMap<>();
        var asked = directory.nodes().stream()
                .filter(node -> node.id() != calls.self())
                .map(node -> calls.ask(node.id(), STATUS, calls.self(), PATIENCE)
                        .handle((status, _) -> status == null ? null : answers.put(node.id(), status)))
                .toList();
        NodeStatus own = self.status();
        answers.put(own.node(), own);
        asked.forEach(CompletableFuture::join);
        return ClusterDiagnosis.of(own, catalog.informed(), directory.nodes(), directory.groups(), answers);
    }
}
