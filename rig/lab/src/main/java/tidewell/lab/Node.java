package tidewell.lab;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import tidewell.dispatch.PoolReplica;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.planner.Planner;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.testkit.NoLedger;

/** The production replica of one of a pool's logs, on a clock and a loop that faults can stop. */
final class Node implements Clock, Loop {
    enum State {
        RUNNING,
        PAUSED,
        DEAD
    }

    private static final long CLOCK_ORIGINS_APART_MILLIS = 1_000_003;

    final int id;
    final PoolReplica replica;
    final Inbox inbox = new Inbox(this);

    private final Cluster cluster;
    private final long originMillis;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    /** The last that its replica made, or a blank one. */
    Planner planner = Planner.create();

    /** Routine work waits this long, as on a machine that is short of processor. */
    long backlogMillis;

    private State state = State.RUNNING;

    Node(int id, int shard, long processId, Supplier<Planner> planners, Cluster cluster) {
        this.id = id;
        this.cluster = cluster;
        originMillis = processId * CLOCK_ORIGINS_APART_MILLIS;
        var environment = new ReplicaEnvironment(
                id,
                processId,
                this,
                this,
                (to, message) -> cluster.send(id, to, shard, peer -> peer.receive(id, message)),
                cluster::noticed);
        replica = new PoolReplica(
                environment,
                () -> planner = planners.get(),
                new NoLedger(),
                shard,
                (to, log, message) -> cluster.send(id, to, log, peer -> peer.receiveFromGroup(id, message)));
    }

    boolean isRunning() {
        return state == State.RUNNING;
    }

    void become(State next) {
        state = state == State.DEAD ? state : next;
        while (isRunning() && !waiting.isEmpty()) {
            waiting.remove().run();
        }
    }

    /** Runs a task now, or when a pause ends. */
    void run(Runnable task) {
        switch (state) {
            case RUNNING -> task.run();
            case PAUSED -> waiting.add(task);
            case DEAD -> {}
        }
    }

    @Override
    public long nowMillis() {
        return originMillis + cluster.time.nowMillis();
    }

    @Override
    public long wallMicros() {
        return cluster.time.wallMicros();
    }

    @Override
    public void execute(Runnable task) {
        schedule(task, 0);
    }

    @Override
    public void schedule(Runnable task, long delayMillis) {
        cluster.time.schedule(() -> run(task), delayMillis);
    }

    @Override
    public void scheduleRoutine(Runnable task, long delayMillis) {
        schedule(task, delayMillis + backlogMillis);
    }

    @Override
    public void executeRoutine(Runnable task) {
        scheduleRoutine(task, 0);
    }
}
