package tidewell.node.api;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import tidewell.catalog.directory.Placement;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Offer;
import tidewell.dispatch.overload.CpuStrain;
import tidewell.dispatch.overload.PoolTriage;
import tidewell.dispatch.overload.StallWatch;
import tidewell.node.peer.Calls;
import tidewell.node.pool.HostedPool;
import tidewell.node.pool.HostedPools;
import tidewell.node.runtime.Machine;
import tidewell.protocol.Clock;
import tidewell.web.RateLimit;

/** Takes a target for any pool, whichever interface it came by, and has an answer within about 3 s. */
public final class Targets {
    public static final int PER_POOL_AND_SECOND = 50;
    public static final int BURST = 200;

    /** A little longer than a replica whose loop runs takes to answer. */
    private static final Duration REPLICA_PATIENCE = Duration.ofMillis(2_900);

    /** A little longer than a replica may hold a target during a failover. */
    private static final Duration FORWARD_PATIENCE = Duration.ofMillis(2_750);

    /** However long a target has waited, a healthy pool has time to accept it. */
    private static final long LEAST_PATIENCE_MILLIS = 200;

    private static final Answer AGE_UNKNOWN =
            unavailable("this node has just stood still, so the target may be older than it says: send it again");

    private record Forwarded(String pool, Offer offer, long sentMicros) {}

    /**
     * @param due on the receiver's clock
     * @param ageMillis as it was sent
     */
    private record Dated(
            String pool,
            long seq,
            long targetWatts,
            long setpointId,
            ReplicaClocks.Reading due,
            long ageMillis,
            long sentMicros,
            long reading,
            int lifeMillis) {}

    /** Half the longest round trip between nodes, for a target whose receiver's clock is not known yet. */
    private static final long LONGEST_WAY_MILLIS = 500;

    private static final Calls.Kind<Dated, Reply> DATED = new Calls.Kind<>("dated target", Dated.class, Reply.class);
    private static final Calls.Kind<Forwarded, Reply> FORWARD =
            new Calls.Kind<>("target", Forwarded.class, Reply.class);

    /** Told of each answer, and of how long it took. The target had its age when it came. */
    public record Answered(String pool, Answer answer, long tookMillis, long ageMillis) {}

    private final HostedPools pools;
    private final Calls calls;
    private final Machine machine;
    private final Clock clock;
    private final ReplicaClocks clocks;
    private final StallWatch stalls;
    private final Retries retries = new Retries();
    private final RetryPace pace = new RetryPace();
    private final Consumer<Answered> observer;
    private final Map<String, RateLimit> rates = new ConcurrentHashMap<>();

    public Targets(
            HostedPools pools,
            Calls calls,
            Machine machine,
            Clock clock,
            StallWatch stalls,
            Consumer<Answered> observer) {
        this.pools = pools;
        this.calls = calls;
        this.machine = machine;
        this.clock = clock;
        this.stalls = stalls;
        this.observer = observer;
        clocks = new ReplicaClocks(calls, clock, machine.random().nextLong());
        calls.answer(DATED, dated -> offerHere(dated).thenApply(Reply::of));
        calls.answer(
                FORWARD,
                forwarded -> offerHere(
                                forwarded.pool(),
                                forwarded
                                        .offer()
                                        .afterWayOfAtMost(
                                                LONGEST_WAY_MILLIS, forwarded.sentMicros(), clock.wallMicros()),
                                0)
                        .thenApply(Reply::of));
    }

    /**
     * It blocks. The offer is positive for upward regulation, whatever the operator's convention.
     *
     * @param unreadMillis how long the offer has been on this machine, which its age does not include
     */
    public Answer offer(Placement placement, Offer offer, long unreadMillis) throws InterruptedException {
        long arrivedMillis = clock.nowMillis() - unreadMillis;
        String pool = placement.pool();
        Answer answer;
        if (stalls.justWoke()) {
            answer = turnAway(pool, offer, AGE_UNKNOWN);
        } else if (machine.tickLength().triage().refuses(pool)) {
            answer = turnAway(pool, offer, unavailable(PoolTriage.REFUSAL));
        } else if (!withinRate(pool, clock.nowMillis())) {
            answer =
                    unavailable("more than " + PER_POOL_AND_SECOND + " targets a second came for this pool: slow down");
        } else if (holds(placement)) {
            answer = offerHere(pool, offer, clock.nowMillis() - arrivedMillis).join();
        } else {
            answer = passOn(placement, offer, arrivedMillis);
        }
        observer.accept(new Answered(pool, answer, clock.nowMillis() - arrivedMillis, offer.ageMillis()));
        return answer;
    }

    /** Like {@link #offer}, for a client that sets the pace of its own retries. */
    Answer offerAtAPace(Placement placement, Offer offer, long unreadMillis) throws InterruptedException {
        long arrivedMillis = clock.nowMillis() - unreadMillis;
        Answer answer = offer(placement, offer, unreadMillis);
        long nowMillis = clock.nowMillis();
        boolean starved = machine.tickLength().strain().isStarved(nowMillis);
        long waitMillis = arrivedMillis + pace.leastMillis(placement.pool(), offer.seq(), answer, starved) - nowMillis;
        return waitMillis <= 0
                ? answer
                : machine.within(Duration.ofMillis(waitMillis), new CompletableFuture<>(), answer)
                        .join();
    }

