package tidewell.node.api;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Offer;

/**
 * Lets one attempt at a target be under way at a time. All that come meanwhile go on as one. They cannot just share the
 * first one's answer, which may rest on a majority that this node had lost before they came. Any thread may use it.
 */
final class Retries {
    private record Target(String pool, long seq, long watts, long setpointId, long reading) {}

    private record Waiting(Supplier<CompletableFuture<Answer>> attempt, CompletableFuture<Answer> answer) {}

    private final Set<Target> underWay = new HashSet<>();
    private final Map<Target, Waiting> next = new HashMap<>();

    CompletableFuture<Answer> merge(String pool, Offer offer, Supplier<CompletableFuture<Answer>> attempt) {
        var target = new Target(pool, offer.seq(), offer.targetWatts(), offer.setpointId(), offer.reading());
        var own = new Waiting(attempt, new CompletableFuture<>());
        synchronized (this) {
            if (!underWay.add(target)) {
                return next.computeIfAbsent(target, _ -> own).answer();
            }
        }
        begin(target, own);
        return own.answer();
    }

    private void begin(Target target, Waiting waiting) {
        var _ = CompletableFuture.completedFuture(waiting.attempt())
                .thenCompose(Supplier::get)
                .whenComplete((answer, failure) -> {
                    takeNext(target).ifPresent(next -> begin(target, next));
                    var _ = failure == null
                            ? waiting.answer().complete(answer)
                            : waiting.answer().completeExceptionally(failure);
                });
    }

    private synchronized Optional<Waiting> takeNext(Target target) {
        if (!next.containsKey(target)) {
            underWay.remove(target);
        }
        return Optional.ofNullable(next.remove(target));
    }
}
