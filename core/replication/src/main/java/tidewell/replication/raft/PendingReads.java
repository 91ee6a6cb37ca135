package tidewell.replication.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.Clock;
import tidewell.protocol.ReplicatedLog;
import tidewell.replication.format.Envelope;
import tidewell.replication.liveness.RoundTrip;
import tidewell.replication.model.EnvelopeSender;
import tidewell.replication.model.Envelopes;

/** Callers who wait until this replica is current. Each needs a commit index that a leader confirmed after the call. */
public final class PendingReads {
    private static final int MAX_WAITING = 256;
    private static final long PATIENCE_MILLIS = 1_500;
    private static final long UNCONFIRMED = Long.MAX_VALUE;

    private final int self;
    private final Supplier<@Nullable RaftEngine> started;
    private final EnvelopeSender sender;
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

    public PendingReads(
            int self,
            Supplier<@Nullable RaftEngine> started,
            EnvelopeSender sender,
            Clock clock,
            RoundTrip roundTrip,
            RandomGenerator random) {
        this.self = self;
        this.started = started;
        this.sender = sender;
        this.clock = clock;
        this.roundTrip = roundTrip;
        this.random = random;
    }

    /** Says false if too many wait already. */
    public boolean add(Consumer<Boolean> then) {
        if (waiting.size() >= MAX_WAITING) {
            return false;
        }
        var read = new Read(random.nextLong(), clock.nowMillis() + PATIENCE_MILLIS + 2 * roundTrip.millis(), then);
        waiting.add(read);
        askLeader(read.nonce);
        return true;
    }

    public boolean idle() {
        return waiting.isEmpty();
    }

    public void askAgain() {
        waiting.stream().filter(read -> read.index == UNCONFIRMED).forEach(read -> askLeader(read.nonce));
    }

    /** The leader's side. Any other replica says nothing. */
    public void confirm(int reader, long nonce) {
        RaftEngine engine = started.get();
        if (engine != null) {
            engine.confirmCommitIndex(index -> {
                if (reader == self) {
                    confirmed(nonce, index);
                } else {
                    sender.send(
                            reader,
                            Envelopes.at(0, index).setReadConfirmed(nonce).build());
                }
            });
        }
    }

    public void confirmed(long nonce, long commitIndex) {
        waiting.stream().filter(read -> read.nonce == nonce).forEach(read -> read.index = commitIndex);
    }

    public void answer(long appliedIndex) {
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

    public void refuseAll() {
        List<Read> all = List.copyOf(waiting);
        waiting.clear();
        all.forEach(read -> read.then.accept(false));
    }

    private void askLeader(long nonce) {
        RaftEngine engine = started.get();
        int leader = engine == null ? ReplicatedLog.NOBODY : engine.leader();
        if (leader == self) {
            confirm(self, nonce);
        } else if (leader != ReplicatedLog.NOBODY) {
            sender.send(leader, Envelope.newBuilder().setReadWithNonce(nonce).build());
        }
    }
}
