package tidewell.dispatch.lead;

import java.util.Optional;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.notices.RepeatNumbers;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.verdict.Notices;
import tidewell.protocol.Ledger;
import tidewell.protocol.Orders;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Order;

/** Tells a coordinator what the energy schedule asks of its next epoch, and when it must make one for that. */
public record ScheduleSteps(ReplicaEnvironment environment, PoolState state, Ledger ledger, Notices notices) {
    /** A ramp of the energy schedule is followed in steps of this length, unless targets come and take it up. */
    private static final int SCHEDULE_STEP_MILLIS = 2_000;

    /** The schedule waits this much longer after a target, so that it does not cut in just ahead of the next. */
    private static final int NEXT_TARGET_MILLIS = 500;

    /** The schedule has moved, and no target has come to take that up. */
    boolean isDue(long epochAgeMillis) {

        return hasWaited(epochAgeMillis) && watts() != state.last().getScheduledW();
    }

    long watts() {
        return wattsUnder(state.order());
    }

    /** Nothing while the record takes no more, as no target is accepted then. */
    long wattsUnder(Order order) {
        long watts = Orders.scheduledWatts(
                order, state.settings(), environment.clock().wallMicros() / 1_000);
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
