package tidewell.dispatch.lead;

import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.planning.UnfollowedPart;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.verdict.Notices;
import tidewell.planner.model.Outlook;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;

/** Tells the operator, once, that a target has ended with none to follow it: it ran out, or the pool gave it up. */
final class OperatorSilence {
    private final ReplicaEnvironment environment;
    private final ReplicatedLog log;
    private final PoolState state;
    private final TargetInForce target;
    private final Notices notices;
    private final Reviser reviser;
    private boolean operatorSilent;
    private boolean hasSpoken;
    private boolean provingLead;

    OperatorSilence(
            ReplicaEnvironment environment,
            ReplicatedLog log,
            PoolState state,
            TargetInForce target,
            Notices notices,
            Reviser reviser) {
        this.environment = environment;
        this.log = log;
        this.state = state;
        this.target = target;
        this.notices = notices;
        this.reviser = reviser;
        operatorSilent = !state.hasHadTarget() || state.last().hasRunOut();
    }

    void tick() {
        if (reviser.mayPropose() && !provingLead && hasRunOutUnlogged()) {
            provingLead = true;
            log.whenCurrent(this::tellTheEnd);
        }
    }

    void committed(Allocation allocation) {
        // Only a commit shows that the operator is silent. A coordinator that was paused has merely not heard it.
        boolean wasSilent = hasToldTheEnd();
        hasSpoken = true;
        operatorSilent = state.last().hasRunOut();
        if (state.last().getRunOut().getGivenUp()) {
            if (!wasSilent && !state.last().getRunOut().getReplaced()) {
                tellOfGivingUp(allocation, "the record is full, so the target is given up and the pool ramps to zero");
            }
        } else if (operatorSilent && !(wasSilent && allocation.getKeptMs() > 0) && !allocation.getOutdated()) {
            tellOfSilence();
        }
    }

    /** The pool goes on with its schedule alone, and leaves this target behind. */
    void dropped(Allocation last) {
        if (!operatorSilent && !target.isOvertaken()) {
            tellOfGivingUp(last, UnfollowedPart.AGE_UNKNOWN);
        }
    }

    /** No revision is made of a target that cannot be followed, so none will show that it has run out. */
    private boolean hasRunOutUnlogged() {
        return !hasToldTheEnd() && !target.mayFollow() && target.hasRunOut(environment.nowMillis());
    }

    /** A predecessor may have been lost between the revision that ended the target, and its notice. */
    private boolean hasToldTheEnd() {
        return operatorSilent && (hasSpoken || !state.isEndUntold());
    }

    /** Only one that still leads may speak, since a successor may have done so. */
    private void tellTheEnd(boolean current) {
        provingLead = false;
        if (current && reviser.stillLeads() && hasRunOutUnlogged() && reviser.isIdle()) {
            operatorSilent = hasSpoken = true;
            tellOfSilence();
        }
    }

    private void tellOfGivingUp(Allocation target, String cause) {
        Outlook outlook = UnfollowedPart.of(target, target.getTargetW(), cause).alone();
        notices.raiseLater(Notices.withSeqOf(target, notices.warning(target, outlook)));
    }

    private void tellOfSilence() {
        Allocation last = state.last();
        if (last.hasOrder()) {
            return;
        }
        String cause =
                "no new target has come, so the pool ramps to " + (last.getScheduledW() == 0 ? "zero" : "its schedule");
        notices.raise(notices.draft(last.getEpoch(), Notice.Kind.OPERATOR_SILENT, state.lastTargetWatts(), cause)
                .setSeq(last.getSeq()));
    }
}
