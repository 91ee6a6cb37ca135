package tidewell.replication.storage;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.replication.format.Ancestor;
import tidewell.replication.format.Ballot;
import tidewell.replication.format.DiskRecord;
import tidewell.replication.format.FileHeader;
import tidewell.replication.format.LogItem;
import tidewell.replication.model.Formats;
import tidewell.replication.model.ProtobufRopes;
import tidewell.replication.model.Snapshot;
import tidewell.replication.storage.StoredFile.Kind;

/**
 * A replica's durable state. Calls only queue their writes, so the loop never waits for the disk. Writes count as
 * durable in the order of the calls. Small ones share the node's syncs, and need not wait for each other. Any other
 * goes to the log's own file, with one sync for all that queued up during the last.
 */
public final class LogStore {
    public static final long HUNG_MILLIS = 5_000;

    private static final int MAX_SHARING_STEPS = 16;

    private final Clock clock;
    private final Loop loop;
    private final FileHeader header;
    private final LogTail tail;
    private final @Nullable SharedSyncs syncs;
    private final DiskWorker worker;
    private final SnapshotWriter snapshots;
    private final Deque<Step> steps = new ArrayDeque<>();
    private Ballot ballot;
    private long generation;
    private long backlogBytes;

    /** Of the file that is being written. */
    private long fileId;

    private boolean fileMayShare;
    private long startedBytes;
    private long confirmedBytes;

    /** @param syncs none for a log that is alone on its disk */
    public record Files(Disk disk, LogTail tail, @Nullable SharedSyncs syncs) {}

    private enum Progress {
        QUEUED,
        SHARING,
        /** The shared sync failed, so it needs one of its own. */
        TURNED_BACK,
        WRITING,
        DURABLE
    }

    /** Something to make durable, and those who wait for it. */
    private abstract class Step {
        final long queuedMillis = clock.nowMillis();
        final List<Runnable> waiting = new ArrayList<>(1);
        Progress progress = Progress.QUEUED;

        /** Once all before it are durable. */
        abstract void write(Runnable done);

        void confirmed() {}
    }

    private class Append extends Step {
        final List<ByteString> records = new ArrayList<>(1);
        long bytes;
        private boolean inTail;

        @Override
        void write(Runnable done) {
            addToTail();
            worker.run(_ -> tail.settle(), done);
        }

        boolean mayShare(SharedSyncs with) {
            return fileMayShare && bytes <= with.largestBytes() && !tail.stuck();
        }

        void share(SharedSyncs with) {
            progress = Progress.SHARING;
            var place = new FileExtent.Place(header.getGroup(), fileId, startedBytes, confirmedBytes);
            addToTail();
            with.append(
                    tail,
                    new SyncBatches.Run(place, records),
                    durable -> loop.execute(() -> advance(this, durable ? Progress.DURABLE : Progress.TURNED_BACK)));
        }

        private void addToTail() {
            if (!inTail) {
                inTail = true;
                tail.add(records);
                startedBytes += bytes;
            }
        }

        @Override
        void confirmed() {
            confirmedBytes += bytes;
            backlogBytes -= bytes;
        }
    }

    private final class NewFile extends Append {
        final StoredFile file = new StoredFile(Kind.LOG, generation);
        final long id = syncs == null ? 0 : header.getId() + generation;
        final long inventoryId = syncs == null ? SharedFileInventory.NONE : syncs.inventoryId();

        @Override
        void write(Runnable done) {
            fileId = id;
            fileMayShare = inventoryId != SharedFileInventory.NONE;
            startedBytes = bytes;
            confirmedBytes = 0;
            worker.run(_ -> tail.begin(file, id, records), done);
        }

        @Override
        boolean mayShare(SharedSyncs with) {
            return false;
        }
    }

    /** @param header with a random id, from which those of its files are counted */
    public LogStore(Files files, FileHeader header, LogRecovery.Found found, Clock clock, Loop loop) {
        this.clock = clock;
        this.loop = loop;
        this.header = header;
        tail = files.tail;
        syncs = files.syncs;
        worker = new DiskWorker(files.disk, loop);
        snapshots = new SnapshotWriter(new DiskWorker(files.disk, loop), headerRecord(0, SharedFileInventory.NONE));
        generation = found.generation();
        ballot = found.ballot().toBuilder()
                .setTerm(found.stored().term())
                .clearVotedFor()
                .build();
        List<DiskJob> repairs = found.repairs();
        boolean damaged = found.damage().isPresent();
        steps.add(new Step() {
            @Override
            void write(Runnable done) {
                worker.run(_ -> tail.repair(repairs, damaged), done);
            }
        });
        startGeneration();
        if (damaged) {
            steps.add(new Step() {
                @Override
                void write(Runnable done) {
                    worker.run(DamageMark::lift, done);
                }
            });
        }
    }

