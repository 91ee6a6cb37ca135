package tidewell.node.iec104;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.Catalog;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.Placement;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Offer;
import tidewell.dispatch.status.LastTarget;
import tidewell.iec104.Feed;
import tidewell.iec104.Plant;
import tidewell.node.api.Targets;
import tidewell.node.peer.Calls;
import tidewell.node.pool.HostedPool;
import tidewell.node.pool.HostedPools;
import tidewell.node.pool.ReplicaSighting;
import tidewell.protocol.Clock;

/** Every pool of the cluster, for the station. For one that this node does not replicate, it asks those that do. */
public final class ClusterPlant implements Plant {
    /** How long a reply that is of little use waits for a better one. */
    private static final Duration PATIENCE = Duration.ofMillis(500);

    /** For the first reply, which may be a round trip of a second away, and wait for an election. */
    private static final Duration LONGEST_WAIT = Duration.ofMillis(2_500);

    /** A master switches nodes when the heartbeat stands still for this long, so a stuck replica's must not go on. */
    private static final long SIGHTING_GOOD_MILLIS = ReplicaSighting.LIVE_MILLIS;

    private record FeedReply(@Nullable Feed feed) {}

    private record TargetReply(@Nullable LastTarget target) {}

    private record Refusal(String pool, String reason) {}

    private static final Calls.Kind<Refusal, Boolean> REFUSED =
            new Calls.Kind<>("refused", Refusal.class, Boolean.class);
    private static final Calls.Kind<String, FeedReply> FEED =
            new Calls.Kind<>("conditions_feed", String.class, FeedReply.class);
    private static final Calls.Kind<String, TargetReply> TARGET =
            new Calls.Kind<>("last_target", String.class, TargetReply.class);
    private static final Calls.Kind<String, Boolean> WARNED = new Calls.Kind<>("warned", String.class, Boolean.class);

    private final Catalog catalog;
    private final HostedPools pools;
    private final Targets targets;
    private final Calls calls;
    private final Clock clock;
    private volatile Consumer<String> warned = _ -> {};

    public ClusterPlant(Catalog catalog, HostedPools pools, Targets targets, Calls calls, Clock clock) {
        this.catalog = catalog;
        this.pools = pools;
        this.targets = targets;
        this.calls = calls;
        this.clock = clock;
        calls.answerKnowingWho(FEED, this::feedHere);
        calls.answer(WARNED, pool -> {
            warned.accept(pool);
            return CompletableFuture.completedFuture(true);
        });
        calls.answer(REFUSED, this::refusedHere);
        calls.answer(TARGET, this::targetHere);
    }

    @Override
    public List<Pool> pools() {
        return catalog.directory().poolRows().stream()
                .filter(Directory::isPool)
                .map(row -> new Pool(row.getCommonAddress(), row.getSettings()))
                .toList();
    }

    @Override
    public CompletableFuture<Optional<Feed>> read(String pool) {
        return ask(
                pool,
                FEED,
                name -> feedHere(calls.self(), name),
                reply -> Optional.ofNullable(reply.feed()),
                Feed::ready);
    }

    @Override
    public void whenWarned(Consumer<String> listener) {
        warned = listener;
    }

    @Override
    public CompletableFuture<Optional<LastTarget>> lastTarget(String pool) {
        return ask(pool, TARGET, this::targetHere, reply -> Optional.ofNullable(reply.target()), _ -> true);
    }

    @Override
    public CompletableFuture<Answer> offer(String pool, Offer offer) {
        var answer = new CompletableFuture<Answer>();
        Thread.startVirtualThread(() -> {
            try {
                answer.complete(targets.offer(catalog.directory().pool(pool).orElseThrow(), offer, 0));
            } catch (InterruptedException stopping) {
                answer.complete(new Answer.Unknown("this node is stopping"));
            }
        });
        return answer;
    }

    @Override
    public void refused(String pool, String reason) {
        var refusal = new Refusal(pool, reason);
        for (int node : replicasOf(pool)) {
            var _ = node == calls.self() ? refusedHere(refusal) : calls.ask(node, REFUSED, refusal, PATIENCE);
        }
    }

    private CompletableFuture<Boolean> refusedHere(Refusal refusal) {
        pools.find(refusal.pool())
                .flatMap(HostedPool::watchdog)
                .ifPresent(watchdog -> watchdog.refusedOnTheWay(refusal.reason()));
        return CompletableFuture.completedFuture(true);
    }

    private List<Integer> replicasOf(String pool) {
        return catalog.directory().pool(pool).map(Placement::replicas).orElse(List.of());
    }

    /** The answer of this node's own replica, or else the best that the replicas give. */
    private <R, T> CompletableFuture<Optional<T>> ask(
            String pool,
            Calls.Kind<String, R> kind,
            Function<String, CompletableFuture<R>> here,
            Function<R, Optional<T>> value,
            Predicate<T> good) {
        var replicas = replicasOf(pool);
        var replies = replicas.contains(calls.self())
                ? Stream.of(here.apply(pool))
                : replicas.stream().map(node -> calls.ask(node, kind, pool, LONGEST_WAIT));
        return best(replies.map(reply -> reply.thenApply(value)).toList(), good);
    }

    /** The first good reply. Another counts only once all have come, or some has and the patience is over. */
    static <T> CompletableFuture<Optional<T>> best(List<CompletableFuture<Optional<T>>> replies, Predicate<T> good) {
        var firstGood = new CompletableFuture<Optional<T>>();
        var all = replies.stream()
                .map(reply -> reply.thenApply(found -> found.filter(good).isPresent() && firstGood.complete(found)))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(all).whenComplete((_, _) -> firstGood.complete(Optional.empty()));
        var _ = CompletableFuture.anyOf(all).thenRun(() -> {
            var _ = firstGood.completeOnTimeout(Optional.empty(), PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        });
        return firstGood
                .completeOnTimeout(Optional.empty(), LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS)
                .thenApply(found -> found.or(() -> replies.stream()
                        .filter(reply -> reply.state() == Future.State.SUCCESS)
                        .flatMap(reply -> reply.resultNow().stream())
                        .findFirst()));
    }

    /** The asker watches before it looks, so no warning falls between the two. */
    private CompletableFuture<FeedReply> feedHere(int asker, String pool) {
        Optional<HostedPool> hosted = pools.find(pool);
        hosted.ifPresent(replica -> replica.atNextWarning(asker, () -> warn(asker, pool)));
        var status = hosted.flatMap(HostedPool::sighting)
                .filter(seen -> clock.nowMillis() - seen.takenMillis() < SIGHTING_GOOD_MILLIS)
                .flatMap(ReplicaSighting::pool);
        return CompletableFuture.completedFuture(
                new FeedReply(status.map(Feed::of).orElse(null)));
    }

    private void warn(int node, String pool) {
        if (node == calls.self()) {
            warned.accept(pool);
        } else {
            var _ = calls.ask(node, WARNED, pool, PATIENCE);
        }
    }

    private CompletableFuture<TargetReply> targetHere(String pool) {
        return pools.find(pool)
                .map(HostedPool::lastTarget)
                .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()))
                .thenApply(found -> new TargetReply(found.orElse(null)));
    }
}
