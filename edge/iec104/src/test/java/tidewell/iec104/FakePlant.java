package tidewell.iec104;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Offer;
import tidewell.dispatch.status.Condition;
import tidewell.dispatch.status.LastTarget;
import tidewell.dispatch.status.MeterSumQuality;
import tidewell.dispatch.wire.Alarm;
import tidewell.planner.model.Figures;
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
    volatile int answering = 97;
    volatile boolean isShort;
    boolean overridden;
    int overriddenOffers;
    volatile boolean awaitingMeters;
    volatile Optional<Alarm.Severity> alarm = Optional.empty();
    Condition condition = Condition.NORMAL;
    volatile Consumer<String> warned = _ -> {};

    /** The connections that share its virtual time. */
    final List<Bench> benches = new ArrayList<>();

    long nowMillis = -77_000;
    /** When the control room gave back a pool that has had no target. */
    long resumedMillis = Integer.MIN_VALUE;

    private volatile long acceptedMillis;
    private volatile long loggedMillis;

    /** As after a restart of all replicas. */
    volatile boolean dropped;

    /** Offers are judged, and their answers are lost. */
    volatile boolean losesAnswers;

    /** Reads wait for this. */
    volatile CompletableFuture<Boolean> reply = CompletableFuture.completedFuture(true);

    volatile boolean lacksPower;

    /** Offers wait for this. */
    volatile CompletableFuture<Boolean> commit = CompletableFuture.completedFuture(true);

    @Override
    public List<Pool> pools() {
        return pools;
    }

    @Override
    public CompletableFuture<Optional<Feed>> read(String pool) {
        var up = new Figures.Direction(2_400_000, 1_900_000, 1_000_000, 1_900_000, 2_400_000, 5_000_000, 0, 0);
        var figures = new Figures(100, answering, 250_000, -40_000, 0, up, up, List.of());
        long target = accepted.isEmpty() ? 0 : accepted.getLast().targetWatts();
        var feed = new Feed(
                ready,
                accepted.size(),
                target,
                Set.of(isShort ? Condition.SHORT : condition),
                isShort ? 90_000 : 0,
                awaitingMeters,
                alarm,
                figures,
                lacksPower
                        ? MeterSumQuality.LACKS_POWER
                        : figures.lacksManyUnits() ? MeterSumQuality.LACKS_UNITS : MeterSumQuality.GOOD);
        return reply.thenApply(_ -> Optional.of(feed).filter(_ -> reachable));
    }

    @Override
    public void whenWarned(Consumer<String> listener) {
        warned = warned.andThen(listener);
    }

    @Override
    public CompletableFuture<Optional<LastTarget>> lastTarget(String pool) {
        var last = accepted.isEmpty()
                ? new LastTarget(LastTarget.NO_SEQ, 0, 0, false, 0, nowMillis - resumedMillis)
                : new LastTarget(
                        lastSeq(),
                        accepted.getLast().targetWatts(),
                        nowMillis - acceptedMillis,
                        follows(),
                        accepted.getLast().setpointId(),
                        nowMillis - loggedMillis);
        return CompletableFuture.completedFuture(Optional.of(last).filter(_ -> reachable));
    }

    private boolean follows() {
        return !dropped && nowMillis - acceptedMillis < 10_000;
    }

    @Override
    public CompletableFuture<Answer> offer(String pool, Offer offer) {
        var unknown = new Answer.Unknown("the coordinator was lost");
        return commit.thenApply(known -> known ? judge(offer) : unknown)
                .thenApply(answer -> losesAnswers ? unknown : answer);
    }

    @Override
    public void refused(String pool, String reason) {}

    synchronized Answer judge(Offer offer) {
        if (overridden) {
            overriddenOffers++;
            return new Answer.Refused(Answer.Cause.OVERRIDDEN, "the control room has stopped the pool");
        }
        if (Math.abs(offer.targetWatts()) > 10_000_000 || (offer.seq() > lastSeq() && offer.ageMillis() > 3_000)) {
            return new Answer.Refused(Answer.Cause.INVALID, "too large or too old");
        }
        if (offer.seq() > lastSeq()) {
            boolean repeat = offer.setpointId() != 0
                    && !accepted.isEmpty()
                    && accepted.getLast().setpointId() == offer.setpointId();
            // The entry is made a moment after whatever the station has sent in the same step.
            loggedMillis = repeat ? loggedMillis : nowMillis + 1;
            accepted.add(offer);
            acceptedMillis = nowMillis;
            dropped = false;
        }
        boolean taken = accepted.stream()
                .anyMatch(each -> each.seq() == offer.seq()
                        && each.targetWatts() == offer.targetWatts()
                        && each.setpointId() == offer.setpointId());
        return taken
                ? new Answer.Accepted(accepted.size(), offer.seq() < lastSeq() || !follows())
                : new Answer.Refused(Answer.Cause.CONFLICT, "outdated");
    }

    private long lastSeq() {
        return accepted.isEmpty() ? LastTarget.NO_SEQ : accepted.getLast().seq();
    }
}
