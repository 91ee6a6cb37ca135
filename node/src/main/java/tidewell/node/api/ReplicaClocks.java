package tidewell.node.api;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import tidewell.dispatch.fence.PeerClock;
import tidewell.node.peer.Calls;
import tidewell.protocol.Clock;

/**
 * Dates a target on the clock of the node that it is passed to, so that its way there counts however long that takes.
 * It is for nodes that do not replicate the pool, and so have none of its replicas' echoes.
 */
final class ReplicaClocks {
    private static final int ASKED_EVERY_MILLIS = 1_000;
    /** By then the allowance for drift has grown to a quarter of a second. */
    private static final int FORGOTTEN_AFTER_MILLIS = 125_000;

    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** Enough for a near node that has come back since it was last tried, and little to lose before a refusal. */
    private static final Duration PATIENCE_WITH_THE_ABSENT = Duration.ofMillis(250);

    private static final Calls.Kind<String, Reading> CLOCK = new Calls.Kind<>("monotonic", String.class, Reading.class);

    record Reading(long processId, long millis) {}

    /** @param ours what this node's readings mean on that process's clock */
    private record Known(long processId, PeerClock ours, long heardMillis) {}

    private final Calls calls;
    private final Clock clock;
    private final long processId;
    private final Map<Integer, Known> knownByNode = new HashMap<>();
    private final Map<Integer, Long> askedMillisByNode = new HashMap<>();

    ReplicaClocks(Calls calls, Clock clock, long processId) {
        this.processId = processId;
        this.calls = calls;
        this.clock = clock;
        calls.answer(CLOCK, _ -> CompletableFuture.completedFuture(new Reading(processId, clock.nowMillis())));
    }

    /** Every release answers this, from when its node serves operators. */
    static CompletableFuture<Reading> read(Calls calls, int node) {
        return calls.ask(node, CLOCK, "", PATIENCE);
    }

    /**
     * Whether the node can be reached. One that is not linked is asked for its clock first: a target that waited for a
     * connection might leave at any time, and so could never be refused.
     */
    CompletableFuture<Boolean> reach(int node) {
        if (calls.linked(node)) {
            refresh(node);
            return CompletableFuture.completedFuture(true);
        }
        return calls.ask(node, CLOCK, "", calls.absent(node) ? PATIENCE_WITH_THE_ABSENT : PATIENCE)
                .thenAccept(reading -> heard(node, reading))
                .handle((_, silence) -> silence == null);
    }

    /** Asks for the node's clock, unless that was done lately. */
    private synchronized void refresh(int node) {
        long nowMillis = clock.nowMillis();
        if (nowMillis - askedMillisByNode.getOrDefault(node, nowMillis - ASKED_EVERY_MILLIS) >= ASKED_EVERY_MILLIS) {
            askedMillisByNode.put(node, nowMillis);
            // A node that does not answer is asked again with the next target.
            var _ = read(calls, node).thenAccept(reading -> heard(node, reading));
        }
    }

    synchronized void heard(int node, Reading reading) {
        Known before = knownByNode.get(node);
        PeerClock ours = before != null && before.processId() == reading.processId() ? before.ours() : new PeerClock();
        ours.oursCameFirst(reading.millis(), clock.nowMillis());
        knownByNode.put(node, new Known(reading.processId(), ours, clock.nowMillis()));
    }

    /** The node's clock showed at least this when ours showed that. */
    synchronized Optional<Reading> onClockOf(int node, long ourMillis) {
        return Optional.ofNullable(knownByNode.get(node))
                .filter(known -> clock.nowMillis() - known.heardMillis() < FORGOTTEN_AFTER_MILLIS)
                .map(known -> new Reading(known.processId(), known.ours().earliestMillis(ourMillis)));
    }

    synchronized boolean hasRestartedSince(int node, Reading reading) {
        Known known = knownByNode.get(node);
        return known != null && known.processId() != reading.processId();
    }

    /** Empty for a reading of an earlier process. */
    OptionalLong ageMillis(Reading ours) {
        return ours.processId() == processId
                ? OptionalLong.of(clock.nowMillis() - ours.millis())
                : OptionalLong.empty();
    }
}
