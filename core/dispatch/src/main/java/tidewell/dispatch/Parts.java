package tidewell.dispatch;

import tidewell.dispatch.shares.PoolPlanner;
import tidewell.protocol.Ledger;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.Trials;

/** The parts of a replica that outlive a term, as a coordinator borrows them. */
record Parts(
        Surroundings world,
        ReplicatedLog log,
        PoolState state,
        PoolPlanner planner,
        Ledger ledger,
        Peers peers,
        TargetInForce target,
        Notices notices,
        Acceptance acceptance,
        Groups groups,
        Leases leases,
        BootChanges boots,
        Relief relief,
        ShownSeconds seconds,
        LastZeros lastZeros,
        Estimating estimating) {
    /** Until a trial is over the log goes on making revisions, whatever has become of its target. */
    Trials.Stage trialStage() {
        var stage = Trials.stageAt(state.settings().getTrial(), world.clock().wallSeconds());
        // A log that awaits its backup must stay blank.
        return stage == Trials.Stage.OVER || (ledger.refusal().isEmpty() && !state.isStopped())
                ? stage
                : Trials.Stage.OVER;
    }
}
