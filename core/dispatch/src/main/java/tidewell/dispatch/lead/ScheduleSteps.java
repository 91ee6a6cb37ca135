package tidewell.dispatch.lead;

import java.util.Optional;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.notices.RepeatNumbers;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.status.BaselineKeeper;
import tidewell.dispatch.verdict.Notices;
import tidewell.protocol.Ledger;
import tidewell.protocol.Orders;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Declarations;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Order;

/** Tells a coordinator what the energy schedule and a declared baseline ask of its next epoch, and when it must make one for that. */
public record ScheduleSteps(
        ReplicaEnvironment environment, PoolState state, Ledger ledger, Notices notices, BaselineKeeper baseline) {
    /** A ramp of the energy schedule is followed in steps of this length, unless targets come and take it up. */
    private static final int SCHEDULE_STEP_MILLIS = 2_000;

    /** The schedule waits this much longer after a target, so that it does not cut in just ahead of the next. */
    private static final int NEXT_TARGET_MILLIS = 500;

    /** The schedule has moved, and no target has come to take that up. */
    boolean isDue(long epochAgeMillis) {

        return hasWaited(epochAgeMillis) && (watts() != state.last().getScheduledW() || hasBaselineToDeclare());
    }

    boolean hasBaselineToDeclare() {
        return baseline.due().getAtSCount() > 0 && mayDeclareUnder(state.order());
    }

    private boolean mayDeclareUnder(Order order) {
        return order.getKind() != Order.Kind.STOP && ledger.refusal().isEmpty();
    }

    /** Adds the baselines that are due, and says how much of a new epoch's scheduled power is no trade. */
    void declareIn(Allocation.Builder revision) {
        Order order = revision.hasOrder() ? revision.getOrder() : state.order();
        Declarations due = baseline.due();
        if (due.getAtSCount() > 0 && mayDeclareUnder(order)) {
            revision.setDeclared(due);
        }
        if (revision.getRevision() == 0) {
            boolean corrects =
                    revision.getScheduledW() != 0 && baseline.aimedWatts().isPresent();
            revision.setBaselineCorrectionW(corrects ? revision.getScheduledW() - tradedWatts(order) : 0);
        }
        revision.setBaselineDoubtW(baseline.doubtWatts());
    }

    private long tradedWatts(Order order) {
        return Orders.scheduledWatts(
                order, state.settings(), environment.clock().wallMicros() / 1_000);
    }

    long watts() {
        return wattsUnder(state.order());
    }

    /** Nothing while the record takes no more, as no target is accepted then. */
    long wattsUnder(Order order) {
        long watts =
                order.getKind() == Order.Kind.STOP ? 0 : baseline.aimedWatts().orElse(tradedWatts(order));
        Optional<String> refusal = watts == 0 ? Optional.empty() : ledger.refusal();
        if (refusal.isPresent() && state.last().getEpoch() > 0) {
            String cause = "the schedule is not followed: " + refusal.get();
            // Once for each epoch, under a number that no short verdict has.
            notices.raise(notices.draft(state.last().getEpoch(), Notice.Kind.SHORT, watts, cause)
                    .setRepeat(RepeatNumbers.FINAL));
        }
        return refusal.isPresent() ? 0 : watts;
    }

    /** Whether a target that kept its beat would have ended an epoch of this age. */
    boolean hasWaited(long epochAgeMillis) {
        return epochAgeMillis >= SCHEDULE_STEP_MILLIS + (state.last().getKeptMs() == 0 ? NEXT_TARGET_MILLIS : 0);
    }
}
