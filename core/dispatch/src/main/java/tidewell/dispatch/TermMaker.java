package tidewell.dispatch;

import java.util.function.BooleanSupplier;
import tidewell.dispatch.fence.FenceWait;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.lead.ControlRoomOrders;
import tidewell.dispatch.lead.Coordinator;
import tidewell.dispatch.lead.IsolationWatch;
import tidewell.dispatch.lead.Leader;
import tidewell.dispatch.lead.Leadership;
import tidewell.dispatch.lead.Reviser;
import tidewell.dispatch.lead.RoutineEntries;
import tidewell.dispatch.lead.ScheduleSteps;
import tidewell.dispatch.lead.ShardLeader;
import tidewell.dispatch.lead.ShardReporter;
import tidewell.dispatch.lead.SuccessionWait;
import tidewell.dispatch.lead.TargetIntake;
import tidewell.dispatch.links.LastZeros;
import tidewell.dispatch.links.Leases;
import tidewell.dispatch.notices.NoticeWatchdog;
import tidewell.dispatch.overload.LoadShedder;
import tidewell.dispatch.peers.ReplicaPeers;
import tidewell.dispatch.peers.SiblingGroups;
import tidewell.dispatch.planning.PlannerStarter;
import tidewell.dispatch.planning.PrequalificationPlanner;
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.reports.ReportFeed;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.state.Proposer;
import tidewell.dispatch.status.ShownSeconds;
import tidewell.dispatch.status.StatusReader;
import tidewell.dispatch.verdict.DurableAcceptance;
import tidewell.dispatch.verdict.Notices;
import tidewell.dispatch.verdict.OpenTargets;
import tidewell.dispatch.verdict.PoolJudge;
import tidewell.dispatch.verdict.ReportBreaks;
import tidewell.dispatch.verdict.ScheduleWatch;
import tidewell.protocol.Ledger;
import tidewell.protocol.ReplicatedLog;

/** Puts together the parts that last for one term of a log's leader. */
final class TermMaker {
    private final ReplicaEnvironment environment;
    private final PoolState state;
    private final PoolPlanner planner;
    private final PrequalificationPlanner unitPlanner;
    private final Ledger ledger;
    private final SiblingGroups groups;
    private final ReportFeed feed;
    private final FenceWait fence;
    private final Leases leases;
    private final TargetInForce target;
    private final Notices notices;
    private final NoticeWatchdog watchdog;
    private final OpenTargets open;
    private final ScheduleWatch schedule;
    private final ReportBreaks breaks;
    private final DurableAcceptance acceptance;
    private final ShownSeconds seconds;
    private final LoadShedder shedder;
    private final BooleanSupplier leapIsDue;
    private final IsolationWatch isolation = new IsolationWatch();

    TermMaker(
            ReplicaEnvironment environment,
            PoolState state,
            PoolPlanner planner,
            PrequalificationPlanner unitPlanner,
            Ledger ledger,
            SiblingGroups groups,
            ReportFeed feed,
            FenceWait fence,
            Leases leases,
            TargetInForce target,
            Notices notices,
            NoticeWatchdog watchdog,
            OpenTargets open,
            ScheduleWatch schedule,
            ReportBreaks breaks,
            DurableAcceptance acceptance,
            ShownSeconds seconds,
            LoadShedder shedder,
            BooleanSupplier leapIsDue) {
        this.environment = environment;
        this.state = state;
        this.planner = planner;
        this.unitPlanner = unitPlanner;
        this.ledger = ledger;
        this.groups = groups;
        this.feed = feed;
        this.fence = fence;
        this.leases = leases;
        this.target = target;
        this.notices = notices;
        this.watchdog = watchdog;
        this.open = open;
        this.schedule = schedule;
        this.breaks = breaks;
        this.acceptance = acceptance;
        this.seconds = seconds;
        this.shedder = shedder;
        this.leapIsDue = leapIsDue;
    }

    Leadership.Term make(
            ReplicatedLog log,
            ReplicaPeers peers,
            PlannerStarter plannerStarter,
            LastZeros lastZeros,
            StatusReader statuses) {
        long nowMillis = environment.nowMillis();
        var succession = new SuccessionWait(environment, log, state, planner, ledger, groups, fence);
        var proposer = new Proposer(log);
        var reviser = new Reviser(
                environment,
                log,
                state,
                ledger,
                peers,
                target,
                leases,
                shedder,
                seconds,
                plannerStarter,
                proposer,
                succession,
                leapIsDue);
        var routine = new RoutineEntries(
                environment,
                log,
                state,
                planner,
                ledger,
                peers,
                groups,
                feed.boots(),
                plannerStarter,
                proposer,
                nowMillis);
        Leader leader;
        if (groups.isShard()) {
            var reporter = new ShardReporter(
                    environment,
                    log,
                    state,
                    planner,
                    ledger,
                    peers,
                    groups,
                    plannerStarter,
                    unitPlanner,
                    statuses::ofShard,
                    routine::awaitsRevision,
                    breaks,
                    isolation);
            leader = new ShardLeader(
                    environment,
                    log,
                    state,
                    planner,
                    ledger,
                    peers,
                    target,
                    shedder,
                    lastZeros,
                    reviser,
                    reporter,
                    fence);
        } else {
            var judge = new PoolJudge(
                    environment, state, planner, peers, target, notices, shedder, watchdog, open, schedule, breaks);
            var controlRoom = new ControlRoomOrders(environment, log, state, ledger, target, notices, proposer);
            var intake = new TargetIntake(environment, log, state, target, notices, acceptance, controlRoom);
            var steps = new ScheduleSteps(environment, state, ledger, notices, statuses.baseline());
            leader = new Coordinator(
                    environment,
                    log,
                    state,
                    planner,
                    ledger,
                    peers,
                    target,
                    notices,
                    acceptance,
                    groups,
                    shedder,
                    lastZeros,
                    reviser,
                    judge,
                    controlRoom,
                    intake,
                    steps);
        }
        return new Leadership.Term(proposer, succession, reviser, leader, routine);
    }
}
