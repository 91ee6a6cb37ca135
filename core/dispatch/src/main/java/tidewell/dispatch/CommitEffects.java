package tidewell.dispatch;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Setpoints;

/**
 * What a committed entry sets off, beside the state that {@link PoolState} rebuilds from it. All of it depends on when
 * the entry came, and on whether the replica runs yet.
 */
final class CommitEffects {
    private final Surroundings world;
    private final PoolPlanner planner;
    private final TargetInForce target;
    private final Notices notices;
    private final Acceptance acceptance;

    CommitEffects(
            Surroundings world, PoolPlanner planner, TargetInForce target, Notices notices, Acceptance acceptance) {
        this.world = world;
        this.planner = planner;
        this.target = target;
        this.notices = notices;
        this.acceptance = acceptance;
    }

    /** Says whether it had commands that could still be applied. */
    boolean of(Entry entry, Optional<Uncommitted.Arrival> arrival, @Nullable Running running) {
        if (entry.hasNotice()) {
            notices.outlet()
                    .logged(
                            entry.getNotice(),
                            arrival.isPresent()
                                    && running != null
                                    && running.log().caughtUp());
        }
        if (!entry.hasAllocation()) {
            return false;
        }
        long nowMillis = world.nowMillis();
        target.committed(
                entry.getAllocation(),
                arrival.map(Uncommitted.Arrival::atMillis).orElse(nowMillis));
        if (running != null && arrival.isPresent()) {
            acceptance.committed(entry.getAllocation(), running.peers().roundTripMillis());
        }
        boolean commanded = running != null && running.commander().committed(entry);
        if (!commanded) {
            planner.commandsMissed(nowMillis);
            Setpoints missed = Leases.planned(entry.getAllocation().getSetpoints());
            planner.charge(missed, target.proposedByMillis());
            if (target.isProposalDated()) {
                planner.mayHaveCommanded(missed, target.proposedByMillis());
            }
        }
        return commanded;
    }
}