    public static FileHeader header(String group, int node) {
        return FileHeader.newBuilder()
                .setVersion(Formats.NEWEST)
                .setGroup(group)
                .setNode(node)
                .build();
    }

    public void ballot(Ballot cast) {
        write(ballot.toBuilder().clearTerm().clearVotedFor().mergeFrom(cast));
    }

    public void lineage(long mark, List<Ancestor> ancestors) {
        ballot = ballot.toBuilder()
                .setLineage(mark)
                .clearAncestors()
                .addAllAncestors(ancestors)
                .build();
        write(ballot.toBuilder());
    }

    public void caughtUp() {
        if (ballot.getLostEntries() || ballot.getUnfinishedCopy()) {
            write(ballot.toBuilder().clearLostEntries().clearUnfinishedCopy());
        }
    }

    public void beginCopy() {
        write(ballot.toBuilder().setUnfinishedCopy(true));
    }

    public boolean holdsUnfinishedCopy() {
        return ballot.getUnfinishedCopy();
    }

    private void write(Ballot.Builder next) {
        ballot = next.build();
        add(DiskRecord.newBuilder().setBallot(ballot).build().toByteString());
    }

    public void append(LogItem entry) {
        add(ProtobufRopes.field(DiskRecord.ENTRY_FIELD_NUMBER, entry));
    }

    public void committed(long index) {
        add(DiskRecord.newBuilder().setCommittedIndex(index).build().toByteString());
    }

    /** Replaces the log up to a snapshot of the replica's own. Nothing waits for it, since the log says the same. */
    public void compact(Snapshot snapshot, List<LogItem> entriesAfter) {
        long fresh = startGeneration();
        entriesAfter.forEach(this::append);
        whenDurable(() -> snapshots.write(fresh, snapshot, ballot, () -> {}));
    }

    /** Replaces the log with the leader's snapshot. Later writes wait for it, since they would leave a gap. */
    public void install(Snapshot snapshot) {
        long fresh = startGeneration();
        steps.add(new Step() {
            @Override
            void write(Runnable done) {
                snapshots.write(fresh, snapshot, ballot, done);
            }
        });
    }

    /** Runs {@code then} once all that has been queued so far is durable, which may be now. */
    public void whenDurable(Runnable then) {
        if (steps.isEmpty()) {
            then.run();
        } else {
            steps.getLast().waiting.add(then);
        }
    }

    /** Starts on what has been queued. */
    public void flush() {
        int ahead = 0;
        for (Step step : steps) {
            if (step.progress == Progress.QUEUED
                    && syncs != null
                    && step instanceof Append append
                    && append.mayShare(syncs)) {
                append.share(syncs);
            }
            if ((step.progress != Progress.SHARING && step.progress != Progress.DURABLE)
                    || ++ahead == MAX_SHARING_STEPS) {
                break;
            }
        }
        Step first = steps.peekFirst();
        if (first != null && (first.progress == Progress.QUEUED || first.progress == Progress.TURNED_BACK)) {
            first.progress = Progress.WRITING;
            first.write(() -> advance(first, Progress.DURABLE));
        }
    }

    public boolean idle() {
        return steps.isEmpty();
    }

    /** How long the oldest write that is not yet durable has waited. */
    public long lagMillis() {
        return steps.isEmpty() ? 0 : clock.nowMillis() - steps.getFirst().queuedMillis;
    }

    public long backlogBytes() {
        return backlogBytes;
    }

    public boolean cannotWrite() {
        return worker.problem().isPresent() || hangs();
    }

    public boolean hangs() {
        return lagMillis() > HUNG_MILLIS;
    }

    public Optional<String> problem() {
        return worker.problem().or(snapshots::problem);
    }

    private void advance(Step step, Progress progress) {
        step.progress = progress;
        while (!steps.isEmpty() && steps.getFirst().progress == Progress.DURABLE) {
            Step durable = steps.removeFirst();
            durable.confirmed();
            durable.waiting.forEach(Runnable::run);
        }
        flush();
    }

    private long startGeneration() {
        generation++;
        var opening = new NewFile();
        steps.add(opening);
        add(headerRecord(opening.id, opening.inventoryId));
        write(ballot.toBuilder());
        return generation;
    }

    private ByteString headerRecord(long id, long inventoryId) {
        return DiskRecord.newBuilder()
                .setHeader(header.toBuilder().setId(id).setInventory(inventoryId))
                .build()
                .toByteString();
    }

    private void add(ByteString record) {
        Append open;
        if (steps.peekLast() instanceof Append last && last.progress == Progress.QUEUED) {
            open = last;
        } else {
            open = new Append();
            steps.add(open);
        }
        open.records.add(record);
        open.bytes += Frames.HEAD_BYTES + record.size();
        backlogBytes += Frames.HEAD_BYTES + record.size();
    }
}
