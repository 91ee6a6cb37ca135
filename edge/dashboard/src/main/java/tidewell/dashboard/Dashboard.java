package tidewell.dashboard;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidewell.protocol.Background;
import tidewell.protocol.Clock;
import tidewell.web.Access;
import tidewell.web.HttpException;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;

/** Serves the control room page, and the overview that it polls. Neither changes anything in the cluster. */
public final class Dashboard implements AutoCloseable {
    private static final long SAMPLE_MILLIS = 1_000;
    /** More than the page shows, since an operator sees only those of its own pools. */
    private static final int MAX_NOTICES_SENT = 1_000;

    /** About what the views of a pool's replicas take while the slowest node is awaited. */
    private static final long BYTES_PER_POOL = 6 << 10;

    private static final long BYTES_PER_POOL_AND_SECOND = 500;

    private static final int MAX_OPEN_POOLS = 32;

    private static final Pattern FILE = Pattern.compile("[a-z]+\\.(html|css|js|svg)");
    private static final Map<String, String> TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");
    /** The browser itself then refuses anything from outside, any inline script, and being framed. */
    private static final String POLICY =
            "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

    private final Site site;
    private final Clock clock;
    private final Recorder recorder = new Recorder();
    private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("dashboard").factory());

    public Dashboard(Site site, Clock clock) {
        this.site = site;
        this.clock = clock;
    }

    /** Adds the routes, and starts to keep the recent history. */
    public void start(Router router) {
        router.get("/", Access.ANYONE, _ -> file("index.html"))
                .get("/dashboard/overview", Access.WATCH_FILTERED, List.of("open", "history_s"), this::overview)
                .get("/dashboard/{file}", Access.ANYONE, request -> file(request.path("file")));
        var _ = sampler.scheduleAtFixedRate(
                Background.task("the dashboard's history", () -> recorder.record(site.replicas(), clock.nowMillis())),
                0,
                SAMPLE_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /** What this node knows. */
    public NodeView view(NodeView.Question question) {
        return new NodeView(
                site.self(),
                site.replicas().stream().map(seen -> replica(seen, question)).toList(),
                NoticeView.newest(site.notices().stream().map(NoticeView::of), MAX_NOTICES_SENT),
                site.readiness());
    }

    private NodeView.Replica replica(Site.Seen seen, NodeView.Question question) {
        String pool = seen.status().settings().getName();
        return NodeView.Replica.of(
                site.self(),
                seen,
                question.pools().contains(pool)
                        ? PoolView.Detail.of(
                                seen.status(), recorder.last(pool, question.historySeconds(), clock.nowMillis()))
                        : null);
    }

    private Response overview(Request request) throws InterruptedException {
        int seconds = Math.clamp(request.queryLong("history_s", 0), 0, Recorder.KEPT_SECONDS);
        Set<String> open = Set.copyOf(List.of(request.query("open").orElse("").split(" ", -1)));
        if (open.size() > MAX_OPEN_POOLS) {
            throw new HttpException(400, "open names at most " + MAX_OPEN_POOLS + " pools, with spaces between them");
        }
        var question = new NodeView.Question(open, seconds);
        request.reserveForAnswer(
                site.pools().size() * BYTES_PER_POOL + open.size() * (seconds * BYTES_PER_POOL_AND_SECOND));
        List<CompletableFuture<Optional<NodeView>>> asked = site.nodes().keySet().stream()
                .map(node -> node == site.self()
                        ? CompletableFuture.completedFuture(view(question))
                        : site.ask(node, question))
                .map(answer -> answer.handle((view, _) -> Optional.ofNullable(view)))
                .toList();
        List<NodeView> answers =
                asked.stream().flatMap(answer -> answer.join().stream()).toList();
        return Response.json(Overview.of(site, answers, request.identity(), clock.wallMicros() / 1_000));
    }

    private static Response file(String name) throws IOException {
        Matcher known = FILE.matcher(name);
        try (InputStream bytes = known.matches() ? Dashboard.class.getResourceAsStream(name) : null) {
            if (bytes == null) {
                throw HttpException.notFound("the dashboard has no such file: open / instead");
            }
            return Response.bytes(
                            Objects.requireNonNull(TYPES.get(known.group(1))) + "; charset=utf-8", bytes.readAllBytes())
                    .withHeader("Content-Security-Policy", POLICY);
        }
    }

    @Override
    public void close() {
        sampler.shutdownNow();
    }
}
