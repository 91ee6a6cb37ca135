package tidewell.replication.storage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidewell.replication.format.FileHeader;
import tidewell.replication.storage.StoredFile.Kind;

/**
 * The end of one log that its own file does not hold yet. To settle it is to write it there durably, after which no
 * shared file is needed for it. It outlives the log's replicas. All but {@link #add} and {@link #stuck} may wait for the disk.
 */
public final class LogTail {
    private final String log;

    /** Its own lock, so that adding waits for no write. */
    private final List<ByteString> records = new ArrayList<>();

    private Disk disk;
    private LeftoverAppends leftovers;
    private String file = "";
    private long fileId;
    private long fileBytes;
    private boolean ended;
    private volatile boolean stuck;

    public LogTail(String log, Disk disk, LeftoverAppends leftovers) {
        this.log = log;
        this.disk = disk;
        this.leftovers = leftovers;
    }

    /** For a new replica, once the one before is closed. */
    public synchronized LogRecovery.Found recover(Disk reopened, FileHeader header, long inventoryId)
            throws IOException {
        disk = reopened;
        leave();
        file = "";
        return LogRecovery.read(disk, leftovers, header, inventoryId);
    }

    /** The repairs write the last log anew, leftovers included. A file that they set aside must have them too. */
    synchronized void repair(List<DiskJob> repairs, boolean damaged) throws IOException {
        requireOpen();
        if (damaged) {
            DamageMark.set(disk);
            settleLeftovers();
        }
        for (DiskJob repair : repairs) {
            repair.run(disk);
        }
        leftovers = LeftoverAppends.NONE;
    }

    /** Ends the present file, and makes the next with its first records. So only the newest can lack anything. */
    synchronized void begin(StoredFile next, long id, List<ByteString> first) throws IOException {
        requireOpen();
        settle();
        file = "";
        append(next.name(), 0, first);
        file = next.name();
        fileId = id;
    }

    void add(List<ByteString> more) {
        synchronized (records) {
            records.addAll(more);
        }
    }

    synchronized void settle() throws IOException {
        boolean settled = false;
        try {
            settleLeftovers();
            List<ByteString> due = unsettled();
            if (!due.isEmpty()) {
                append(file, fileBytes, due);
                drop(due.size());
            }
            settled = true;
        } finally {
            stuck = !settled;
        }
    }

    /** Settles it for the last time, and marks its file as one that is whole without the shared files. */
    synchronized void end(long inventoryId) throws IOException {
        ended = true;
        if (file.isEmpty()) {
            settle();
            markUnopened(inventoryId);
        } else if (disk.list().contains(file)) {
            List<ByteString> due = unsettled();
            ByteString rest = Frames.frame(due);
            disk.write(file, fileBytes, rest.concat(Frames.wholeMark(fileId)));
            disk.sync(file);
            fileBytes += rest.size();
            drop(due.size());
        }
    }

    /** A file that is damaged, or whose shared files are lost, stays so. */
    private void markUnopened(long inventoryId) throws IOException {
        for (StoredFile found : newestFirst()) {
            Frames.Scan scan = Frames.scan(disk.read(found.name()));
            if (LogRecovery.hasBegun(scan)) {
                long reliedOn = LogRecovery.reliedOn(scan);
                if (reliedOn != SharedFileInventory.NONE
                        && reliedOn == inventoryId
                        && scan.ending() != Frames.Ending.DAMAGED) {
                    new WholeFile(found, scan.sound().concat(Frames.wholeMark(Frames.fileId(scan.sound())))).run(disk);
                }
                return;
            }
        }
    }

    private List<StoredFile> newestFirst() throws IOException {
        return StoredFile.among(disk.list()).reversed().stream()
                .filter(found -> found.kind() == Kind.LOG)
                .toList();
    }

    private void requireOpen() throws IOException {
        if (ended) {
            throw new IOException(log + " is closed");
        }
    }

    /** It could not be settled. Its log must then share no syncs, or it would keep every shared file from being deleted. */
    boolean stuck() {
        return stuck;
    }

    /** The folder is about to go, and nothing may be written to it afterwards. */
    synchronized void abandon() {
        drop(unsettled().size());
        leftovers = LeftoverAppends.NONE;
    }

    /** The folder may have been changed since, so the records count only for the very file that they were meant for. */
    private void leave() {
        List<ByteString> left = unsettled();
        if (!left.isEmpty()) {
            var place = new FileExtent.Place(log, fileId, fileBytes, fileBytes);
            leftovers = new LeftoverAppends(List.of(new FileExtent(place, Frames.frame(left), true)), false);
            drop(left.size());
        }
    }

    /** A failed sync may have dropped the dirty pages, so a retry writes them all again. */
    private void append(String to, long offset, List<ByteString> due) throws IOException {
        ByteString framed = Frames.frame(due);
        disk.write(to, offset, framed);
        disk.sync(to);
        fileBytes = offset + framed.size();
    }

    /** Even a file that reads as whole is written anew, since its end may be in the cache only. */
    private void settleLeftovers() throws IOException {
        if (leftovers.equals(LeftoverAppends.NONE)) {
            return;
        }
        Optional<StoredFile> newest = newestFirst().stream().findFirst();
        if (newest.isPresent()) {
            new WholeFile(newest.get(), leftovers.layOver(disk.read(newest.get().name()))).run(disk);
        }
        leftovers = LeftoverAppends.NONE;
    }

    private List<ByteString> unsettled() {
        synchronized (records) {
            return List.copyOf(records);
        }
    }

    private void drop(int count) {
        synchronized (records) {
            records.subList(0, count).clear();
        }
    }
}
