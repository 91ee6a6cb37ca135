package tidewell.node.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.directory.Placement;
import tidewell.catalog.hosting.PoolHost;
import tidewell.dispatch.PoolReplica;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Offer;
import tidewell.dispatch.status.PoolStatus;
import tidewell.node.Eventually;
import tidewell.node.peer.Calls;
import tidewell.node.peer.SocketPeers;
import tidewell.node.runtime.Machine;
import tidewell.node.runtime.NodeCounters;
import tidewell.node.runtime.ProcessClock;
import tidewell.node.runtime.RealMachine;
import tidewell.node.runtime.Sockets;
import tidewell.protocol.Layout;
import tidewell.protocol.Loop;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Notice;
import tidewell.replication.storage.Disk;
import tidewell.settlement.Archive;

@Timeout(90)
@Tag("slow")
class HostedPoolsTest {
    private final ProcessClock clock = new ProcessClock();
    private final NodeCounters counters = new NodeCounters();
    private final Sockets sockets = new Sockets("test", 1, null);
    private final Path logs;
    private final Machine.Worker worker;
    private final SharedPoolServices services;
    private final HostedPools pools;

    HostedPoolsTest(@TempDir Path folder) {
        logs = folder.resolve("pools");
        var machine = new RealMachine(clock);
        worker = machine.worker("archive");
        var archive = new Archive(folder.resolve("archive"), 0, Duration.ZERO, clock, worker);
        var peers = new SocketPeers("c", 0, sockets, clock, counters);
        services = new SharedPoolServices(
                0, logs, machine, clock, peers, archive, new NoticeBoard(clock, (_, _) -> {}), counters);
        pools = new HostedPools(services, _ -> {});
    }

    @AfterEach
    void stop() {
        pools.close();
        worker.close();
        sockets.close();
    }

    @Test
    void aReplicaThatThrowsIsReplacedFromItsDiskAndTheOtherPoolIsUntouched() throws Exception {
        HostedPool faulty = host("a");
        HostedPool bystander = host("b");
        awaitAccepted(faulty, 1, 1);
        awaitAccepted(faulty, 2, 2);
        ReplicaLife untouched = bystander.life().orElseThrow();
        var ranAfter = new CountDownLatch(1);
        ReplicaLife doomed = faulty.life().orElseThrow();

        doomed.run(_ -> {
            throw new IllegalStateException("a bug");
        });
        doomed.run(_ -> ranAfter.countDown());

        Eventually.holds("the failure is known", () -> faulty.recentFailure().isPresent());
        assertThat(faulty.recentFailure().orElseThrow()).contains("a bug");
        awaitAccepted(faulty, 3, 3);
        assertThat(ranAfter.getCount()).isOne();
        assertThat(counters.get(NodeCounters.Count.REPLICA_FAILURES)).isOne();
        assertThat(bystander.life()).containsSame(untouched);
    }

    @Test
    void aReplicaThatCannotOpenItsFolderKeepsTrying() throws Exception {
        Path obstacle =
                Files.writeString(Files.createDirectories(logs).resolve("a"), "a file where the folder should be");
        HostedPool pool = host("a");
        Eventually.holds("the failure is known", () -> pool.recentFailure().isPresent());
        assertThat(pool.offer(new Offer(1, 0, 0)).get()).isInstanceOf(Answer.Refused.class);
        Files.delete(obstacle);
        awaitAccepted(pool, 1, 1);
    }

