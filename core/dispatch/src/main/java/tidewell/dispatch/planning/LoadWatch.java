package tidewell.dispatch.planning;

import java.util.Optional;
import tidewell.dispatch.state.PoolState;
import tidewell.planner.Planner;
import tidewell.planner.model.InForce;
import tidewell.protocol.Clock;
import tidewell.protocol.log.LastingLoads;

/** Tells the catalog which of a log's loads a move, a split or a rising share of a limit has to wait for. */
public final class LoadWatch {
    /** It reads every unit, and the catalog's waits are far longer. */
    private static final int EVERY_MILLIS = 1_000;

    private final PoolState state;
    private final Planner planner;
    private final ShardInheritance inheritance;
    private final Clock clock;
    private LastingLoads loads = LastingLoads.getDefaultInstance();
    private long version;
    private long dueMillis = Long.MIN_VALUE;

    public LoadWatch(PoolState state, Planner planner, ShardInheritance inheritance, Clock clock) {
        this.inheritance = inheritance;
        this.state = state;
        this.planner = planner;
        this.clock = clock;
    }

    /**
     * As of the roster's version. It is empty if this replica does not know.
     *
     * @param hasPlanner it leads, and its planner may be asked
     */
    public Optional<LastingLoads> loads(boolean hasPlanner) {
        if (!state.roster().defined()) {
            return Optional.empty();
        }
        // A row precedes every lasting load that this log has sent itself.
        boolean inherits =
                state.settings().getLeap() > 0 || state.settings().getShard().getInheritedSlots() > 0;
        if (state.unread().isEmpty() && !inherits) {
            return Optional.of(LastingLoads.getDefaultInstance());
        }
        if (!hasPlanner) {
            return Optional.empty();
        }
        long nowMillis = clock.nowMillis();
        if (nowMillis >= dueMillis || version != state.roster().version()) {
            dueMillis = nowMillis + EVERY_MILLIS;
            version = state.roster().version();
            var inForce = new InForce(state.roster().size());
            planner.addInForce(inForce, nowMillis);
            loads = LoadAudit.of(state.roster(), inForce, clock.wallSeconds(), nowMillis);
        }
        return Optional.of(
                inheritance.awaitsHeir() ? loads.toBuilder().setAwaitsHeir(true).build() : loads);
    }
}
