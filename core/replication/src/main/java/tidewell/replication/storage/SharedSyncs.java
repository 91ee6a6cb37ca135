package tidewell.replication.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;

/**
 * Makes the small appends of all of a node's logs durable together, with one write and one sync of a shared file. Each
 * log's own file gets them later and in bulk, from its {@link LogTail}. Any thread may use it.
 */
public final class SharedSyncs implements AutoCloseable {
    /** What a log may write to shared files for each sync of its own. */
    public static final int USUAL_SHARE_BYTES = 128 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(SharedSyncs.class);

    /** In the long run syncs are this far apart. A quick disk would otherwise get one for each append. */
    private static final long GAP_MILLIS = 5;

    /** So many may come at once, so that the appends of a node with few logs never wait. */
    private static final int BURST_SYNCS = 4;

    /** On a disk whose syncs take longer, the next one begins meanwhile, in another file. */
    private static final long OVERLAP_AFTER_MILLIS = 50;

    private static final int MAX_OVERLAPPING = 10;
    private static final int MAX_BATCH_BYTES = 4 << 20;
    private static final long PAUSE_AFTER_FAILURE_MILLIS = 1_000;

    /** Replicas that start take their leftovers with them, which saves the sweeper the work. */
    private static final long FIRST_SWEEP_MILLIS = 5_000;

    private static final long NEVER = Long.MAX_VALUE;

    private record Append(LogTail tail, SyncBatches.Run run, Consumer<Boolean> then) {}

    private final Function<String, Disk> folders;
    private final List<String> storedLogs;
    private final Clock clock;
    private final Loop timer;
    private final int shareBytes;
    private final Disk disk;
    private final SharedFileInventory inventory;
    private final SharedFileSweeper sweeper;
    private final Map<String, LogTail> tails = new HashMap<>();
    private final Queue<Append> waiting = new ConcurrentLinkedQueue<>();

    /** Only the first append of a batch takes the lock. */
    private final AtomicBoolean syncWanted = new AtomicBoolean();

    private final Deque<SharedFile> idleFiles = new ArrayDeque<>();
    private IntSupplier leastGapMillis = () -> 0;
    private boolean recovered;
    private boolean closed;
    private boolean failing;
    private volatile boolean slow;
    private long fileNumber;
    private int syncing;
    private long startedMillis;
    private long pacedMillis;
    private long timerMillis = NEVER;
    private long pausedUntilMillis;

    /**
     * @param disk the folder for shared files
     * @param folders gives a log's folder by its name
     * @param storedLogs those that have a folder now
     * @param timer must be punctual, since appends wait for it
     */
    public SharedSyncs(
            Disk disk,
            Function<String, Disk> folders,
            Collection<String> storedLogs,
            Clock clock,
            Loop timer,
            int shareBytes) {
        this.folders = folders;
        this.storedLogs = storedLogs.stream().sorted().toList();
        this.clock = clock;
        this.timer = timer;
        this.shareBytes = shareBytes;
        this.disk = disk;
        inventory = new SharedFileInventory(disk);
        sweeper = new SharedFileSweeper(disk, inventory, timer);
        pacedMillis = clock.nowMillis();
        pausedUntilMillis = startedMillis = pacedMillis;
    }

    /** Whenever this is not 0, syncs begin at least so far apart. */
    public synchronized void paceBy(IntSupplier gapMillis) {
        leastGapMillis = gapMillis;
    }

    /** Makes the folder of a log that is not open whole, so that it can be moved. It is not written again, even if this fails. */
    public void release(String log) throws IOException {
        LogTail tail = tail(log);
        try {
            tail.end(inventory.id());
        } finally {
            tail.abandon();
            synchronized (this) {
                tails.remove(log);
            }
        }
    }

    public synchronized LogTail tail(String log) throws IOException {
        if (!recovered) {
            recover();
            recovered = true;
        }
        return tails.computeIfAbsent(log, _ -> new LogTail(log, folders.apply(log), LeftoverAppends.NONE));
    }

    /** For the header of a log's new file, which may share syncs only if this is not {@link SharedFileInventory#NONE}. */
    public long inventoryId() {
        return inventory.id();
    }

    /** A larger append is worth a sync of its own, and is then written only once. Not on a slow disk, where those cannot overlap. */
    int largestBytes() {
        return slow ? MAX_BATCH_BYTES / 4 : shareBytes / 4;
    }

    /** {@code then} is told on any thread whether the run, which the tail holds already, has become durable. */
    void append(LogTail tail, SyncBatches.Run run, Consumer<Boolean> then) {
        waiting.add(new Append(tail, run, then));
        if (!syncWanted.getAndSet(true)) {
            pump();
        }
    }

    /** Call it once the logs are closed. It leaves each log whole in its own folder, if the disk allows. */
    @Override
    public void close() {
        List<LogTail> all;
        synchronized (this) {
            closed = true;
            idleFiles.forEach(file -> sweeper.add(file, 0));
            idleFiles.clear();
            all = List.copyOf(tails.values());
        }
        disk.inBackground(() -> {
            boolean whole = true;
            for (LogTail tail : all) {
                whole &= succeeds(_ -> tail.end(inventory.id()));
            }
            var _ = whole && succeeds(_ -> inventory.end());
        });
        sweeper.close();
        disk.close();
    }

