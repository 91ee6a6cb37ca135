package tidewell.dispatch;

import java.util.Optional;
import java.util.function.Supplier;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.links.LinkedClients;
import tidewell.dispatch.notices.NoticeWatchdog;
import tidewell.dispatch.notices.TickLateness;
import tidewell.dispatch.overload.LoadShedder;
import tidewell.dispatch.overload.PoolRank;
import tidewell.dispatch.overload.ReplicaTicks;
import tidewell.dispatch.overload.TargetReplacement;
import tidewell.dispatch.overload.TickCadence;
import tidewell.dispatch.peers.SiblingGroups;
import tidewell.dispatch.planning.CheckpointKeeper;
import tidewell.dispatch.planning.PrequalificationPlanner;
import tidewell.dispatch.planning.ShardInheritance;
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.reports.ReportFeed;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.status.PoolFigures;
import tidewell.dispatch.status.ShownSeconds;
import tidewell.dispatch.verdict.DurableAcceptance;
import tidewell.dispatch.verdict.Notices;
import tidewell.dispatch.verdict.OpenTargets;
import tidewell.dispatch.verdict.ReportBreaks;
import tidewell.dispatch.verdict.ScheduleWatch;
import tidewell.dispatch.wire.Assurance;
import tidewell.dispatch.wire.ShardStatus;
import tidewell.protocol.Orders;
import tidewell.protocol.Prequalifications;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.PoolSettings;

/** What a replica does at each tick: it reads reports, judges its pool, tells its peers, and revises if it leads. */
final class TickWork {
    /** Beyond what the leader has announced: a tick and a half late. */
    private static final int OVERDUE_MILLIS = 250;

    private static final int TOO_LATE_TO_LOG_MILLIS = 500;

    private final ReplicaEnvironment environment;
    private final PoolState state;
    private final PoolPlanner planner;
    private final PrequalificationPlanner unitPlanner;
    private final SiblingGroups groups;
    private final LinkedClients clients;
    private final ReportFeed feed;
    private final TargetInForce target;
    private final Notices notices;
    private final WarningSender warningSender;
    private final NoticeWatchdog watchdog;
    private final OpenTargets open;
    private final ScheduleWatch schedule;
    private final ReportBreaks breaks;
    private final DurableAcceptance acceptance;
    private final PoolFigures figures;
    private final ShownSeconds seconds;
    private final ShardInheritance inheritance;
    private final CheckpointKeeper checkpointKeeper;
    private final LoadShedder shedder;
    private final ReplicaTicks ticks;
    private final Runnable hurry;
    private final TickLateness lateness = new TickLateness();

    TickWork(
            ReplicaEnvironment environment,
            PoolState state,
            PoolPlanner planner,
            PrequalificationPlanner unitPlanner,
            SiblingGroups groups,
            LinkedClients clients,
            ReportFeed feed,
            TargetInForce target,
            Notices notices,
            WarningSender warningSender,
            NoticeWatchdog watchdog,
            OpenTargets open,
            ScheduleWatch schedule,
            ReportBreaks breaks,
            DurableAcceptance acceptance,
            PoolFigures figures,
            ShownSeconds seconds,
            ShardInheritance inheritance,
            CheckpointKeeper checkpointKeeper,
            LoadShedder shedder,
            ReplicaTicks ticks,
            Runnable hurry) {
        this.environment = environment;
        this.state = state;
        this.planner = planner;
        this.unitPlanner = unitPlanner;
        this.groups = groups;
        this.clients = clients;
        this.feed = feed;
        this.target = target;
        this.notices = notices;
        this.warningSender = warningSender;
        this.watchdog = watchdog;
        this.open = open;
        this.schedule = schedule;
        this.breaks = breaks;
        this.acceptance = acceptance;
        this.figures = figures;
        this.seconds = seconds;
        this.inheritance = inheritance;
        this.checkpointKeeper = checkpointKeeper;
        this.shedder = shedder;
        this.ticks = ticks;
        this.hurry = hurry;
    }

    /**
     * @param wanted what the log is to enrol, which only a leader asks
     * @param readReports has the host hand over the reports that it has held back
     */
    void run(RunningParts now, long plannedMillis, Supplier<Enrolment> wanted, Runnable readReports) {
        clients.announceIfRestored();
        now.leadership().follow();
        boolean leading = now.leadership().isHeld();
        feed.lead(leading);
        int stretchMillis = setNext(now, leading, plannedMillis);
        feed.thin(shedder.reportGapMillis(environment.nowMillis()));
        readReports.run();
        long nowMillis = environment.nowMillis();
        unitPlanner.hindered(shedder.reportsTaken(nowMillis));
        target.tick(nowMillis);
        breaks.tick(nowMillis, now.peers().majorityInReach() && now.log().caughtUp(), ticks.idleMillis());
        watchForASuccessor(now);
        // Each timer that finds no word makes a warning. Logging those would make the next word later still.
        notices.putOffLogging(shedder.turn().isSetAside() && nowMillis - plannedMillis > TOO_LATE_TO_LOG_MILLIS);
        // A share is no promise to anyone. Its pool judges the target, by all the shards' sums.
        Optional<Assurance> word =
                groups.isShard() ? Optional.empty() : watch(now, plannedMillis, nowMillis, stretchMillis);
        boolean estimates = leading && now.plannerStarter().isReady();
        Optional<ShardStatus> news = estimates ? figures.news(nowMillis) : Optional.empty();
        now.reception().tick(summary -> {
            word.ifPresent(summary::setAssurance);
            news.ifPresent(summary::setFigures);
            summary.setOffersToLead(shedder.turn().offersToLead());
            watchdog.episode().ids().ifPresent(summary::setAlarmIds);
        });
        if (estimates && !groups.isShard()) {
            seconds.tick(environment.clock().wallSeconds(), state.last(), now.statuses());
        }
        if (leading) {
            lead(now, wanted.get(), nowMillis, stretchMillis > 0);
            inheritance.ask(now.log().term(), now.leadership().rowsLoggedMillis(), nowMillis);
        }
        keepUpWithLeader(now, leading, nowMillis);
    }