    private Answer turnAway(String pool, Offer offer, Answer refusal) {
        pools.find(pool).ifPresent(hosted -> hosted.turnedAway(offer.seq()));
        return refusal;
    }

    private Answer passOn(Placement placement, Offer offer, long arrivedMillis) throws InterruptedException {
        List<Integer> replicas = calls.nearestFirst(placement.replicas());
        var reached = replicas.stream().map(clocks::reach).toList();
        return Forwarding.ask(
                replicas,
                node -> reached.get(replicas.indexOf(node))
                        .thenCompose(inReach -> inReach
                                ? forward(node, placement.pool(), offer, arrivedMillis)
                                : CompletableFuture.completedFuture(Forwarding.OUT_OF_REACH)));
    }

    /** A replica that is starting, or still on its way into the pool, leaves targets to the others. */
    private boolean holds(Placement placement) {
        return placement.replicas().contains(calls.self())
                && pools.find(placement.pool()).flatMap(HostedPool::sighting).isPresent();
    }

    private boolean withinRate(String pool, long nowMillis) {
        RateLimit rate = rates.computeIfAbsent(pool, _ -> new RateLimit(PER_POOL_AND_SECOND, BURST, nowMillis));
        synchronized (rate) {
            return rate.allows(clock.nowMillis());
        }
    }

    private CompletableFuture<Answer> offerHere(Dated target) {
        OptionalLong ageMillis = clocks.ageMillis(target.due());
        return ageMillis.isEmpty()
                ? CompletableFuture.completedFuture(unavailable("node " + calls.self() + " has just restarted"))
                : offerHere(
                        target.pool(),
                        new Offer(
                                        target.seq(),
                                        target.targetWatts(),
                                        ageMillis.getAsLong(),
                                        target.setpointId(),
                                        0,
                                        target.reading(),
                                        target.lifeMillis())
                                .afterWayOfAtMost(
                                        ageMillis.getAsLong() - target.ageMillis(),
                                        target.sentMicros(),
                                        clock.wallMicros()),
                        0);
    }

    private CompletableFuture<Answer> offerHere(String pool, Offer offer, long waitedMillis) {
        long cameMillis = clock.nowMillis();
        // With processor to spare a retry goes on at once, since the message of the attempt before it may be lost.
        return machine.tickLength().strain().sheds(CpuStrain.Work.READING, cameMillis)
                ? retries.merge(pool, offer, () -> attempt(pool, offer, waitedMillis + clock.nowMillis() - cameMillis))
                : attempt(pool, offer, waitedMillis);
    }

    private CompletableFuture<Answer> attempt(String pool, Offer offer, long waitedMillis) {
        if (stalls.justWoke()) {
            return CompletableFuture.completedFuture(turnAway(pool, offer, AGE_UNKNOWN));
        }
        CompletableFuture<Answer> answer = pools.find(pool)
                .map(hosted -> hosted.offer(offer.olderBy(waitedMillis)))
                .orElseGet(() -> CompletableFuture.completedFuture(
                        unavailable("node " + calls.self() + " does not host the pool")));
        return machine.within(
                left(REPLICA_PATIENCE, waitedMillis),
                answer,
                new Answer.Unknown("the pool's replica did not answer in time"));
    }

    private static Duration left(Duration patience, long waitedMillis) {
        return Duration.ofMillis(Math.max(LEAST_PATIENCE_MILLIS, patience.toMillis() - waitedMillis));
    }

    private CompletableFuture<Answer> forward(int node, String pool, Offer offer, long arrivedMillis) {
        long waitedMillis = clock.nowMillis() - arrivedMillis;
        // All replicas share one patience, however many are asked in turn.
        Duration patience = left(FORWARD_PATIENCE, waitedMillis);
        var undated = new Forwarded(pool, offer.olderBy(waitedMillis + LONGEST_WAY_MILLIS), clock.wallMicros());
        Optional<ReplicaClocks.Reading> dueThere = clocks.onClockOf(node, arrivedMillis - offer.ageMillis());
        return dueThere.map(due -> calls.ask(
                        node,
                        DATED,
                        new Dated(
                                pool,
                                offer.seq(),
                                offer.targetWatts(),
                                offer.setpointId(),
                                due,
                                offer.ageMillis() + waitedMillis - offer.slackMillis(),
                                clock.wallMicros(),
                                offer.reading(),
                                offer.lifeMillis()),
                        patience))
                .orElseGet(() -> calls.ask(node, FORWARD, undated, patience))
                .thenApply(Reply::toAnswer)
                .exceptionally(_ -> new Answer.Unknown("node " + node + " was sent the target and has not answered"))
                // A node that has restarted refuses a time of its former process, and has just sent a new reading.
                .thenCompose(answer -> answer instanceof Answer.Refused
                                && dueThere.filter(due -> clocks.hasRestartedSince(node, due))
                                        .isPresent()
                        ? forward(node, pool, offer, arrivedMillis)
                        : CompletableFuture.completedFuture(answer));
    }

    private static Answer unavailable(String reason) {
        return new Answer.Refused(Answer.Cause.UNAVAILABLE, reason);
    }
}
