package tidewell.dispatch;

import tidewell.dispatch.lead.GroupReceiver;
import tidewell.dispatch.lead.Leadership;
import tidewell.dispatch.lead.TargetRouter;
import tidewell.dispatch.links.CommandSender;
import tidewell.dispatch.peers.ReplicaPeers;
import tidewell.dispatch.planning.PlannerStarter;
import tidewell.dispatch.reports.ReportReception;
import tidewell.dispatch.status.StatusReader;
import tidewell.protocol.ReplicatedLog;

/** The parts of a replica that exist only between its start and its stop. */
record RunningParts(
        ReplicatedLog log,
        ReplicaPeers peers,
        ReportReception reception,
        Leadership leadership,
        CommandSender commandSender,
        PlannerStarter plannerStarter,
        TargetRouter router,
        GroupReceiver groupReceiver,
        StatusReader statuses) {}
