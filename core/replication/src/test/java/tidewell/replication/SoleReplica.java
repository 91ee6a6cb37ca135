package tidewell.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.replication.liveness.FailureDetector;
import tidewell.replication.model.RaftGroup;
import tidewell.replication.storage.Disk;

/** A group of one on real files. Its loop is the test's thread, and runs while the test waits. */
final class SoleReplica extends KeepsEntries implements Clock, Loop, AutoCloseable {
    final RaftLog log;
    boolean clockFailsOnce;

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

    SoleReplica(Disk disk) {
        log = RaftLog.open(
                new RaftGroup("pool", 0, List.of(0)),
                disk,
                new SharedLogServices(null, FailureDetector.start(this, this, (_, _) -> {})),
                this,
                this,
                (_, _) -> {},
                this,
                new Random(1));
    }

    static ByteString entry(int bytes) {
        var content = new byte[bytes];
        new Random(bytes).nextBytes(content);
        return ByteString.copyFrom(content);
    }

    /** What a replica that starts on this disk applies. */
    static List<ByteString> replay(Disk disk) throws InterruptedException {
        try (var replica = new SoleReplica(disk)) {
            assertThat(replica.log.status().diskProblem()).isEmpty();
            replica.await(replica.log::leads);
            return replica.applied;
        }
    }

    void propose(ByteString entry) throws InterruptedException {
        await(log::leads);
        assertThat(log.propose(entry)).isTrue();
    }

    void commit(ByteString entry) throws InterruptedException {
        propose(entry);
        await(() -> applied.contains(entry));
    }

    String awaitProblem() throws InterruptedException {
        await(() -> log.status().diskProblem().isPresent());
        return log.status().diskProblem().orElseThrow();
    }

    /** Long enough for a failed write to be tried several times. */
    void sitThroughRetries() throws InterruptedException {
        long endMillis = nowMillis() + 1_000;
        await(() -> nowMillis() > endMillis);
    }

    void await(BooleanSupplier condition) throws InterruptedException {
        long deadline = System.nanoTime() + SECONDS.toNanos(60);
        while (!condition.getAsBoolean()) {
            assertThat(deadline - System.nanoTime()).as("time left to wait").isPositive();
            tasks.take().run();
        }
    }

    @Override
    public long nowMillis() {
        if (clockFailsOnce) {
            clockFailsOnce = false;
            throw new IllegalStateException("a fault in the code");
        }
        return System.nanoTime() / 1_000_000;
    }

    @Override
    public long wallMicros() {
        return 0;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void schedule(Runnable task, long delayMillis) {
        CompletableFuture.delayedExecutor(delayMillis, MILLISECONDS, this).execute(task);
    }

    @Override
    public void close() {
        log.close();
    }
}
