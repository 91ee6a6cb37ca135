package tidewell.dispatch;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.links.Leases;
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.state.UncommittedEntries;
import tidewell.dispatch.verdict.DurableAcceptance;
import tidewell.dispatch.verdict.Notices;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Setpoints;

/**
 * What a committed entry sets off, beside the state that {@code PoolState} rebuilds from it. All of it depends on when
 * the entry came, and on whether the replica runs yet.
 */
final class CommitEffects {
    private final ReplicaEnvironment environment;
    private final PoolPlanner planner;
    private final TargetInForce target;
    private final Notices notices;
    private final DurableAcceptance acceptance;

    CommitEffects(
            ReplicaEnvironment environment,
            PoolPlanner planner,
            TargetInForce target,
            Notices notices,
            DurableAcceptance acceptance) {
        this.environment = environment;
        this.planner = planner;
        this.target = target;
        this.notices = notices;
        this.acceptance = acceptance;
    }

    /** Says whether it had commands that could still be applied. */
    boolean of(Entry entry, Optional<UncommittedEntries.Arrival> arrival, @Nullable RunningParts running) {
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
        long nowMillis = environment.nowMillis();
        target.committed(
                entry.getAllocation(),
                arrival.map(UncommittedEntries.Arrival::atMillis).orElse(nowMillis));
        if (running != null && arrival.isPresent()) {
            acceptance.committed(entry.getAllocation(), running.peers().roundTripMillis());
        }
        boolean commanded = running != null && running.commandSender().committed(entry);
        if (!commanded) {
            missed(entry.getAllocation(), running != null && wasCommittedByItsAuthor(entry, running.log()), nowMillis);
        }
        return commanded;
    }

    private boolean wasCommittedByItsAuthor(Entry entry, ReplicatedLog log) {
        return entry.getToken() == log.term() && entry.getAllocation().getNode() != environment.node();
    }

    /**
     * A follower that is behind learns too late of revisions that their leader has sent in time. Without their renewals it
     * would take standing loads for ended, and as a successor give them out a second time. No proof rests on them.
     */
    private void missed(Allocation revision, boolean likelySent, long nowMillis) {
        Setpoints setpoints = Leases.planned(revision.getSetpoints());
        if (likelySent && target.isProposalCloselyDated()) {
            long stamp = Stamp.of(revision.getEpoch(), revision.getRevision());
            planner.commanded(stamp, setpoints, Math.min(nowMillis, target.proposedByMillis()));
        } else {
            planner.charge(setpoints, target.proposedByMillis());
            if (target.isProposalDated()) {
                planner.mayHaveCommanded(setpoints, target.proposedByMillis());
            }
        }
        planner.commandsMissed(nowMillis);
    }
}
