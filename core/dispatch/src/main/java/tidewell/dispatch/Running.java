package tidewell.dispatch;

import tidewell.protocol.ReplicatedLog;

/** The parts of a replica that exist only between its start and its stop. */
record Running(
        ReplicatedLog log,
        Peers peers,
        Reception reception,
        Leadership leadership,
        Commander commander,
        Estimating estimating,
        TargetRouter router,
        GroupReceiver groupReceiver,
        StatusReader statuses) {}
