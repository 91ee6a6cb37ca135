package tidewell.replication.storage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidewell.replication.format.Ballot;
import tidewell.replication.format.DiskRecord;
import tidewell.replication.format.FileHeader;
import tidewell.replication.format.LogItem;
import tidewell.replication.model.Formats;
import tidewell.replication.model.Position;
import tidewell.replication.model.Snapshot;
import tidewell.replication.storage.Frames.Ending;
import tidewell.replication.storage.StoredFile.Kind;

/**
 * Reads a folder up to its first fault. What is left is a state that the replica once had, so a damaged disk becomes
 * an old disk, which the restart rule makes safe.
 */
public final class LogRecovery {
    /** Unreadable files stay under this suffix, for a person to look at. */
    private static final String SET_ASIDE = ".damaged";

    private final Disk disk;
    private final LeftoverAppends leftovers;
    private final FileHeader header;
    private final List<LogItem> entries = new ArrayList<>();
    private final List<DiskJob> repairs = new ArrayList<>();
    private Optional<Snapshot> snapshot = Optional.empty();
    private Optional<String> damage = Optional.empty();
    private long reliedOn = SharedFileInventory.NONE;
    private int term;
    private long committedIndex;
    private Ballot ballot = Ballot.getDefaultInstance();

    /**
     * @param repairs must be done, in order, before anything else is written
     * @param generation the highest in use
     * @param ballot the last that was written, which names the lineage
     */
    public record Found(
            StoredState stored, Optional<String> damage, List<DiskJob> repairs, long generation, Ballot ballot) {}

    private LogRecovery(Disk disk, LeftoverAppends leftovers, FileHeader header) {
        this.leftovers = leftovers;
        this.disk = disk;
        this.header = header;
    }

    static Found read(Disk disk, LeftoverAppends leftovers, FileHeader header, long inventoryId) throws IOException {
        return new LogRecovery(disk, leftovers, header).read(StoredFile.among(disk.list()), inventoryId);
    }

    /** Its header and first ballot are there. Until then the file before it is the one that may lack something. */
    static boolean hasBegun(Frames.Scan log) {
        return log.records().size() >= 2;
    }

    /** The inventory of the shared files that may hold the rest of a log which has begun. */
    static long reliedOn(Frames.Scan log) {
        return log.records().getLast().hasWhole()
                ? SharedFileInventory.NONE
                : log.records().getFirst().getHeader().getInventory();
    }

    private Found read(List<StoredFile> files, long inventoryId) throws IOException {
        List<StoredFile> snapshots = ofKind(files, Kind.SNAPSHOT, 0);
        long from = snapshots.isEmpty() ? 0 : snapshots.getLast().generation();
        if (snapshots.isEmpty() || readSnapshot(snapshots.getLast())) {
            readLogs(ofKind(files, Kind.LOG, from));
        } else {
            setAside(files);
        }
        if (damage.isEmpty() && reliedOn != SharedFileInventory.NONE && reliedOn != inventoryId) {
            report(
                    files.getLast(),
                    "is damaged: its last entries were in the node's folder syncs, where files are missing");
        }
        if (damage.isEmpty() && (ballot.getLostEntries() || disk.list().contains(DamageMark.FILE))) {
            report("the log", "was found damaged at an earlier start, and may lack entries");
        }
        var stored = new StoredState(term, snapshot, List.copyOf(entries), committedIndex);
        ballot = ballot.toBuilder().setLostEntries(damage.isPresent()).build();
        return new Found(
                stored, damage, repairs, files.isEmpty() ? 0 : files.getLast().generation(), ballot);
    }

    private boolean readSnapshot(StoredFile file) throws IOException {
        Frames.Scan scan = scan(file, disk.read(file.name()));
        List<DiskRecord> records = scan.records();
        if (records.size() < 2
                || records.size() - 2 != records.get(1).getSnapshot().getPieces()) {
            report(file, "is damaged at byte " + scan.sound().size());
            return false;
        }
        var head = records.get(1).getSnapshot();
        ballot = head.getBallot();
        var pieces = records.stream().skip(2).map(DiskRecord::getSnapshotPiece).toList();
        snapshot = Optional.of(new Snapshot(new Position(head.getTerm(), head.getIndex()), head.getRoster(), pieces));
        repairs.add(new KeptFile(file, scan.sound()));
        return true;
    }