    /** Sets the next tick, and says how much later than usual that may be. */
    private int setNext(RunningParts now, boolean leading, long plannedMillis) {
        if (unitPlanner.tick(environment.nowMillis()) || target.isFollowed(environment.nowMillis())) {
            ticks.active();
        }
        if (!now.peers().heardWithin(now.log().leader(), OVERDUE_MILLIS)) {
            ticks.leaderless();
        }
        int stretchMillis =
                ticks.stretchMillis(plannedMillis, state, now.peers().leaderHoldsAll());
        takeTurn(leading, plannedMillis);
        now.peers()
                .starved(
                        shedder.isStarved(environment.nowMillis()),
                        shedder.turn().isSetAside());
        now.peers().catchingUp(breaks.isCatchingUp(environment.nowMillis()));
        now.peers().stretch(stretchMillis);
        if (stretchMillis == 0 || now.log().leader() == ReplicatedLog.NOBODY) {
            hurry.run();
        }
        ticks.next(TickCadence.gapMillis(
                environment.nowMillis(),
                target.dueMillis(),
                leading,
                stretchMillis,
                Shards.poolOf(state.settings().getName())));
        return stretchMillis;
    }

    private void keepUpWithLeader(RunningParts now, boolean leading, long nowMillis) {
        int leader = now.log().leader();
        if (leader != environment.node() && now.peers().inReach(leader)) {
            if (now.log().caughtUp()) {
                checkpointKeeper.ask(leader, nowMillis);
            }
            notices.retry(notice -> warningSender.send(leader, notice));
        } else if (!leading && !now.peers().majorityInReach()) {
            notices.retry(notice -> warningSender.sendToAll(now.log(), notice));
        }
    }

    /** Only targets can be refused. An order, a schedule and a test are owed whatever the load. */
    private void takeTurn(boolean leading, long plannedMillis) {
        if (groups.isShard() || !state.roster().defined()) {
            return;
        }
        PoolSettings pool = state.settings();
        long nowSecond = environment.clock().wallSeconds();
        boolean dispensable = shedder.isStarved(environment.nowMillis())
                && !Orders.overrides(state.order())
                && state.last().getScheduledW() == 0
                && schedule.isTakenUp()
                && Prequalifications.stageAt(pool.getPrequalification(), nowSecond) == Prequalifications.Stage.OVER;
        shedder.turn()
                .tick(
                        PoolRank.of(pool),
                        state.roster().size(),
                        leading,
                        dispensable,
                        plannedMillis,
                        environment.nowMillis());
        figures.setAside(shedder.turn().isSetAside());
        feed.setAside(shedder.turn().isSetAside());
        ticks.setAside(shedder.turn().isSetAside());
        if (shedder.turn().isSetAside()) {
            breaks.missed(environment.nowMillis());
            open.leaveThosePastTheirDeadline(environment.nowMillis());
        }
    }

    /** Where ticks are long, the cost of a revision's own request and sync matters more than a moment's wait. */
    private void lead(RunningParts now, Enrolment aim, long nowMillis, boolean stretched) {
        if (stretched) {
            now.log().together(() -> now.leadership().tick(aim, nowMillis));
        } else {
            now.leadership().tick(aim, nowMillis);
        }
    }

    /** Gives the judge's word, if this replica coordinates. */
    private Optional<Assurance> watch(RunningParts now, long plannedMillis, long nowMillis, int stretchMillis) {
        breaks.missed(planner.shards().unaccountedMillis(nowMillis));
        lateness.ticked(nowMillis - plannedMillis);
        schedule.tick(nowMillis);
        if (state.last().getEpoch() == 0 && now.log().caughtUp() && schedule.isTakenUp()) {
            watchdog.notInService();
        }
        watchdog.untaken(schedule.isTakenUp() ? 0 : schedule.untakenWatts());
        open.brief(nowMillis);
        acceptance.review(now.leadership().isHeld());
        long allowanceMillis = lateness.allowanceMillis();
        Optional<Assurance> word =
                now.leadership().judge().flatMap(judge -> judge.tick(nowMillis, allowanceMillis + stretchMillis));
        watchdog.planned(
                TargetReplacement.isOffItsTarget(state.last(), state.settings()),
                allowanceMillis
                        + now.peers().stretchMillis(now.log().leader())
                        + now.peers().longestRoundTripMillis());
        watchdog.tick(allowanceMillis);
        watchdog.expectTickLaterBy(stretchMillis);
        if (watchdog.owedByMillis() - nowMillis < open.deadlineMillis() / 2) {
            ticks.active();
        }
        return word;
    }

    private void watchForASuccessor(RunningParts now) {
        if (now.peers().majorityInReach()) {
            feed.signs().inTouch();
        } else {
            feed.signs().cutOffAfter(state.last().getEpoch());
            feed.signs().seenMillis(state.settings().getDeadlineMs()).ifPresent(watchdog::successorSeen);
        }
    }
}
