package tidewell.iec104;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import tidewell.dispatch.Answer;
import tidewell.dispatch.Condition;
import tidewell.dispatch.Offer;
import tidewell.planner.Figures;
import tidewell.protocol.Pools;

/** Two pools that judge a seq as a real coordinator does. */
final class FakePlant implements Plant {
    static final Pool NORTH = new Pool(1, Pools.defaults("north", 1_000_000));
    static final Pool SOUTH = new Pool(
            7,
            Pools.defaults("south", 1_000_000).toBuilder()
                    .setOfftakePositive(true)
                    .build());

    /** In the order of acceptance. */
    final List<Offer> accepted = new CopyOnWriteArrayList<>();

    volatile List<Pool> pools = List.of(NORTH, SOUTH);
    volatile boolean reachable = true;
    volatile boolean ready = true;
    volatile boolean isShort;
    volatile LongSupplier clock = () -> 0;
    private volatile long acceptedMillis;

    /** Reads wait for this. */
    volatile CompletableFuture<Boolean> reply = CompletableFuture.completedFuture(true);

    /** Offers wait for this. */
    volatile CompletableFuture<Boolean> commit = CompletableFuture.completedFuture(true);

    @Override
    public List<Pool> pools() {
        return pools;
    }

    @Override
    public CompletableFuture<Optional<Feed>> read(String pool) {
        var up = new Figures.Direction(2_400_000, 1_900_000, 1_000_000, 1_900_000, 2_400_000, 5_000_000, 0, 0);
        var figures = new Figures(100, 97, 250_000, -40_000, 0, up, up, List.of());
        long target = accepted.isEmpty() ? 0 : accepted.getLast().targetWatts();
        var feed = new Feed(
                ready,
                accepted.size(),
                target,
                Set.of(isShort ? Condition.SHORT : Condition.NORMAL),
                isShort ? 90_000 : 0,
                figures);
        return reply.thenApply(_ -> Optional.of(feed).filter(_ -> reachable));
    }

    @Override
    public CompletableFuture<Optional<LastTarget>> lastTarget(String pool) {
        long ageMillis = clock.getAsLong() - acceptedMillis;
        var last = accepted.isEmpty()
                ? new LastTarget(0, 0, 0, false)
                : new LastTarget(lastSeq(), accepted.getLast().targetWatts(), ageMillis, ageMillis < 10_000);
        return CompletableFuture.completedFuture(Optional.of(last).filter(_ -> reachable));
    }

    @Override
    public CompletableFuture<Answer> offer(String pool, Offer offer) {
        return commit.thenApply(known -> known ? judge(offer) : new Answer.Unknown("the coordinator was lost"));
    }

    synchronized Answer judge(Offer offer) {
        if (Math.abs(offer.targetWatts()) > 10_000_000) {
            return new Answer.Refused(Answer.Cause.INVALID, "too large");
        }
        if (offer.seq() > lastSeq()) {
            accepted.add(offer);
            acceptedMillis = clock.getAsLong();
        }
        boolean taken = accepted.stream()
                .anyMatch(each -> each.seq() == offer.seq() && each.targetWatts() == offer.targetWatts());
        return taken ? new Answer.Accepted(accepted.size()) : new Answer.Refused(Answer.Cause.CONFLICT, "outdated");
    }

    private long lastSeq() {
        return accepted.isEmpty() ? 0 : accepted.getLast().seq();
    }
}
