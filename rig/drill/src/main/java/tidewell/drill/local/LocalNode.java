package tidewell.drill.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import tidewell.common.Folders;
import tidewell.drill.support.Usage;

/**
 * One node through all its incarnations. Faults may overlap, so they are counted: the node runs again only when the
 * last of them has ended.
 */
public final class LocalNode {
    private final int id;
    private final Children children;
    private final ProcessBuilder builder;
    private final Path data;
    private final Path log;
    private final List<Child> incarnations = new ArrayList<>();
    private final AtomicInteger kills = new AtomicInteger();
    private final AtomicInteger pauses = new AtomicInteger();
    private int freezes;
    private int fillings;

    /** Apart from the node's own lock, so that no other fault waits while a JVM is attached to. */
    private final Object dialLock = new Object();

    private long dialPid;

    LocalNode(int id, Children children, ProcessBuilder builder, Path data, Path log) throws IOException {
        this.id = id;
        this.children = children;
        this.builder = builder.redirectOutput(Redirect.appendTo(log.toFile()));
        this.data = data;
        this.log = log;
        launch();
    }

    public int id() {
        return id;
    }

    public synchronized long pid() {
        return incarnations.getLast().process().pid();
    }

    private synchronized void launch() throws IOException {
        incarnations.add(children.start("node " + id, builder, log));
        if (freezes > 0) {
            incarnations.getLast().signal(Child.Signal.STOP);
        }
        if (fillings > 0) {
            limitWrites();
        }
    }

    boolean isRunning() {
        return kills.get() == 0 && pauses.get() == 0;
    }

    synchronized void kill() {
        measure();
        kills.incrementAndGet();
        incarnations.getLast().kill();
    }

    /** A killed process holds its ports and its data folder a moment longer. */
    private void awaitDeath() {
        incarnations.getLast().awaitExit();
    }

    /** The node must have been killed. */
    synchronized void alterDisk(Step<Path> change) throws IOException {
        awaitDeath();
        change.apply(data);
    }

    synchronized void restart() throws IOException {
        if (kills.decrementAndGet() == 0) {
            awaitDeath();
            launch();
        }
    }

    synchronized void pause() throws IOException {
        pauses.incrementAndGet();
        freeze();
    }

    synchronized void resume() throws IOException {
        pauses.decrementAndGet();
        thaw();
    }

    /** For a moment, in which it still counts as running. */
    synchronized void freeze() throws IOException {
        freezes++;
        incarnations.getLast().signal(Child.Signal.STOP);
    }

    synchronized void thaw() throws IOException {
        if (--freezes == 0) {
            incarnations.getLast().signal(Child.Signal.CONT);
        }
    }

    synchronized void fillDisk() throws IOException {
        fillings++;
        limitWrites();
    }

    synchronized void freeDisk() throws IOException {
        fillings--;
        limitWrites();
    }

    private void limitWrites() throws IOException {
        Disks.refuseWrites(incarnations.getLast().process(), fillings > 0);
    }

    /**
     * Readies the process that runs now, if one does. One that is started later has a quick disk until this is called.
     */
    void prepareSlowDisk() throws IOException {
        synchronized (dialLock) {
            if (isRunning() && dialPid != pid()) {
                SlowSync.attach(pid(), dial());
                dialPid = pid();
            }
        }
    }

    /** Zero ends the fault. */
    void slowDisk(long syncMillis) throws IOException {
        if (syncMillis > 0) {
            prepareSlowDisk();
        }
        SlowSync.set(dial(), syncMillis);
    }

    private Path dial() {
        return log.resolveSibling("node" + id + ".sync-delay");
    }

    /** Copies the data folder as a crash at this instant would leave it. */
    void copyDisk(Path copy) throws IOException {
        // This warms the code and the system's caches, which shortens the standstill.
        Folders.files(data);
        try (var image = new Disks.Image()) {
            takeWhileStill(image);
            image.save(copy);
        }
    }

    private synchronized void takeWhileStill(Disks.Image image) throws IOException {
        incarnations.getLast().signal(Child.Signal.STOP);
        try {
            image.take(data);
        } finally {
            if (freezes == 0) {
                incarnations.getLast().signal(Child.Signal.CONT);
            }
        }
    }

    /** How the node ended, if it has without being killed. */
    synchronized Optional<String> crash() {
        Child current = incarnations.getLast();
        return kills.get() > 0 || current.isAlive() || children.ended()
                ? Optional.empty()
                : Optional.of(current.obituary());
    }

    /** Starts a node that has crashed again, as a service manager would, and says how it had ended. */
    synchronized Optional<String> recover() throws IOException {
        Optional<String> crash = crash();
        if (crash.isPresent()) {
            launch();
        }
        return crash;
    }

    /** Takes the readings that would be lost if the process ended now. */
    synchronized void measure() {
        incarnations.getLast().cpuTime();
        incarnations.getLast().peakResidentKib();
    }

    public synchronized Usage usage() {
        try {
            return new Usage(
                    incarnations.stream().map(Child::cpuTime).reduce(Duration.ZERO, Duration::plus),
                    incarnations.stream()
                                    .mapToLong(Child::peakResidentKib)
                                    .max()
                                    .orElseThrow()
                            / 1_024,
                    Folders.bytes(data));
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }
}
