package tidewell.dispatch;

import java.util.Optional;
import tidewell.dispatch.notices.Episode;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.shares.Statuses;
import tidewell.dispatch.wire.ShardStatus;
import tidewell.planner.BesideSchedule;
import tidewell.planner.Figures;
import tidewell.protocol.Ledger;
import tidewell.protocol.Orders;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Order;

/** Says how a running replica stands, and changes nothing. */
final class StatusReader {
    private final Surroundings world;
    private final ReplicatedLog log;
    private final PoolState state;
    private final PoolPlanner planner;
    private final Ledger ledger;
    private final Peers peers;
    private final TargetInForce target;
    private final Notices notices;
    private final Relief relief;
    private final Estimating estimating;
    private final ReportFeed feed;
    private final PoolFigures figures;
    private final TrialPlanner units;
    private final Episode episode;
    private final Lingering lingering = new Lingering();

    StatusReader(
            Surroundings world,
            ReplicatedLog log,
            PoolState state,
            PoolPlanner planner,
            Ledger ledger,
            Peers peers,
            TargetInForce target,
            Notices notices,
            Relief relief,
            Estimating estimating,
            ReportFeed feed,
            PoolFigures figures,
            TrialPlanner units,
            Episode episode) {
        this.world = world;
        this.log = log;
        this.state = state;
        this.planner = planner;
        this.ledger = ledger;
        this.peers = peers;
        this.target = target;
        this.notices = notices;
        this.relief = relief;
        this.estimating = estimating;
        this.units = units;
        this.episode = episode;
        this.feed = feed;
        this.figures = figures;
    }

    Optional<PoolStatus> ofPool() {
        if (!state.roster().defined()) {
            return Optional.empty();
        }
        long nowMillis = world.nowMillis();
        if (estimating.isReady()) {
            figures.workOutIfDue(nowMillis);
        }
        Allocation last = state.last();
        boolean known = figures.areKnown(nowMillis);
        long version = Math.min(state.roster().version(), known ? figures.enrolmentVersion() : Long.MAX_VALUE);
        long wallAgeMillis = last.getEpoch() == 0 ? 0 : (world.clock().wallMicros() - last.getDueUs()) / 1_000;
        long epochAgeMillis = nowMillis - target.dueMillis().orElse(nowMillis - wallAgeMillis);
        Order order = state.newestOrder(ledger);
        boolean overridden = Orders.overrides(order);
        boolean hadTarget = state.hasHadTarget() || order.getNumber() > 0;
        var bare = new PoolStatus(
                state.settings(),
                planner.shards().enrolmentVersion(version),
                log.members(),
                log.leader(),
                ledger.tokenBase() + log.term(),
                isReady() && known,
                last.getEpoch(),
                last.getRevision(),
                hadTarget,
                last.getSeq(),
                overridden ? order.getWatts() : state.lastTargetWatts(),
                target.isFollowed(nowMillis) && !overridden ? state.meanTargetWatts() : 0,
                last.getScheduledW(),
                epochAgeMillis + last.getKeptMs(),
                feed.unitsWithUnstoredRecords() + planner.shards().unstoredUnits(),
                new BesideSchedule(
                                state.settings(),
                                last.getScheduledW(),
                                world.clock().wallSeconds())
                        .figures(figures.current(nowMillis)),
                figures.quality(nowMillis),
                episode.open(),
                notices.outlet().restoration().markedSince(nowMillis - OpenTargets.METERS_AWAITED_MILLIS),
                hadTarget && !overridden && target.hasRunOut(nowMillis) && !relief.turnsTargetsAway(last, nowMillis),
                hadTarget && target.isFollowed(nowMillis),
                last.getEpoch() == 0 || Rest.hasBegun(state, planner, last, epochAgeMillis, nowMillis),
                world.clock().wallSeconds(),
                order,
                Lingering.Troubles.NONE);
        return Optional.of(bare.with(lingering.after(bare, nowMillis)));
    }

    boolean isReady() {
        return log.caughtUp() && log.keepsUp() && peers.inReach(log.leader()) && peers.majorityInReach();
    }

    Optional<LastTarget> lastTarget() {
        long nowMillis = world.nowMillis();
        return ofPool().map(status -> new LastTarget(
                state.newestSeq().orElse(LastTarget.NO_SEQ),
                status.targetWatts(),
                status.targetAgeMillis(),
                status.targetStands(),
                state.last().getSetpointId(),
                target.loggedForMillis(nowMillis)));
    }

    ShardStatus ofShard() {
        long nowMillis = world.nowMillis();
        var status = figures.status(nowMillis).setUnstoredUnits(feed.unitsWithUnstoredRecords());
        units.trialFigures(nowMillis).map(Statuses::of).ifPresent(status::setTrial);
        return status.build();
    }

    Figures ofTrial() {
        long nowMillis = world.nowMillis();
        return planner.trialFigures(units.trialFigures(nowMillis), nowMillis);
    }
}
