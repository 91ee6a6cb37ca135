package tidewell.replication.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.protocol.Background;
import tidewell.protocol.Loop;

/** Deletes each shared file that is written no more, once its logs are settled. One log's failure holds up no other. */
final class SharedFileSweeper {
    private static final Logger LOG = LoggerFactory.getLogger(SharedFileSweeper.class);
    private static final long RETRY_MILLIS = 1_000;

    private final Disk disk;
    private final SharedFileInventory inventory;
    private final Loop timer;
    private final List<SharedFile> waiting = new ArrayList<>();
    private boolean sweeping;
    private boolean closed;
    private volatile boolean failing;

    SharedFileSweeper(Disk disk, SharedFileInventory inventory, Loop timer) {
        this.inventory = inventory;
        this.disk = disk;
        this.timer = timer;
    }

    synchronized void add(SharedFile file, long delayMillis) {
        waiting.add(file);
        if (!sweeping) {
            sweeping = true;
            timer.schedule(this::start, delayMillis);
        }
    }

    /** Starts a last sweep. What that leaves is found at the next start. */
    synchronized void close() {
        start();
        closed = true;
    }

    private synchronized void start() {
        if (!closed) {
            var files = new ArrayList<>(waiting);
            waiting.clear();
            disk.inBackground(() -> {
                files.removeIf(this::sweep);
                ended(files);
            });
        }
    }

    private synchronized void ended(List<SharedFile> left) {
        failing = !left.isEmpty();
        waiting.addAll(left);
        sweeping = !waiting.isEmpty();
        if (sweeping) {
            timer.schedule(this::start, failing ? RETRY_MILLIS : 0);
        }
    }

    boolean sweep(SharedFile file) {
        file.tails.removeIf(tail -> succeeds(_ -> tail.settle()));
        return file.tails.isEmpty()
                && succeeds(_ -> inventory.strikeOff(file))
                && succeeds(file.damaged ? LogRecovery.setAside(file.name) : _ -> disk.delete(file.name));
    }

    private boolean succeeds(DiskJob job) {
        try {
            job.run(disk);
            return true;
        } catch (IOException | UncheckedIOException problem) {
            if (!failing) {
                failing = true;
                LOG.warn("a file in {} is kept until its logs can be written: {}", disk, problem.getMessage());
            }
            return false;
        } catch (RuntimeException bug) {
            Background.failed("sweeping " + disk, bug);
            return false;
        }
    }
}
