package tidewell.dispatch.planning;

import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.state.PoolState;
import tidewell.protocol.ReplicatedLog;

/** Has a planner made as soon as this replica is elected, a little at a time, so that its log goes on working meanwhile. */
public final class PlannerStarter {
    private final ReplicaEnvironment environment;
    private final ReplicatedLog log;
    private final PoolState state;
    private final PrequalificationPlanner planner;
    private final Runnable readyAtLast;

    private boolean ready;
    private boolean awaitsTurn;
    private boolean stopped;

    /** @param readyAtLast is run if it took more than one turn */
    public PlannerStarter(
            ReplicaEnvironment environment,
            ReplicatedLog log,
            PoolState state,
            PrequalificationPlanner planner,
            Runnable readyAtLast) {
        this.environment = environment;
        this.log = log;
        this.state = state;
        this.planner = planner;
        this.readyAtLast = readyAtLast;
    }

    /** Whether the planner may be asked anything. */
    public boolean isReady() {
        return ready;
    }

    /** Catches up with the log's view of who leads. */
    public void follow() {
        follow(ReplayTurns.USUAL_MILLIS);
    }

    private void follow(int turnMillis) {
        if (stopped || log.leader() != environment.node()) {
            ready = false;
            planner.follow(environment.nowMillis());
        } else if (!ready && !awaitsTurn) {
            ready = planner.lead(environment.nowMillis() + turnMillis);
            if (!ready) {
                awaitTurn();
            }
        }
    }

    private void awaitTurn() {
        awaitsTurn = true;
        new ReplayTurns(environment.loop(), environment.clock())
                .await(state.roster().size(), this::takeTurn);
    }

    private void takeTurn(int turnMillis) {
        awaitsTurn = false;
        follow(turnMillis);
        if (ready) {
            readyAtLast.run();
        }
    }

    public void stop() {
        stopped = true;
    }
}
