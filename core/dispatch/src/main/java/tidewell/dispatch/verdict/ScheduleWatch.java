package tidewell.dispatch.verdict;

import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.state.PoolState;
import tidewell.protocol.Baselines;
import tidewell.protocol.Orders;
import tidewell.protocol.Pools;

/** Notices when the log falls behind the energy schedule. A proof of the epoch in force then proves the wrong power. */
public final class ScheduleWatch {
    /** A sound coordinator takes a step up within this time, even just after a target. */
    private static final int TAKING_UP_MILLIS = 4_000;

    /** After this long a step is overdue, and the warning that it draws is about to come. */
    private static final int OVERDUE_MILLIS = 3_000;

    private final ReplicaEnvironment environment;
    private final PoolState state;
    private long loggedWatts;
    private long takenUpMillis;

    public ScheduleWatch(ReplicaEnvironment environment, PoolState state) {
        this.environment = environment;
        this.state = state;
        takenUpMillis = environment.nowMillis();
    }

    public void tick(long nowMillis) {
        // On a ramp the log is always a step behind.
        if (isTakenUp() || loggedWatts != state.last().getScheduledW()) {
            takenUpMillis = nowMillis;
        }
        loggedWatts = state.last().getScheduledW();
    }

    public long untakenWatts() {
        return Orders.scheduledWatts(
                        state.order(), state.settings(), environment.clock().wallMicros() / 1_000)
                - Baselines.tradedWatts(state.last());
    }

    public boolean isTakenUp() {
        return Math.abs(untakenWatts())
                <= Pools.bandWatts(state.settings(), state.last().getTargetW());
    }

    boolean isOverdue(long nowMillis) {
        return nowMillis - takenUpMillis > OVERDUE_MILLIS;
    }

    /** The time from which a deadline counts, if the log does not move on. */
    long takenUpMillis() {
        return takenUpMillis + Math.max(0, TAKING_UP_MILLIS - state.settings().getDeadlineMs());
    }
}
