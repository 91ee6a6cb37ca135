package tidewell.replication.raft;

import io.microraft.impl.log.RaftLog;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import tidewell.replication.format.Envelope;
import tidewell.replication.format.LogEnd;
import tidewell.replication.liveness.RaftTime;
import tidewell.replication.model.Envelopes;
import tidewell.replication.model.RaftMessages;
import tidewell.replication.storage.LogStore;

/**
 * A replica whose disk takes no write can set the others' floor, and cannot stand to spread its log. So it lends them the entries
 * that follow their own. A loan replaces nothing, and leaves a log that is the start of another's, as an append does.
 */
final class EntryLoans {
    /** A write that has waited this long may never end. It is also the least time between two loans to a node. */
    private static final long STUCK_MILLIS = 500;

    private final LogStore store;
    private final RaftTime time;
    private final Map<Integer, Long> nextMillis = new HashMap<>();

    EntryLoans(LogStore store, RaftTime time) {
        this.store = store;
        this.time = time;
    }

    Optional<Envelope> offer(int asker, LogEnd theirs, RaftLog log, long commitIndex) {
        if (store.lagMillis() < STUCK_MILLIS
                || time.runMillis() < nextMillis.getOrDefault(asker, Long.MIN_VALUE)
                || !goesOnFrom(theirs, log)) {
            return Optional.empty();
        }
        nextMillis.put(asker, time.runMillis() + STUCK_MILLIS);
        Envelope.Builder loan =
                Envelopes.at(theirs.getTerm(), theirs.getIndex()).setLoanWithCommitIndex(commitIndex);
        return Optional.of(RaftMessages.withBatch(
                        loan, log.getLogEntriesBetween(theirs.getIndex() + 1, log.lastLogOrSnapshotIndex()))
                .build());
    }

    private static boolean goesOnFrom(LogEnd end, RaftLog log) {
        long index = end.getIndex();
        if (index >= log.lastLogOrSnapshotIndex()) {
            return false;
        }
        return index == log.snapshotIndex()
                ? index == 0 || log.snapshotEntry().getTerm() == end.getTerm()
                : log.containsLogEntry(index) && log.getLogEntry(index).getTerm() == end.getTerm();
    }
}
