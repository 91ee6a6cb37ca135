package tidewell.dispatch.planning;

import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.overload.TickLength;
import tidewell.dispatch.state.PoolState;
import tidewell.protocol.ReplicatedLog;

/** Has a planner made as soon as this replica is elected, a little at a time, so that its log goes on working meanwhile. */
public final class PlannerStarter {
    /** Far less than the silence after which another replica would stand for election. */
    private static final int TURN_MILLIS = 10;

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
        if (stopped || log.leader() != environment.node()) {
            ready = false;
            planner.follow(environment.nowMillis());
        } else if (!ready && !awaitsTurn) {
            ready = planner.lead(environment.nowMillis() + TURN_MILLIS);
            if (!ready) {
                awaitTurn();
            }
        }
    }

    /** Behind the ticks of a node that takes over a whole site's logs, a large one's many turns would outlast its units' holds. */
    private void awaitTurn() {
        awaitsTurn = true;
        if (state.roster().size() >= TickLength.LARGE_POOL_UNITS) {
            environment.loop().execute(this::takeTurn);
        } else {
            environment.loop().executeRoutine(this::takeTurn);
        }
    }

    private void takeTurn() {
        awaitsTurn = false;
        follow();
        if (ready) {
            readyAtLast.run();
        }
    }

    public void stop() {
        stopped = true;
    }
}
