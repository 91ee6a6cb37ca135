package tidewell.node.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tidewell.dispatch.overload.TickLength;
import tidewell.protocol.Clock;
import tidewell.replication.storage.Disk;
import tidewell.replication.storage.FileDisk;

/** The threads, files and chance of this process. */
public record RealMachine(Clock clock, TickLength tickLength) implements Machine {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final ProcessorUse USE = ProcessorUse.ofThisProcess();

    public RealMachine(Clock clock) {
        this(clock, new TickLength());
    }

    @Override
    public RandomGenerator random() {
        return RANDOM;
    }

    @Override
    public OwnedLoop loop(String name, Consumer<Throwable> onFailure) {
        return new SerialLoop(name, onFailure);
    }

    @Override
    public Worker worker(String name) {
        return new WorkerThread(name);
    }

    @Override
    public Optional<Double> busyShare() {
        return USE.share();
    }

    @Override
    public long heapBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    @Override
    public Disk disk(Path folder) {
        return new FileDisk(folder);
    }

    @Override
    public void after(Duration delay, Runnable task) {
        CompletableFuture.delayedExecutor(delay.toMillis(), MILLISECONDS).execute(task);
    }

    @Override
    public <T> CompletableFuture<T> within(Duration patience, CompletableFuture<T> answer) {
        return answer.orTimeout(patience.toMillis(), MILLISECONDS);
    }

    @Override
    public <T> CompletableFuture<T> within(Duration patience, CompletableFuture<T> answer, T otherwise) {
        return answer.completeOnTimeout(otherwise, patience.toMillis(), MILLISECONDS);
    }
}
