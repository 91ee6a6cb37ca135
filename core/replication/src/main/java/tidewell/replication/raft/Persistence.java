package tidewell.replication.raft;

import com.google.protobuf.ByteString;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.statemachine.InternalCommitAware;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidewell.replication.format.Ballot;
import tidewell.replication.model.Peer;
import tidewell.replication.model.RaftCodec;
import tidewell.replication.model.Snapshot;
import tidewell.replication.storage.LogStore;

/**
 * MicroRaft's store and state machine. MicroRaft believes that a write is durable when the call returns. Here it is
 * only queued, and the two things that rest on it wait instead: replies (see {@link RaftEngine}) and the leader's own
 * count toward a commit.
 */
final class Persistence implements RaftStore, StateMachine, InternalCommitAware {
    private final Supplier<RaftNodeImpl> node;
    private final LogStore store;
    private final Applier applier;
    private final Compaction compaction;
    private final long storedSnapshotIndex;
    private int syncedTerm;

    Persistence(
            Supplier<RaftNodeImpl> node,
            Compaction compaction,
            LogStore store,
            Applier applier,
            long storedSnapshotIndex) {
        this.node = node;
        this.store = store;
        this.applier = applier;
        this.compaction = compaction;
        this.storedSnapshotIndex = storedSnapshotIndex;
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        var ballot = Ballot.newBuilder().setTerm(state.getTerm());
        if (state.getVotedFor() != null) {
            ballot.setVotedFor(Peer.nodeOf(state.getVotedFor()));
        }
        store.ballot(ballot.build());
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        for (LogEntry entry : entries) {
            store.append(RaftCodec.item(entry));
            if (entry.getOperation() instanceof ByteString payload) {
                applier.appended(entry.getTerm(), payload);
            }
        }
        LeaderState leading = node.get().state().leaderState();
        if (leading != null) {
            long index = entries.getLast().getIndex();
            store.whenDurable(() -> countOwnCopy(leading, index));
        }
    }

    @SuppressWarnings("ReferenceEquality") // There is one LeaderState for each term led.
    private void countOwnCopy(LeaderState leading, long index) {
        if (node.get().state().leaderState() != leading) {
            return;
        }
        syncedTerm = node.get().state().term();
        if (index > leading.flushedLogIndex()) {
            leading.flushedLogIndex(index);
            node.get().tryAdvanceCommitIndex();
        }
    }

    /** The newest term that this replica led, and of which its own disk holds an entry. */
    int syncedTerm() {
        return syncedTerm;
    }

    @Override
    public @Nullable Object runOperation(long index, Object operation) {
        committed(index, operation);
        return null;
    }

    /** A change of roster. The restart rule must know it to be committed, or it would wait for those who have left. */
    @Override
    public void onInternalCommit(long index) {
        store.committed(index);
        committed(index, RaftCodec.NEW_TERM);
    }

    private void committed(long index, Object operation) {
        LogEntry entry = node.get().state().log().getLogEntry(index);
        applier.committed(RaftCodec.position(entry), operation);
        compaction.applied(node.get(), entry);
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> consumer) {
        throw new IllegalStateException("the snapshot at " + index + " was Compaction's to take");
    }

    @Override
    public void installSnapshot(long index, List<Object> pieces) {
        var entry = node.get().state().log().snapshotEntry();
        var snapshot = new Snapshot(
                RaftCodec.position(entry),
                RaftCodec.roster(entry.getGroupMembersView()),
                pieces.stream().map(ByteString.class::cast).toList());
        if (index > storedSnapshotIndex) {
            store.install(snapshot);
        }
        compaction.replacedBy(snapshot);
        applier.restore(snapshot);
    }

    @Override
    public Object getNewTermOperation() {
        return RaftCodec.NEW_TERM;
    }

    // The store needs none of the calls below. Identity and founders come from the caller, snapshots are stored
    // whole, an entry that replaces another implies the truncation, and every step ends with a flush.

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void deleteSnapshotChunks(long index, int count) {}

    @Override
    public void truncateLogEntriesFrom(long index) {}

    @Override
    public void truncateLogEntriesUntil(long index) {}

    @Override
    public void flush() {}
}
