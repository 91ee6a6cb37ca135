package tidewell.replication.raft;

import com.google.protobuf.ByteString;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.model.log.LogEntry;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import tidewell.replication.format.LogItem;
import tidewell.replication.model.LogLimits;
import tidewell.replication.model.Position;
import tidewell.replication.model.RaftCodec;
import tidewell.replication.model.Snapshot;
import tidewell.replication.storage.LogStore;

/**
 * Bounds the log, in memory and on disk, by entries and by bytes. MicroRaft's own snapshots go by count alone, and one
 * that comes soon after another moves the head of its ring back over entries that are gone. So all are taken here, at
 * its indexes too, where it then finds nothing to do.
 */
final class Compaction {
    /** This share of either limit is kept behind a snapshot, for a follower that is only a little behind. */
    private static final int KEPT_ONE_IN = 10;

    /** A leader holds up to this many times the bytes for a follower that would otherwise need a snapshot, or a new one. */
    private static final int FOR_A_LAGGARD_TIMES = 3;

    /** And this many times the entries, which may be small, for one that fetches a snapshot. */
    private static final int FOR_A_FETCH_TIMES = 8;

    private final LogLimits limits;
    private final LogStore store;
    private final Applier applier;
    private final Supplier<LongStream> neededIndexes;
    private long bytesSinceSnapshot;
    private long snapshotBytes;

    Compaction(LogLimits limits, LogStore store, Applier applier, Supplier<LongStream> neededIndexes) {
        this.limits = limits;
        this.store = store;
        this.applier = applier;
        this.neededIndexes = neededIndexes;
    }

    void applied(RaftNodeImpl node, LogEntry entry) {
        bytesSinceSnapshot += RaftCodec.bytes(entry);
        long snapshotIndex = node.state().log().snapshotIndex();
        if (dueByCount(entry.getIndex(), snapshotIndex) || dueByBytes(snapshotIndex)) {
            compact(node, RaftCodec.position(entry));
        }
    }

    void replacedBy(Snapshot snapshot) {
        bytesSinceSnapshot = 0;
        snapshotBytes = snapshot.pieces().stream().mapToLong(ByteString::size).sum();
    }

    /** A state larger than the limit waits for as much log as itself, or writing snapshots would be all the work. */
    private long limitBytes() {
        return Math.max(limits.bytes(), snapshotBytes);
    }

    /** At each multiple of this there is a snapshot, whatever any follower needs. */
    static int mostEntries(LogLimits limits) {
        return Math.multiplyExact(FOR_A_FETCH_TIMES, limits.entries());
    }

    private boolean dueByCount(long index, long snapshotIndex) {
        return index % limits.entries() == 0 && (index % mostEntries(limits) == 0 || nobodyFetches(snapshotIndex));
    }

    /** A follower that is fetching the last snapshot would have to start again, and might never finish. */
    private boolean nobodyFetches(long snapshotIndex) {
        return neededIndexes.get().allMatch(needed -> needed > snapshotIndex);
    }

    private boolean dueByBytes(long snapshotIndex) {
        return bytesSinceSnapshot >= limitBytes()
                && (bytesSinceSnapshot >= FOR_A_LAGGARD_TIMES * limitBytes() || nobodyFetches(snapshotIndex));
    }

    private void compact(RaftNodeImpl node, Position position) {
        var snapshot = new Snapshot(position, RaftCodec.roster(node.getCommittedMembers()), applier.snapshotPieces());
        var log = node.state().log();
        List<LogItem> after = LongStream.rangeClosed(position.index() + 1, log.lastLogOrSnapshotIndex())
                .mapToObj(later -> RaftCodec.item(log.getLogEntry(later)))
                .toList();
        store.compact(snapshot, after);
        log.setSnapshot(RaftCodec.snapshotEntry(snapshot), lastToDrop(log, position.index()));
        replacedBy(snapshot);
    }

    private long lastToDrop(io.microraft.impl.log.RaftLog log, long snapshotIndex) {
        long neededIndex =
                neededIndexes.get().filter(log::containsLogEntry).min().orElse(Long.MAX_VALUE);
        long index = snapshotIndex;
        long keptBytes = 0;
        while (log.containsLogEntry(index)) {
            keptBytes += RaftCodec.bytes(log.getLogEntry(index));
            long keptEntries = snapshotIndex - index + 1;
            boolean keep = index >= neededIndex
                    ? keptEntries <= limits.entries() && keptBytes <= FOR_A_LAGGARD_TIMES * limitBytes()
                    : keptEntries <= limits.entries() / KEPT_ONE_IN && keptBytes <= limits.bytes() / KEPT_ONE_IN;
            if (!keep) {
                break;
            }
            index--;
        }
        return index;
    }
}
