package tidewell.dispatch.planning;

import java.util.function.Supplier;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.overload.StandbyPolicy;
import tidewell.protocol.ReplicatedLog;

/** Has a planner made as soon as this replica is elected or stands by, a little at a time, so that its log goes on working meanwhile. */
public final class PlannerStarter {
    /** Far less than the silence after which another replica would stand for election. */
    private static final int TURN_MILLIS = 10;

    private final ReplicaEnvironment environment;
    private final ReplicatedLog log;
    private final PrequalificationPlanner planner;
    private final Supplier<StandbyPolicy> standbys;
    private final Runnable readyAtLast;

    private boolean ready;
    private boolean awaitsTurn;
    private boolean stopped;
    private boolean standsBy;

    /** As the node has counted them. */
    private int units;

    /** @param readyAtLast is run if it took more than one turn */
    public PlannerStarter(
            ReplicaEnvironment environment,
            ReplicatedLog log,
            PrequalificationPlanner planner,
            Supplier<StandbyPolicy> standbys,
            Runnable readyAtLast) {
        this.standbys = standbys;
        this.environment = environment;
        this.log = log;
        this.planner = planner;
        this.readyAtLast = readyAtLast;
    }

    /** Whether the planner may be asked anything. */
    public boolean isReady() {
        return ready;
    }

    /** No planner is given up while the leader is out of reach, since it may be needed in a moment. */
    public void tick(int enrolledUnits, boolean leaderInReach) {
        count(enrolledUnits);
        if (standsBy) {
            standsBy = !leaderInReach || standbys.get().keeps(units, environment.nowMillis());
        } else if (leaderInReach && units > 0 && log.caughtUp()) {
            // A leader has its planner, and keeps it if it is deposed.
            standsBy = ready
                    ? standbys.get().keeps(units, environment.nowMillis())
                    : standbys.get().admit(units, environment.nowMillis());
        }
    }

    private void count(int enrolledUnits) {
        if (enrolledUnits != units) {
            standbys.get().addUnits(enrolledUnits - units);
            units = enrolledUnits;
        }
    }

    /** Catches up with the log's view of who leads. */
    public void follow() {
        if (stopped || log.leader() != environment.node()) {
            ready = false;
            if (stopped || !standsBy) {
                planner.follow(environment.nowMillis());
            } else if (!awaitsTurn && !planner.standBy(environment.nowMillis() + TURN_MILLIS)) {
                awaitTurn();
            }
        } else if (!ready && !awaitsTurn) {
            ready = planner.lead(environment.nowMillis() + TURN_MILLIS);
            if (!ready) {
                awaitTurn();
            }
        }
    }

    private void awaitTurn() {
        awaitsTurn = true;
        environment.loop().executeRoutine(this::takeTurn);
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
        count(0);
    }
}
