package tidewell.dispatch;

import tidewell.planner.Planner;
import tidewell.protocol.Ledger;
import tidewell.protocol.ReplicatedLog;

/** The parts of a replica that outlive a term, as a coordinator borrows them. */
record Parts(
        Surroundings world,
        ReplicatedLog log,
        PoolState state,
        Planner planner,
        Ledger ledger,
        Peers peers,
        TargetInForce target,
        Notices notices) {}
