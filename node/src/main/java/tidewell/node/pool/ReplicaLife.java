package tidewell.node.pool;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.PoolReplica;
import tidewell.dispatch.notices.NoticeWatchdog;
import tidewell.dispatch.overload.CpuStrain;
import tidewell.dispatch.overload.ReportBacklog;
import tidewell.dispatch.overload.TickLength;
import tidewell.node.peer.Message;
import tidewell.node.runtime.Machine;
import tidewell.node.runtime.OwnedLoop;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.protocol.log.PoolSettings;
import tidewell.replication.RaftLog;

/** A {@link Replica} and its thread, from their start until they stop or fail. Any thread may use it. */
final class ReplicaLife {
    private static final long SIGHT_EVERY_MILLIS = 1_000;
    /** A sighting walks all units, so those who ask share one that is this fresh. */
    private static final long FRESH_MILLIS = 200;
    /** On a node with many replicas it may be older, until the regular one will do. */
    private static final long FRESH_MILLIS_PER_REPLICA = 5;

    /** A dead node's refusals are told twice a second, and each begins this time anew. */
    private static final long HURRIED_MILLIS = 1_500;

    private final Clock clock;
    private final TickLength tickLength;
    private final OwnedLoop loop;
    private final Inbox inbox;
    private final AtomicReference<@Nullable CompletableFuture<Void>> nextSighting = new AtomicReference<>();
    private @Nullable Replica replica;
    private int heir = RaftLog.NOBODY;
    private volatile @Nullable ReplicaSighting sighting;
    private volatile @Nullable PoolReplica dispatch;

    /** Other threads look for it many times a second, and each step of the way is a wait for memory. */
    private volatile @Nullable NoticeWatchdog watchdog;

    /** {@code onFailure} is called once the replica has been stopped, and its folder is free. */
    ReplicaLife(
            String pool, Machine machine, Clock clock, Function<Loop, Replica> start, Consumer<Throwable> onFailure) {
        this.clock = clock;
        tickLength = machine.tickLength();
        loop = machine.loop("pool-" + pool, failure -> fail(failure, onFailure));
        inbox = new Inbox(loop, item -> use(running -> running.take(item)));
        loop.execute(() -> {
            replica = start.apply(loop);
            replica.dispatch().whenReportsAreNeeded(inbox::drain);
            inbox.dropReportsWhile(this::isSetAside);
            inbox.passFreelyIf(readMillis -> ReportBacklog.isAlwaysStale(readMillis, clock.nowMillis()));
            replica.dispatch().tickBy(tickLength);
            dispatch = replica.dispatch();
            watchdog = replica.dispatch().watchdog();
            keepSighting();
        });
    }

    void run(Consumer<Replica> task) {
        loop.execute(() -> use(task));
    }

    /** False if it was dropped. */
    boolean receive(int from, Message message) {
        return loop.offer(message.payload().size(), () -> use(running -> running.receive(from, message)));
    }

    /**
     * A log that is set aside must still elect a leader and take a dead member off its roster at once. A second failure
     * would otherwise stop it until that member is back.
     */
    void disconnected(int node) {
        if (sighting().filter(last -> last.members().contains(node)).isPresent()) {
            loop.hurry(HURRIED_MILLIS);
        }
        run(running -> running.log().disconnected(node));
    }

    /** It wakes the replica only for a change. For one thread to call. */
    void nameHeir(int node) {
        if (heir != node) {
            heir = node;
            run(running -> running.log().nameHeir(node));
        }
    }

    Inbox inbox() {
        return inbox;
    }

    Optional<ReplicaSighting> sighting() {
        return Optional.ofNullable(sighting);
    }

    Optional<NoticeWatchdog> watchdog() {
        return Optional.ofNullable(watchdog);
    }

    boolean isSetAside() {
        PoolReplica running = dispatch;
        return running != null && running.isSetAside();
    }

    Optional<PoolSettings> loggedSettings() {
        return Optional.ofNullable(dispatch).map(PoolReplica::loggedSettings);
    }

    /** Completes once {@link #sighting} is fresh, which is never if the thread is stuck. */
    CompletableFuture<Void> refresh() {
        if (sighting()
                .filter(last -> clock.nowMillis() - last.takenMillis() < freshMillis())
                .isPresent()) {
            return CompletableFuture.completedFuture(null);
        }
        var asked = new CompletableFuture<Void>();
        CompletableFuture<Void> earlier = nextSighting.compareAndExchange(null, asked);
        if (earlier != null) {
            return earlier;
        }
        loop.executeRoutine(() -> {
            sight();
            nextSighting.set(null);
            asked.complete(null);
        });
        return asked;
    }

    /** A node that has many replicas, or is strained, leaves it to the regular one. */
    void sightSoon() {
        if (freshMillis() < SIGHT_EVERY_MILLIS / 2) {
            loop.executeRoutine(this::sight);
        }
    }

    /** Takes a sighting however fresh the last one is. */
    void sightThen(Runnable then) {
        loop.execute(() -> {
            sight();
            then.run();
        });
    }

    void stop() {
        loop.stop(this::end);
        inbox.discard();
    }

    private void use(Consumer<Replica> task) {
        if (replica != null) {
            task.accept(replica);
        }
    }

    private void keepSighting() {
        sight();
        boolean ready =
                sighting().filter(last -> last.serves(last.takenMillis())).isPresent();
        loop.scheduleRoutine(
                this::keepSighting, ready ? SIGHT_EVERY_MILLIS : Math.min(freshMillis(), SIGHT_EVERY_MILLIS));
    }

    private long freshMillis() {
        if (tickLength.strain().sheds(CpuStrain.Work.READING, clock.nowMillis())) {
            return 2 * SIGHT_EVERY_MILLIS;
        }
        return Math.clamp(FRESH_MILLIS_PER_REPLICA * tickLength.replicas(), FRESH_MILLIS, 2 * SIGHT_EVERY_MILLIS);
    }

    private void sight() {
        use(running -> sighting = running.sight(clock.nowMillis()));
    }

    private void end() {
        Replica ended = replica;
        replica = null;
        sighting = null;
        if (ended != null) {
            ended.stop();
        }
    }

    private void fail(Throwable failure, Consumer<Throwable> onFailure) {
        try {
            end();
        } catch (RuntimeException another) {
            failure.addSuppressed(another);
        }
        onFailure.accept(failure);
        inbox.discard();
    }
}