    private void recover() throws IOException {
        List<String> names = disk.list();
        fileNumber = names.stream().mapToLong(SharedFile::number).reduce(0, Math::max);
        var scans = new TreeMap<String, SyncBatches.Scan>();
        var extentsByLog = new HashMap<String, List<FileExtent>>();
        for (String name : names) {
            if (name.endsWith(SharedFile.SUFFIX)) {
                SyncBatches.Scan scan = scan(name);
                scans.put(name, scan);
                scan.extents()
                        .forEach(extent -> extentsByLog
                                .computeIfAbsent(extent.place().log(), _ -> new ArrayList<>())
                                .add(extent));
            }
        }
        inventory.take(names, clock.wallMicros());
        storeInventory();
        boolean incomplete = scans.values().stream().anyMatch(SyncBatches.Scan::lostBatch);
        var found = new ArrayList<LogTail>();
        for (String log : storedLogs) {
            var leftovers = new LeftoverAppends(extentsByLog.getOrDefault(log, List.of()), incomplete);
            found.add(new LogTail(log, folders.apply(log), leftovers));
            tails.put(log, found.getLast());
        }
        scans.forEach((name, scan) -> {
            if (scan.damaged()) {
                LOG.error("{} in {} is damaged. Any log that lost by it says so; have the disk checked", name, disk);
            }
            var file = new SharedFile(name, scan.damaged());
            file.tails.addAll(found);
            sweeper.add(file, FIRST_SWEEP_MILLIS);
        });
    }

    private void storeInventory() {
        if (!succeeds(_ -> inventory.store())) {
            timer.schedule(this::storeInventoryAgain, PAUSE_AFTER_FAILURE_MILLIS);
        }
    }

    private synchronized void storeInventoryAgain() {
        if (!closed) {
            disk.inBackground(this::storeInventory);
        }
    }

    private boolean succeeds(DiskJob job) {
        try {
            job.run(disk);
            return true;
        } catch (IOException | UncheckedIOException problem) {
            report(problem);
            return false;
        }
    }

    private SyncBatches.Scan scan(String name) throws IOException {
        try {
            return SyncBatches.scan(disk.read(name));
        } catch (IOException problem) {
            throw new IOException("cannot read %s in %s: %s".formatted(name, disk, problem.getMessage()), problem);
        }
    }

    /** It wakes no thread while it holds the lock, since on busy cores that thread would take this one's place. */
    private void pump() {
        nextMove().run();
    }

    private synchronized Runnable nextMove() {
        if (!syncWanted.get() || syncing == MAX_OVERLAPPING || closed) {
            return () -> {};
        }
        long nowMillis = clock.nowMillis();
        if (nowMillis < pausedUntilMillis) {
            List<Append> refused = takeBatch(Long.MAX_VALUE);
            return () -> refused.forEach(append -> append.then.accept(false));
        }
        int leastGap = leastGapMillis.getAsInt();
        long dueMillis = Math.max(
                leastGap == 0 ? pacedMillis - (BURST_SYNCS - 1) * GAP_MILLIS : startedMillis + leastGap,
                syncing == 0 ? nowMillis : startedMillis + OVERLAP_AFTER_MILLIS);
        if (dueMillis <= nowMillis) {
            return nextSync(nowMillis);
        }
        if (dueMillis >= timerMillis) {
            return () -> {};
        }
        timerMillis = dueMillis;
        return () -> timer.schedule(() -> timerRang(dueMillis), dueMillis - nowMillis);
    }

    private void timerRang(long dueMillis) {
        synchronized (this) {
            if (dueMillis != timerMillis) {
                return;
            }
            timerMillis = NEVER;
        }
        pump();
    }

    private Runnable nextSync(long nowMillis) {
        List<Append> batch = takeBatch(MAX_BATCH_BYTES);
        if (batch.isEmpty()) {
            return () -> {};
        }
        syncing++;
        startedMillis = nowMillis;
        pacedMillis = Math.max(pacedMillis, nowMillis) + GAP_MILLIS;
        SharedFile file =
                idleFiles.isEmpty() ? new SharedFile(++fileNumber + SharedFile.SUFFIX, false) : idleFiles.pop();
        return () -> disk.inBackground(() -> sync(file, batch, nowMillis));
    }

    private List<Append> takeBatch(long mostBytes) {
        syncWanted.set(false);
        var batch = new ArrayList<Append>();
        long bytes = 0;
        while (!waiting.isEmpty() && bytes < mostBytes) {
            batch.add(waiting.remove());
            bytes += Frames.bytes(batch.getLast().run.records());
        }
        if (bytes >= mostBytes) {
            syncWanted.set(true);
        }
        return batch;
    }

    private void sync(SharedFile file, List<Append> batch, long begunMillis) {
        var runs = new ArrayList<SyncBatches.Run>(batch.size());
        for (Append append : batch) {
            file.tails.add(append.tail);
            runs.add(append.run);
        }
        boolean first = file.isEmpty();
        boolean durable = false;
        try {
            durable = succeeds(_ -> file.append(disk, runs, shareBytes));
        } finally {
            slow = clock.nowMillis() - begunMillis > OVERLAP_AFTER_MILLIS;
            boolean open = ended(file, durable);
            pump();
            for (Append append : batch) {
                append.then.accept(durable);
            }
            // The appends do not wait for this, since new files are begun just when syncs are slow.
            var _ = first && durable && succeeds(_ -> inventory.add(file));
            if (!open) {
                sweeper.sweep(file);
            }
        }
    }

    private synchronized void report(Exception problem) {
        if (!failing) {
            LOG.warn("cannot write to {}: {}. Each log syncs by itself meanwhile", disk, problem.getMessage());
        }
        failing = true;
    }

    /** A file is never written again after a failure, so only its last batch can be torn. False once closed. */
    private synchronized boolean ended(SharedFile file, boolean durable) {
        if (closed) {
            return false;
        }
        syncing--;
        failing = !durable;
        if (failing) {
            pausedUntilMillis = clock.nowMillis() + PAUSE_AFTER_FAILURE_MILLIS;
        }
        if (failing || file.isFull(shareBytes)) {
            sweeper.add(file, 0);
        } else {
            idleFiles.push(file);
        }
        return true;
    }
}