    private void readLogs(List<StoredFile> logs) throws IOException {
        for (int i = 0; i < logs.size(); i++) {
            StoredFile file = logs.get(i);
            boolean last = i == logs.size() - 1;
            ByteString own = disk.read(file.name());
            ByteString bytes = last ? leftovers.layOver(own) : own;
            Frames.Scan scan = scan(file, bytes);
            reliedOn = hasBegun(scan) ? reliedOn(scan) : reliedOn;
            if (!scan.records().stream().allMatch(this::replay)) {
                report(file, "does not follow on from the files before it");
                setAside(logs.subList(i, logs.size()));
                return;
            }
            if (scan.ending() == Ending.DAMAGED || (scan.ending() == Ending.TORN && !last)) {
                report(file, "is damaged at byte " + scan.sound().size());
                setAside(logs.subList(i + 1, logs.size()));
                repairs.add(disk -> {
                    disk.write(file.name() + SET_ASIDE, 0, bytes);
                    disk.sync(file.name() + SET_ASIDE);
                });
                repairs.add(new WholeFile(file, scan.sound()));
                return;
            }
            // The end of the last may be from a sync that failed. Linux holds such bytes as clean, and never writes
            // them.
            repairs.add(last ? new WholeFile(file, scan.sound()) : new KeptFile(file, scan.sound()));
        }
    }

    private boolean replay(DiskRecord record) {
        term = Math.max(term, record.getBallot().getTerm());
        ballot = record.hasBallot() ? record.getBallot() : ballot;
        if (record.getCommittedIndex() > snapshotIndex() + entries.size()) {
            return false;
        }
        committedIndex = Math.max(committedIndex, record.getCommittedIndex());
        return !record.hasEntry() || replay(record.getEntry());
    }

    private boolean replay(LogItem entry) {
        long offset = entry.getIndex() - snapshotIndex() - 1;
        if (offset < 0 || offset > entries.size()) {
            return false;
        }
        int at = (int) offset;
        if (at == entries.size() || entries.get(at).getTerm() != entry.getTerm()) {
            entries.subList(at, entries.size()).clear();
            entries.add(entry);
        }
        return true;
    }

    private long snapshotIndex() {
        return snapshot.map(s -> s.position().index()).orElse(0L);
    }

    private Frames.Scan scan(StoredFile file, ByteString bytes) throws IOException {
        Frames.Scan scan = Frames.scan(bytes);
        FileHeader found =
                scan.records().isEmpty() ? header : scan.records().getFirst().getHeader();
        if (!Formats.readable(found.getVersion())
                || !found.toBuilder()
                        .setVersion(header.getVersion())
                        .clearId()
                        .clearInventory()
                        .build()
                        .equals(header)) {
            throw new IOException("%s in %s holds %s, but this is %s. Use that node's own folder and release"
                    .formatted(file.name(), disk, describe(found), describe(header)));
        }
        return scan;
    }

    /** Newest first, so that a crash half way leaves the fault to be found again. */
    private void setAside(List<StoredFile> files) {
        files.reversed().forEach(file -> repairs.add(setAside(file.name())));
    }

    static DiskJob setAside(String file) {
        return disk -> {
            if (disk.list().contains(file)) {
                disk.rename(file, file + SET_ASIDE);
            }
        };
    }

    private void report(StoredFile file, String fault) {
        report(file.name(), fault);
    }

    private void report(String what, String fault) {
        damage = Optional.of("%s in %s %s. The replica repairs itself if it has peers; have the disk checked"
                .formatted(what, disk, fault));
    }

    private static String describe(FileHeader header) {
        return "group %s of node %d in format %d".formatted(header.getGroup(), header.getNode(), header.getVersion());
    }

    private static List<StoredFile> ofKind(List<StoredFile> files, Kind kind, long fromGeneration) {
        return files.stream()
                .filter(file -> file.kind() == kind && file.generation() >= fromGeneration)
                .toList();
    }
}
