package tidewell.node.oncall;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.Catalog;
import tidewell.catalog.directory.Placement;
import tidewell.common.InputException;
import tidewell.node.api.PoolFinder;
import tidewell.node.peer.Calls;
import tidewell.node.pool.HostedPools;
import tidewell.planner.model.Troubles;
import tidewell.web.Access;
import tidewell.web.HttpException;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;

/** {@code GET /v1/pools/POOL/troubles}, on any node: it asks the pool's coordinator, and each shard's leader. */
public final class TroubleRoute {
    static final int MAX_LIMIT = 10_000;

    private static final int DEFAULT_LIMIT = 100;
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Duration LONGEST_QUEUEING = Duration.ofSeconds(5);

    private record Question(String group, int offset, int limit) {}

    /** Only a leader that is ready has a page. */
    private record Reply(@Nullable Troubles page) {}

    private static final Calls.Kind<Question, Reply> TROUBLES =
            new Calls.Kind<>("troubles", Question.class, Reply.class);

    private final Catalog catalog;
    private final PoolFinder poolFinder;
    private final HostedPools pools;
    private final Calls calls;
    /** A list walks all units on the thread that dispatches them, so readers take turns. */
    private final Semaphore turn = new Semaphore(1, true);

    public TroubleRoute(Catalog catalog, PoolFinder poolFinder, HostedPools pools, Calls calls) {
        this.poolFinder = poolFinder;
        this.catalog = catalog;
        this.pools = pools;
        this.calls = calls;
        calls.answer(TROUBLES, this::here);
    }

    public void mount(Router router) {
        router.get("/v1/pools/{pool}/troubles", Access.WATCH, List.of("offset", "limit"), this::list);
    }

    private Response list(Request request) throws InterruptedException {
        String name = request.path("pool");
        Placement pool = poolFinder.require(request);
        long offset = request.queryLong("offset", 0);
        long limit = request.queryLong("limit", DEFAULT_LIMIT);
        if (offset < 0 || offset > Integer.MAX_VALUE || limit < 0 || limit > MAX_LIMIT) {
            throw new InputException("offset must be 0 or more, and limit from 0 to " + MAX_LIMIT + ".");
        }
        List<TroubleList.Source> groups = Stream.concat(Stream.of(pool), catalog.directory().shardsOf(name).stream())
                .<TroubleList.Source>map(group -> (from, most) -> ask(group, new Question(group.pool(), from, most)))
                .toList();
        if (!turn.tryAcquire(LONGEST_QUEUEING.toMillis(), TimeUnit.MILLISECONDS)) {
            throw HttpException.unavailable("this node is busy with other lists: try again");
        }
        try {
            return Response.json(TroubleList.of(groups, (int) offset, (int) limit));
        } finally {
            turn.release();
        }
    }

    private Troubles ask(Placement group, Question question) {
        for (int node : calls.nearestFirst(group.replicas())) {
            var asked = node == calls.self()
                    ? here(question).orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                    : calls.ask(node, TROUBLES, question, PATIENCE);
            Troubles answer =
                    asked.thenApply(Reply::page).exceptionally(_ -> null).join();
            if (answer != null) {
                return answer;
            }
        }
        throw HttpException.unavailable("no leader of " + group.pool() + " is ready: `tidewell status` says why");
    }

    private CompletableFuture<Reply> here(Question question) {
        return pools.find(question.group())
                .map(pool -> pool.troubles(question.offset(), question.limit())
                        .thenApply(page -> new Reply(page.orElse(null))))
                .orElseGet(CompletableFuture::new);
    }
}
