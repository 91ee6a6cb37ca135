package tidewell.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.protocol.Wire;
import tidewell.replication.liveness.FailureDetector;
import tidewell.replication.model.LogLimits;
import tidewell.replication.model.RaftGroup;
import tidewell.replication.storage.FileDisk;

/** Real files, threads and time. The faults are tested in virtual time, in the verification module. */
@SuppressWarnings("FutureReturnValueIgnored")
class RealDiskTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);
    private static final int SNAPSHOT_ENTRIES = 10;

    @TempDir
    Path folder;

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final Map<Integer, Replica> replicas = new TreeMap<>();

    @AfterEach
    void stop() throws Exception {
        onLoop(this::closeAll);
        thread.shutdownNow();
    }

    @Test
    void largeEntriesSurviveARestartOfAllWithOneDiskEmpty() throws Exception {
        var random = new Random(1);
        var written = new ArrayList<ByteString>();
        onLoop(() -> NODES.forEach(node -> open(node, "first-" + node)));
        for (int i = 0; i < 25; i++) {
            var bytes = new byte[i % 8 == 0 ? 1_500_000 : 100];
            random.nextBytes(bytes);
            written.add(ByteString.copyFrom(bytes));
            await(() -> replicas.values().stream().anyMatch(replica -> replica.offer(written)));
        }
        await(() -> replicas.values().stream().allMatch(replica -> replica.applied.equals(written)));
        await(() -> Files.notExists(folder.resolve("first-0/0000000001.log")));

        onLoop(() -> {
            closeAll();
            open(0, "first-0");
            open(1, "first-1");
            open(2, "empty");
        });

        await(() -> replicas.values().stream().allMatch(replica -> replica.log.caughtUp()));
        onLoop(() -> assertThat(replicas.values())
                .allMatch(replica -> replica.applied.equals(written))
                .allMatch(replica -> replica.log.status().diskProblem().isEmpty()));
    }

    @Test
    void anotherNodesFolderIsRefusedAndLeftAlone() throws Exception {
        Path log = folder.resolve("zero/0000000001.log");
        onLoop(() -> open(0, "zero"));
        await(() -> Files.exists(log));
        onLoop(this::closeAll);
        byte[] before = Files.readAllBytes(log);

        assertThatThrownBy(() -> open(1, "zero"))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("holds group pool of node 0 in format 5, but this is group pool of node 1");
        assertThat(log).hasBinaryContent(before);
    }

    private void open(int node, String name) {
        replicas.put(node, new Replica(node, folder.resolve(name)));
    }

    private void closeAll() {
        replicas.values().forEach(replica -> replica.log.close());
        replicas.clear();
    }

    private void onLoop(Runnable task) throws Exception {
        thread.submit(task).get();
    }

    private void await(Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + SECONDS.toNanos(60);
        while (!thread.submit(condition).get()) {
            assertThat(deadline - System.nanoTime()).as("time left to wait").isPositive();
            Thread.sleep(2);
        }
    }

    private final class Replica extends KeepsEntries implements Clock, Loop {
        final RaftLog log;
        ByteString proposed = ByteString.EMPTY;
        long proposedTerm;

        Replica(int node, Path dir) {
            Wire wire = (to, message) -> execute(() -> deliver(node, to, message));
            log = RaftLog.open(
                    new RaftGroup("pool", node, NODES, false, new LogLimits(SNAPSHOT_ENTRIES, 32L << 20)),
                    new FileDisk(dir),
                    new SharedLogServices(null, FailureDetector.start(this, this, wire)),
                    this,
                    this,
                    wire,
                    this,
                    new Random());
        }

        /** Says whether the last of {@code wanted} is applied, and proposes it once in each term until it is. */
        boolean offer(List<ByteString> wanted) {
            ByteString next = wanted.getLast();
            boolean done = applied.size() == wanted.size();
            boolean underWay = next.equals(proposed) && proposedTerm == log.term();
            if (!done && !underWay && log.leads() && log.propose(next)) {
                proposed = next;
                proposedTerm = log.term();
            }
            return done;
        }

        private void deliver(int from, int to, ByteString message) {
            Replica receiver = replicas.get(to);
            if (receiver != null) {
                receiver.log.receive(from, message);
            }
        }

        @Override
        public long nowMillis() {
            return System.nanoTime() / 1_000_000;
        }

        @Override
        public long wallMicros() {
            return 0;
        }

        @Override
        public void execute(Runnable task) {
            thread.execute(task);
        }

        @Override
        public void schedule(Runnable task, long delayMillis) {
            thread.schedule(task, delayMillis, MILLISECONDS);
        }
    }
}
