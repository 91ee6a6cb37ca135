package tidewell.node.runtime;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tidewell.dispatch.overload.TickLength;
import tidewell.protocol.Background;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.replication.storage.Disk;

/**
 * What a node's core runs on, and its only source of time, threads and chance. A process gives it the real ones, and the
 * seeded world virtual ones. Any thread may use it.
 */
public interface Machine {
    /** A thread for jobs that may take long. Closing it waits for those that are due. */
    interface Worker extends Loop, AutoCloseable {
        @Override
        void close();
    }

    /** The machine's own, which may be wrong. The record goes by the clock that the nodes agree on. */
    Clock clock();

    /** Fit for secrets. */
    RandomGenerator random();

    /** {@code onFailure} is told of the first task that throws, which is also the last to run. */
    OwnedLoop loop(String name, Consumer<Throwable> onFailure);

    /** For a loop whose owner has nothing to clear away. A failure shows under {@code name}. */
    default OwnedLoop loop(String name) {
        return loop(name, failure -> Background.failed(name, failure));
    }

    Worker worker(String name);

    /** The same at each call. */
    TickLength tickLength();

    /** The share of its cores that the process has lately used, if that is known. */
    default Optional<Double> busyShare() {
        return Optional.empty();
    }

    /** The most that the heap may grow to. */
    default long heapBytes() {
        return Long.MAX_VALUE;
    }

    Disk disk(Path folder);

    /** Runs a task that neither waits nor throws, on any thread. */
    void after(Duration delay, Runnable task);

    /** Returns {@code answer}, which fails with a {@link TimeoutException} unless it comes in time. */
    <T> CompletableFuture<T> within(Duration patience, CompletableFuture<T> answer);

    /** Returns {@code answer}, which becomes {@code otherwise} unless it comes in time. */
    <T> CompletableFuture<T> within(Duration patience, CompletableFuture<T> answer, T otherwise);
}
