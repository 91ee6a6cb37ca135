package tidewell.replication;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.replication.StoredFile.Kind;
import tidewell.replication.format.Ancestor;
import tidewell.replication.format.Ballot;
import tidewell.replication.format.DiskRecord;
import tidewell.replication.format.FileHeader;
import tidewell.replication.format.LogItem;

/**
 * A replica's durable state. Calls only queue their writes, so the loop never waits for the disk. Writes become
 * durable in the order of the calls, with one sync for all that queued up during the last.
 */
final class Store {
    private final Clock clock;
    private final ByteString header;
    private final DiskWorker worker;
    private final SnapshotWriter snapshots;
    private final Deque<Step> steps = new ArrayDeque<>();
    private Ballot ballot;
    private long generation;
    private long fileBytes;
    private long backlogBytes;

    /** Something to make durable, and those who wait for it. */
    private abstract class Step {
        final long queuedMillis = clock.nowMillis();
        final List<Runnable> waiting = new ArrayList<>();
        boolean started;

        abstract void start(Runnable done);
    }

    private final class Append extends Step {
        final long logGeneration = generation;
        final List<ByteString> records = new ArrayList<>();
        final boolean opensFile;

        Append(boolean opensFile) {
            this.opensFile = opensFile;
        }

        @Override
        void start(Runnable done) {
            String file = new StoredFile(Kind.LOG, logGeneration).name();
            long offset = opensFile ? 0 : fileBytes;
            long contentBytes = records.stream().mapToLong(ByteString::size).sum();
            // A failed sync may have dropped the dirty pages, so a retry writes them all again.
            DiskJob job = disk -> {
                disk.write(file, offset, Frames.frame(records));
                disk.sync(file);
            };
            worker.run(job, () -> {
                fileBytes = offset + contentBytes + (long) records.size() * Frames.HEAD_BYTES;
                backlogBytes -= contentBytes;
                done.run();
            });
        }
    }

    Store(Disk disk, FileHeader header, Recovery.Found found, Clock clock, Loop loop) {
        this.clock = clock;
        this.header = DiskRecord.newBuilder().setHeader(header).build().toByteString();
        worker = new DiskWorker(disk, loop);
        snapshots = new SnapshotWriter(new DiskWorker(disk, loop), this.header);
        generation = found.generation();
        ballot = found.ballot().toBuilder()
                .setTerm(found.stored().term())
                .clearVotedFor()
                .build();
        List<DiskJob> repairs = found.repairs();
        steps.add(new Step() {
            @Override
            void start(Runnable done) {
                worker.run(folder -> runAll(repairs, folder), done);
            }
        });
        startGeneration();
    }

    static FileHeader header(String group, int node) {
        return FileHeader.newBuilder()
                .setVersion(Formats.NEWEST)
                .setGroup(group)
                .setNode(node)
                .build();
    }

    void ballot(Ballot cast) {
        write(ballot.toBuilder().clearTerm().clearVotedFor().mergeFrom(cast));
    }

    void lineage(long mark, List<Ancestor> ancestors) {
        ballot = ballot.toBuilder()
                .setLineage(mark)
                .clearAncestors()
                .addAllAncestors(ancestors)
                .build();
        write(ballot.toBuilder());
    }

    void caughtUp() {
        if (ballot.getLostEntries() || ballot.getUnfinishedCopy()) {
            write(ballot.toBuilder().clearLostEntries().clearUnfinishedCopy());
        }
    }

    void beginCopy() {
        write(ballot.toBuilder().setUnfinishedCopy(true));
    }

    boolean holdsUnfinishedCopy() {
        return ballot.getUnfinishedCopy();
    }

    private void write(Ballot.Builder next) {
        ballot = next.build();
        add(DiskRecord.newBuilder().setBallot(ballot).build().toByteString());
    }

    void append(LogItem entry) {
        add(Ropes.field(DiskRecord.ENTRY_FIELD_NUMBER, entry));
    }

    void committed(long index) {
        add(DiskRecord.newBuilder().setCommittedIndex(index).build().toByteString());
    }

    /** Replaces the log up to a snapshot of the replica's own. Nothing waits for it, since the log says the same. */
    void compact(Snapshot snapshot, List<LogItem> entriesAfter) {
        long fresh = startGeneration();
        entriesAfter.forEach(this::append);
        whenDurable(() -> snapshots.write(fresh, snapshot, ballot, () -> {}));
    }

    /** Replaces the log with the leader's snapshot. Later writes wait for it, since they would leave a gap. */
    void install(Snapshot snapshot) {
        long fresh = startGeneration();
        steps.add(new Step() {
            @Override
            void start(Runnable done) {
                snapshots.write(fresh, snapshot, ballot, done);
            }
        });
    }

    /** Runs {@code then} once all that has been queued so far is durable, which may be now. */
    void whenDurable(Runnable then) {
        if (steps.isEmpty()) {
            then.run();
        } else {
            steps.getLast().waiting.add(then);
        }
    }

    /** Starts on what has been queued. */
    void flush() {
        Step first = steps.peekFirst();
        if (first != null && !first.started) {
            first.started = true;
            first.start(this::finished);
        }
    }

    boolean idle() {
        return steps.isEmpty();
    }

    /** How long the oldest write that is not yet durable has waited. */
    long lagMillis() {
        return steps.isEmpty() ? 0 : clock.nowMillis() - steps.getFirst().queuedMillis;
    }

    long backlogBytes() {
        return backlogBytes;
    }

    boolean cannotWrite() {
        return worker.problem().isPresent();
    }

    Optional<String> problem() {
        return worker.problem().or(snapshots::problem);
    }

    private void finished() {
        steps.removeFirst().waiting.forEach(Runnable::run);
        flush();
    }

    private long startGeneration() {
        generation++;
        steps.add(new Append(true));
        add(header);
        write(ballot.toBuilder());
        return generation;
    }

    private void add(ByteString record) {
        backlogBytes += record.size();
        if (steps.peekLast() instanceof Append open && !open.started) {
            open.records.add(record);
        } else {
            var append = new Append(false);
            append.records.add(record);
            steps.add(append);
        }
    }

    private static void runAll(List<DiskJob> jobs, Disk disk) throws IOException {
        for (DiskJob job : jobs) {
            job.run(disk);
        }
    }
}
