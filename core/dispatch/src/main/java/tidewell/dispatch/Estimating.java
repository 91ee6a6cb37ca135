package tidewell.dispatch;

import tidewell.protocol.ReplicatedLog;

/** Has a planner made as soon as this replica is elected, a little at a time, so that its log goes on working meanwhile. */
final class Estimating {
    /** Far less than the silence after which another replica would stand for election. */
    private static final int TURN_MILLIS = 10;

    private final Surroundings world;
    private final ReplicatedLog log;
    private final TrialPlanner planner;
    private final Runnable readyAtLast;

    private boolean ready;
    private boolean awaitsTurn;
    private boolean stopped;

    /** @param readyAtLast is run if it took more than one turn */
    Estimating(Surroundings world, ReplicatedLog log, TrialPlanner planner, Runnable readyAtLast) {
        this.world = world;
        this.log = log;
        this.planner = planner;
        this.readyAtLast = readyAtLast;
    }

    /** Whether the planner may be asked anything. */
    boolean isReady() {
        return ready;
    }

    /** Catches up with the log's view of who leads. */
    void follow() {
        if (stopped || log.leader() != world.node()) {
            ready = false;
            planner.follow(world.nowMillis());
        } else if (!ready && !awaitsTurn) {
            ready = planner.lead(world.nowMillis() + TURN_MILLIS);
            if (!ready) {
                awaitsTurn = true;
                world.loop().executeRoutine(this::takeTurn);
            }
        }
    }

    private void takeTurn() {
        awaitsTurn = false;
        follow();
        if (ready) {
            readyAtLast.run();
        }
    }

    void stop() {
        stopped = true;
    }
}
