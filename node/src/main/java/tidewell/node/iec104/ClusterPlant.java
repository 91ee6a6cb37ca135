package tidewell.node.iec104;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.Catalog;
import tidewell.catalog.Directory;
import tidewell.catalog.Placement;
import tidewell.dispatch.Answer;
import tidewell.dispatch.Offer;
import tidewell.iec104.Feed;
import tidewell.iec104.Plant;
import tidewell.node.api.Targets;
import tidewell.node.peer.Calls;
import tidewell.node.pool.HostedPool;
import tidewell.node.pool.HostedPools;
import tidewell.node.pool.Sighting;
import tidewell.protocol.Clock;

/** Every pool of the cluster, for the station. For one that this node does not replicate, it asks those that do. */
public final class ClusterPlant implements Plant {
    private static final Duration PATIENCE = Duration.ofMillis(500);

    private record FeedReply(@Nullable Feed feed) {}

    private record TargetReply(@Nullable LastTarget target) {}

    private static final Calls.Kind<String, FeedReply> FEED =
            new Calls.Kind<>("conditions_feed", String.class, FeedReply.class);
    private static final Calls.Kind<String, TargetReply> TARGET =
            new Calls.Kind<>("last_target", String.class, TargetReply.class);

    private final Catalog catalog;
    private final HostedPools pools;
    private final Targets targets;
    private final Calls calls;
    private final Clock clock;

    public ClusterPlant(Catalog catalog, HostedPools pools, Targets targets, Calls calls, Clock clock) {
        this.catalog = catalog;
        this.pools = pools;
        this.targets = targets;
        this.calls = calls;
        this.clock = clock;
        calls.answer(FEED, this::feedHere);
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
        return ask(pool, FEED, this::feedHere, reply -> Optional.ofNullable(reply.feed()));
    }

    @Override
    public CompletableFuture<Optional<LastTarget>> lastTarget(String pool) {
        return ask(pool, TARGET, this::targetHere, reply -> Optional.ofNullable(reply.target()));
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

    /** The answer of this node's own replica, or else the first that any replica gives. */
    private <R, T> CompletableFuture<Optional<T>> ask(
            String pool,
            Calls.Kind<String, R> kind,
            Function<String, CompletableFuture<R>> here,
            Function<R, Optional<T>> value) {
        var replicas = catalog.directory().pool(pool).map(Placement::replicas).orElse(List.of());
        var replies = replicas.contains(calls.self())
                ? Stream.of(here.apply(pool))
                : replicas.stream().map(node -> calls.ask(node, kind, pool, PATIENCE));
        var first = new CompletableFuture<Optional<T>>();
        var all = replies.map(
                reply -> reply.thenApply(value).thenApply(found -> found.isPresent() && first.complete(found)));
        var _ = CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> first.complete(Optional.empty()));
        return first.completeOnTimeout(Optional.empty(), PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    }

    private CompletableFuture<FeedReply> feedHere(String pool) {
        var status = pools.find(pool)
                .flatMap(HostedPool::sighting)
                .filter(seen -> clock.nowMillis() - seen.takenMillis() < Sighting.STALE_MILLIS)
                .flatMap(Sighting::pool);
        return CompletableFuture.completedFuture(
                new FeedReply(status.map(Feed::of).orElse(null)));
    }

    private CompletableFuture<TargetReply> targetHere(String pool) {
        return pools.find(pool)
                .map(HostedPool::currentStatus)
                .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()))
                .thenApply(found -> new TargetReply(found.map(status -> new LastTarget(
                                status.seqToCountFrom(),
                                status.targetWatts(),
                                status.targetAgeMillis(),
                                status.targetStands()))
                        .orElse(null)));
    }
}
