package tidewell.dispatch;

import java.util.function.Supplier;
import tidewell.protocol.ReplicatedLog;

/** Has a planner made as soon as this replica is elected or stands by, a little at a time, so that its log goes on working meanwhile. */
final class Estimating {
    /** Far less than the silence after which another replica would stand for election. */
    private static final int TURN_MILLIS = 10;

    private final Surroundings world;
    private final ReplicatedLog log;
    private final TrialPlanner planner;
    private final Supplier<Standbys> standbys;
    private final Runnable readyAtLast;

    private boolean ready;
    private boolean awaitsTurn;
    private boolean stopped;
    private boolean standsBy;

    /** As the node has counted them. */
    private int units;

    /** @param readyAtLast is run if it took more than one turn */
    Estimating(
            Surroundings world,
            ReplicatedLog log,
            TrialPlanner planner,
            Supplier<Standbys> standbys,
            Runnable readyAtLast) {
        this.standbys = standbys;
        this.world = world;
        this.log = log;
        this.planner = planner;
        this.readyAtLast = readyAtLast;
    }

    /** Whether the planner may be asked anything. */
    boolean isReady() {
        return ready;
    }

    /** No planner is given up while the leader is out of reach, since it may be needed in a moment. */
    void tick(int enrolledUnits, boolean leaderInReach) {
        count(enrolledUnits);
        if (standsBy) {
            standsBy = !leaderInReach || standbys.get().areKept(world.nowMillis());
        } else if (leaderInReach && units > 0 && log.caughtUp()) {
            // A leader has its planner, and keeps it if it is deposed.
            standsBy = ready
                    ? standbys.get().areKept(world.nowMillis())
                    : standbys.get().admit(units, world.nowMillis());
        }
    }

    private void count(int enrolledUnits) {
        if (enrolledUnits != units) {
            standbys.get().addUnits(enrolledUnits - units);
            units = enrolledUnits;
        }
    }

    /** Catches up with the log's view of who leads. */
    void follow() {
        if (stopped || log.leader() != world.node()) {
            ready = false;
            if (stopped || !standsBy) {
                planner.follow(world.nowMillis());
            } else if (!awaitsTurn && !planner.standBy(world.nowMillis() + TURN_MILLIS)) {
                awaitTurn();
            }
        } else if (!ready && !awaitsTurn) {
            ready = planner.lead(world.nowMillis() + TURN_MILLIS);
            if (!ready) {
                awaitTurn();
            }
        }
    }

    private void awaitTurn() {
        awaitsTurn = true;
        world.loop().executeRoutine(this::takeTurn);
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
        count(0);
    }
}
