package tidewell.replication.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.protocol.Loop;

/** Runs one disk job at a time, and tries it again for as long as it fails: a full disk costs only time. */
final class DiskWorker {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWorker.class);
    private static final long RETRY_MILLIS = 250;

    private final Disk disk;
    private final Loop loop;
    private boolean busy;
    private Optional<String> problem = Optional.empty();

    DiskWorker(Disk disk, Loop loop) {
        this.disk = disk;
        this.loop = loop;
    }

    boolean busy() {
        return busy;
    }

    Optional<String> problem() {
        return problem;
    }

    /** {@code done} runs on the loop. */
    void run(DiskJob job, Runnable done) {
        busy = true;
        disk.inBackground(() -> {
            try {
                job.run(disk);
                loop.execute(() -> succeeded(done));
            } catch (IOException | UncheckedIOException e) {
                loop.execute(() -> failed(e, job, done));
            } catch (RuntimeException | Error bug) {
                // Nothing would ever become durable again, so the replica must end.
                loop.execute(() -> {
                    throw new IllegalStateException("a write to " + disk + " failed: " + bug, bug);
                });
            }
        });
    }

    private void succeeded(Runnable done) {
        if (problem.isPresent()) {
            LOG.warn("{} takes writes again", disk);
        }
        problem = Optional.empty();
        busy = false;
        done.run();
    }

    private void failed(Exception cause, DiskJob job, Runnable done) {
        String message = "cannot write to %s: %s. Free some space or replace the disk; the replica keeps trying"
                .formatted(disk, cause.getMessage());
        if (problem.isEmpty()) {
            LOG.error(message);
        }
        problem = Optional.of(message);
        loop.schedule(() -> run(job, done), RETRY_MILLIS);
    }
}
