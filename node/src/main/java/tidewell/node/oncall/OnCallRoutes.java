package tidewell.node.oncall;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.catalog.Catalog;
import tidewell.catalog.Directory;
import tidewell.catalog.desk.Proposals;
import tidewell.node.peer.Calls;
import tidewell.node.pool.HostedPool;
import tidewell.node.pool.HostedPools;
import tidewell.protocol.Clock;
import tidewell.replication.ReplicaStatus;
import tidewell.web.Access;
import tidewell.web.HttpException;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;

/** Status, health, readiness, the overview of the cluster, and a person's word for a disk. */
public final class OnCallRoutes {
    private static final Duration PATIENCE = Duration.ofMillis(1_500);
    /** However many dashboards are open, the cluster is asked no more often than this. */
    private static final long OVERVIEW_KEPT_MILLIS = 500;

    private static final Executor MAY_BLOCK = Thread::startVirtualThread;
    private static final Logger LOG = LoggerFactory.getLogger(OnCallRoutes.class);

    /** The groups on a node that were waiting on the restart rule, and now are not. */
    record Vouched(int node, List<String> pools, boolean catalog) {}

    private static final Calls.Kind<Integer, NodeStatus> STATUS =
            new Calls.Kind<>("status", Integer.class, NodeStatus.class);
    private static final Calls.Kind<String, Vouched> VOUCH = new Calls.Kind<>("vouch", String.class, Vouched.class);

    private final SelfCheck self;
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
        calls.answer(VOUCH, person -> CompletableFuture.completedFuture(vouchHere(person)));
    }

    public void mount(Router router) {
        router.get(
                        "/v1/status",
                        Access.READ_FILTERED,
                        request -> Response.json(self.status().seenBy(request.identity())))
                .get("/v1/health", Access.ANYONE, _ -> health())
                .get("/v1/ready", Access.ANYONE, _ -> ready())
                .get("/v1/overview", Access.READ, _ -> Response.json(overview()))
                .get(Proposals.ROUTE, Access.READ_FILTERED, new ProposalRoute(catalog, this::overview, clock)::propose)
                .post("/v1/nodes/{node}/vouch", Access.ADMINISTER, this::vouch);
    }

    private Response health() {
        return self.needsRestart()
                .map(why -> Response.error(503, "this node needs a restart: " + why))
                .orElseGet(() -> Response.json(Map.of("healthy", true)));
    }

    private Response ready() {
        return self.status().ready()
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
        return Diagnosis.of(own, catalog.informed(), directory.nodes(), directory.groups(), answers);
    }

    private Response vouch(Request request) {
        long node = request.pathLong("node");
        if (node != (int) node || catalog.directory().node((int) node).isEmpty()) {
            throw HttpException.notFound("there is no node " + node + ": `tidewell status` lists them");
        }
        return calls.ask((int) node, VOUCH, request.identity().toString(), PATIENCE)
                .thenApply(Response::json)
                .exceptionally(
                        _ -> Response.error(504, "node " + node + " did not answer: ask it directly, with --node"))
                .join();
    }

    private Vouched vouchHere(String person) {
        List<HostedPool> waiting = pools.all().stream()
                .filter(pool -> asking(pool.sighting().map(seen -> seen.log())))
                .toList();
        var vouched = new Vouched(
                calls.self(),
                waiting.stream().map(pool -> pool.placement().pool()).toList(),
                asking(catalog.seatStatus()));
        waiting.forEach(HostedPool::vouch);
        if (vouched.catalog()) {
            catalog.vouch();
        }
        LOG.warn("{} vouched for this node's disk: {}", person, vouched);
        return vouched;
    }

    private static boolean asking(Optional<ReplicaStatus> log) {
        return log.filter(status -> status.phase() == ReplicaStatus.Phase.ASKING
                        || (status.phase() == ReplicaStatus.Phase.CURRENT
                                && !status.waitingFor().isEmpty()))
                .isPresent();
    }
}
