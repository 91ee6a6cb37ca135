package tidewell.node.clock;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import tidewell.node.peer.Calls;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;

/** Asks a few other nodes for the time, and answers those that ask this one. */
public final class ClockPoll {
    private static final Calls.Kind<Integer, AgreedClock.Reading> TIME =
            new Calls.Kind<>("time", Integer.class, AgreedClock.Reading.class);
    /** With this node's own that makes five clocks, of which two may be wrong. */
    private static final int WITNESSES = 4;

    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final long GAP_MILLIS = 1_000;
    /** A node that starts with a wrong clock learns so well before it can have won an election. */
    private static final long UNCONFIRMED_GAP_MILLIS = 200;

    private final AgreedClock clock;
    private final Calls calls;
    private final Supplier<List<Integer>> nodes;
    private final IntSupplier staying;
    private final BooleanSupplier hasNoPeers;

    /** {@code nodes} gives the cluster's nodes by rising number, and {@code staying} counts those that are neither drained nor leaving. */
    public ClockPoll(
            AgreedClock clock,
            Calls calls,
            Supplier<List<Integer>> nodes,
            IntSupplier staying,
            BooleanSupplier hasNoPeers) {
        this.clock = clock;
        this.calls = calls;
        this.nodes = nodes;
        this.staying = staying;
        this.hasNoPeers = hasNoPeers;
        calls.answer(TIME, _ -> CompletableFuture.completedFuture(clock.reading()));
    }

    public void keepAsking(Loop loop) {
        clock.asks(Math.min(WITNESSES + 1, staying.getAsInt()));
        clock.reconsider();
        if (hasNoPeers.getAsBoolean()) {
            clock.hasNoWitness();
        }
        loop.schedule(
                () -> keepAsking(loop),
                clock.wallTrust() == Clock.Trust.CONFIRMED ? GAP_MILLIS : UNCONFIRMED_GAP_MILLIS);
        calls.neighbours(nodes.get(), WITNESSES).forEach(this::ask);
    }

    /** A node that does not answer is simply no witness. */
    private void ask(int node) {
        long askedMillis = clock.nowMillis();
        var _ = calls.ask(node, TIME, calls.self(), PATIENCE)
                .thenAccept(reading -> clock.heard(node, reading, askedMillis));
    }
}
