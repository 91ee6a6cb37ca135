package tidewell.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.Clock;
import tidewell.protocol.ReplicatedLog;
import tidewell.replication.format.Envelope;

/** Callers who wait until this replica is current. Each needs a commit index that a leader confirmed after the call. */
final class Reads {
    private static final int MAX_WAITING = 256;
    private static final long PATIENCE_MILLIS = 1_500;
    private static final long UNCONFIRMED = Long.MAX_VALUE;

    private final int self;
    private final Supplier<@Nullable Engine> started;
    private final Post post;
    private final Clock clock;
    private final RoundTrip roundTrip;
    private final RandomGenerator random;
    private final List<Read> waiting = new ArrayList<>();

    private static final class Read {
        final long nonce;
        final long deadlineMillis;
        final Consumer<Boolean> then;
        long index = UNCONFIRMED;

        Read(long nonce, long deadlineMillis, Consumer<Boolean> then) {
            this.nonce = nonce;
            this.deadlineMillis = deadlineMillis;
            this.then = then;
        }
    }

    Reads(
            int self,
            Supplier<@Nullable Engine> started,
            Post post,
            Clock clock,
            RoundTrip roundTrip,
            RandomGenerator random) {
        this.self = self;
        this.started = started;
        this.post = post;
        this.clock = clock;
        this.roundTrip = roundTrip;
        this.random = random;
    }

    /** Says false if too many wait already. */
    boolean add(Consumer<Boolean> then) {
        if (waiting.size() >= MAX_WAITING) {
            return false;
        }
        var read = new Read(random.nextLong(), clock.nowMillis() + PATIENCE_MILLIS + 2 * roundTrip.millis(), then);
        waiting.add(read);
        askLeader(read.nonce);
        return true;
    }

    boolean idle() {
        return waiting.isEmpty();
    }

    void askAgain() {
        waiting.stream().filter(read -> read.index == UNCONFIRMED).forEach(read -> askLeader(read.nonce));
    }

    /** The leader's side. Any other replica says nothing. */
    void confirm(int reader, long nonce) {
        Engine engine = started.get();
        if (engine != null) {
            engine.confirmCommitIndex(index -> {
                if (reader == self) {
                    confirmed(nonce, index);
                } else {
                    post.send(
                            reader,
                            Envelopes.at(0, index).setReadConfirmed(nonce).build());
                }
            });
        }
    }

    void confirmed(long nonce, long commitIndex) {
        waiting.stream().filter(read -> read.nonce == nonce).forEach(read -> read.index = commitIndex);
    }

    void answer(long appliedIndex) {
        if (waiting.isEmpty()) {
            return;
        }
        long now = clock.nowMillis();
        List<Read> due = waiting.stream()
                .filter(read -> read.index <= appliedIndex || read.deadlineMillis <= now)
                .toList();
        waiting.removeAll(due);
        due.forEach(read -> read.then.accept(read.index <= appliedIndex));
    }

    void refuseAll() {
        List<Read> all = List.copyOf(waiting);
        waiting.clear();
        all.forEach(read -> read.then.accept(false));
    }

    private void askLeader(long nonce) {
        Engine engine = started.get();
        int leader = engine == null ? ReplicatedLog.NOBODY : engine.leader();
        if (leader == self) {
            confirm(self, nonce);
        } else if (leader != ReplicatedLog.NOBODY) {
            post.send(leader, Envelope.newBuilder().setReadWithNonce(nonce).build());
        }
    }
}