    @Test
    void aStartThatFailsHalfwayFreesTheFolderForTheNext() {
        var placement =
                new Placement(Pools.defaults("a", 1), new Layout(1, List.of()), List.of(0), List.of(0), List.of());
        var closed = new AtomicBoolean();
        Machine real = services.machine();
        Machine watched = proxy(Machine.class, (_, method, arguments) -> {
            Object result = method.invoke(real, arguments);
            return result instanceof Disk
                    ? proxy(Disk.class, (_, call, its) -> {
                        closed.compareAndSet(false, call.getName().equals("close"));
                        return call.invoke(result, its);
                    })
                    : result;
        });
        Loop failing = proxy(Loop.class, (_, _, _) -> {
            if (StackWalker.getInstance()
                    .walk(calls -> calls.anyMatch(call -> call.getClassName().equals(PoolReplica.class.getName())
                            && call.getMethodName().equals("start")))) {
                throw new IllegalStateException("a bug");
            }
            return 0L;
        });
        var around = new SharedPoolServices(
                0, logs, watched, clock, services.peers(), services.archive(), services.notices(), counters);

        try (var shared = new Logs(services, List.of(), pools.pace())) {
            assertThatThrownBy(() -> Replica.start(
                            around,
                            shared.logServices(),
                            placement,
                            logs.resolve("a"),
                            pools.index("a"),
                            failing,
                            () -> {}))
                    .hasMessage("a bug");
        }

        assertThat(closed).isTrue();
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    @Test
    void aStuckReplicasLastWordDoesNotStand() throws Exception {
        HostedPool pool = host("a");
        awaitAccepted(pool, 1, 1);
        Eventually.holds("it is ready", pool::readyAndWhole);
        ReplicaSighting last = pool.sighting().orElseThrow();
        long laterMillis = last.takenMillis() + ReplicaSighting.STALE_MILLIS;

        assertThat(last.current(laterMillis)).isEmpty();
        assertThat(last.ready(laterMillis)).isFalse();
    }

    @Test
    void aWarningIsInTheSightingAtOnce() throws Exception {
        HostedPool pool = host("a");
        awaitAccepted(pool, 1, 1);
        var seen = new CompletableFuture<Optional<PoolStatus>>();
        pool.atNextWarning(7, () -> seen.complete(pool.sighting().flatMap(ReplicaSighting::pool)));
        var _ = pool.offer(new Offer(2, 50_000, 0));
        assertThat(seen.get()
                        .filter(status ->
                                status.alarm().isPresent() || status.awaiting().isPresent()))
                .isPresent();
    }

    @Test
    void aDroppedPoolsLogIsSetAsideForADay() throws Exception {
        awaitAccepted(host("a"), 1, 1);
        pools.drop("a");
        assertThat(pools.replicas()).isEmpty();
        assertThat(logs).isEmptyDirectory();
        Path dropped = logs.resolveSibling("dropped");
        assertThat(dropped).isDirectoryRecursivelyContaining("glob:**/a/*.log");

        new DroppedLogs(dropped).add(logs.resolve("b"), Instant.now().plus(DroppedLogs.KEPT.dividedBy(2)));
        assertThat(dropped).isNotEmptyDirectory();
        new DroppedLogs(dropped).add(logs.resolve("b"), Instant.now().plus(DroppedLogs.KEPT.multipliedBy(2)));
        assertThat(dropped).isEmptyDirectory();
    }

    @Test
    void aWarningThatTheLogLacksWhenItsReplicaStopsIsKeptUntilALogHasIt() throws Exception {
        HostedPool pool = host("a");
        awaitAccepted(pool, 1, 1);
        // No log takes it before its epoch is committed.
        Notice warning = Notice.newBuilder()
                .setEpoch(2)
                .setKind(Notice.Kind.UNCONFIRMED)
                .setRepeat(77)
                .build();
        pool.run(replica -> replica.dispatch().log(List.of(warning)));
        Eventually.holds(
                "it waits", () -> pool.watchdog().orElseThrow().unlogged().contains(warning));
        pools.close();
        var kept = KeptWarnings.of(services);
        assertThat(KeptWarnings.read(kept.files().getFirst()).byPool().getOrDefault("a", List.of()))
                .contains(warning);

        try (var restarted = new HostedPools(services, _ -> {})) {
            HostedPool again = host(restarted, "a");
            var calls = new Calls(services.peers(), services.machine());
            WarningCourier.of(kept, restarted, calls, _ -> List.of(0), clock).keepOffering(worker);
            Eventually.holds(
                    "it is handed over",
                    () -> again.watchdog().stream()
                            .anyMatch(timer -> timer.unlogged().contains(warning)));
            assertThat(kept.files()).isNotEmpty();

            awaitAccepted(again, 2, 2);

            Eventually.holds(
                    "the log has it, and the file is gone", () -> kept.files().isEmpty());
        }
    }

    @Test
    void soAreThoseOfARunningReplicaInOneFileInCaseItCrashes() throws Exception {
        HostedPool pool = host("a");
        awaitAccepted(pool, 1, 1);
        var kept = KeptWarnings.of(services);
        new WarningKeeper(kept, pools, clock).keepWriting(worker);

        var waiting = new ArrayList<Notice>();
        for (int repeat : List.of(77, 78)) {
            Notice warning = Notice.newBuilder()
                    .setEpoch(2)
                    .setKind(Notice.Kind.UNCONFIRMED)
                    .setRepeat(repeat)
                    .build();
            waiting.add(warning);
            pool.run(replica -> replica.dispatch().log(List.of(warning)));
            Eventually.holds("one file has them all", () -> {
                var read = new FutureTask<>(() -> kept.files().size() == 1
                        && KeptWarnings.read(kept.files().getFirst())
                                .byPool()
                                .getOrDefault("a", List.of())
                                .containsAll(waiting));
                worker.execute(read);
                return read.get();
            });
        }
    }

    @Test
    void aDepartureOutlivesARestart() {
        var departure = new PoolHost.Departure.Noted(-7, 12);
        pools.noteDeparture("a~1", departure);

        try (var restarted = new HostedPools(services, _ -> {})) {
            assertThat(restarted.departure("a~1")).contains(departure);
            assertThat(restarted.departure("a")).isEmpty();
        }
    }

    @Test
    void aLogOnTheDiskIsIdleUntilItIsHosted() throws Exception {
        for (String folder : List.of("a", "b~1", "lost+found")) {
            Files.createDirectories(logs.resolve(folder));
        }
        try (var restarted = new HostedPools(services, _ -> {})) {
            assertThat(restarted.idleLogs()).containsExactlyInAnyOrder("a", "b~1");
            host(restarted, "a");
            assertThat(restarted.idleLogs()).containsExactly("b~1");
        }
    }

    @Test
    void anIdleLogThatIsDroppedIsSetAsideToo() throws Exception {
        Files.writeString(Files.createDirectories(logs.resolve("b~1")).resolve("1.log"), "entries");
        try (var restarted = new HostedPools(services, _ -> {})) {
            restarted.drop("b~1");

            assertThat(restarted.idleLogs()).isEmpty();
            assertThat(logs).isEmptyDirectory();
            assertThat(logs.resolveSibling("dropped")).isDirectoryRecursivelyContaining("glob:**/b~1/1.log");
        }
    }

    private HostedPool host(String name) {
        return host(pools, name);
    }

    private static HostedPool host(HostedPools pools, String name) {
        var settings = Pools.defaults(name, 100_000);
        var layout = new Layout(1, List.of(new Layout.Holder(0, "127.0.0.1:1")));
        pools.host(new Placement(settings, layout, List.of(0), List.of(0), List.of()));
        pools.define(1, settings, List.of(), _ -> 0);
        return pools.find(name).orElseThrow();
    }

    private static void awaitAccepted(HostedPool pool, long seq, long epoch) throws Exception {
        Eventually.holds(
                "seq " + seq + " is epoch " + epoch,
                () -> pool.offer(new Offer(seq, 0, 0)).get(30, TimeUnit.SECONDS).equals(new Answer.Accepted(epoch)));
    }
}
