package tidewell.dispatch.status;

import java.util.Optional;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.notices.AlarmEpisode;
import tidewell.dispatch.overload.LoadShedder;
import tidewell.dispatch.peers.ReplicaPeers;
import tidewell.dispatch.planning.PlannerStarter;
import tidewell.dispatch.planning.PoolRest;
import tidewell.dispatch.planning.PrequalificationPlanner;
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.reports.ReportFeed;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.shares.Statuses;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.verdict.Notices;
import tidewell.dispatch.verdict.OpenTargets;
import tidewell.dispatch.wire.ShardStatus;
import tidewell.planner.model.Figures;
import tidewell.protocol.Baselines;
import tidewell.protocol.Ledger;
import tidewell.protocol.Orders;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Order;

/** Says how a running replica stands, and changes nothing. */
public final class StatusReader {
    private final ReplicaEnvironment environment;
    private final ReplicatedLog log;
    private final PoolState state;
    private final PoolPlanner planner;
    private final Ledger ledger;
    private final ReplicaPeers peers;
    private final TargetInForce target;
    private final Notices notices;
    private final LoadShedder shedder;
    private final PlannerStarter plannerStarter;
    private final ReportFeed feed;
    private final PoolFigures figures;
    private final PrequalificationPlanner units;
    private final AlarmEpisode episode;
    private final LingeringLack lingering = new LingeringLack();

    public StatusReader(
            ReplicaEnvironment environment,
            ReplicatedLog log,
            PoolState state,
            PoolPlanner planner,
            Ledger ledger,
            ReplicaPeers peers,
            TargetInForce target,
            Notices notices,
            LoadShedder shedder,
            PlannerStarter plannerStarter,
            ReportFeed feed,
            PoolFigures figures,
            PrequalificationPlanner units,
            AlarmEpisode episode) {
        this.environment = environment;
        this.log = log;
        this.state = state;
        this.planner = planner;
        this.ledger = ledger;
        this.peers = peers;
        this.target = target;
        this.notices = notices;
        this.shedder = shedder;
        this.plannerStarter = plannerStarter;
        this.units = units;
        this.episode = episode;
        this.feed = feed;
        this.figures = figures;
    }

    public Optional<PoolStatus> ofPool() {
        if (!state.roster().defined()) {
            return Optional.empty();
        }
        long nowMillis = environment.nowMillis();
        if (plannerStarter.isReady()) {
            figures.workOutIfDue(nowMillis);
        }
        Allocation last = state.last();
        boolean known = figures.areKnown(nowMillis);
        long version = Math.min(state.roster().version(), known ? figures.enrolmentVersion() : Long.MAX_VALUE);
        long wallAgeMillis = last.getEpoch() == 0 ? 0 : (environment.clock().wallMicros() - last.getDueUs()) / 1_000;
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
                Baselines.tradedWatts(last),
                epochAgeMillis + last.getKeptMs(),
                feed.unitsWithUnstoredRecords() + planner.shards().unstoredUnits(),
                baseline().shown(figures.current(nowMillis)),
                baseline().shown(figures.quality(nowMillis)),
                episode.open(),
                notices.outlet().restoration().markedSince(nowMillis - OpenTargets.METERS_AWAITED_MILLIS),
                hadTarget && !overridden && !target.isAsked(nowMillis) && !shedder.turnsTargetsAway(last, nowMillis),
                hadTarget && target.isFollowed(nowMillis),
                last.getEpoch() == 0 || PoolRest.hasBegun(state, planner, last, epochAgeMillis, nowMillis),
                environment.clock().wallSeconds(),
                order,
                LingeringLack.Troubles.NONE);
        return Optional.of(bare.with(lingering.after(bare, nowMillis)));
    }

    public BaselineKeeper baseline() {
        return figures.baseline();
    }

    public boolean isReady() {
        return log.caughtUp() && log.keepsUp() && peers.inReach(log.leader()) && peers.majorityInReach();
    }

    public Optional<LastTarget> lastTarget() {
        long nowMillis = environment.nowMillis();
        return ofPool().map(status -> new LastTarget(
                state.newestSeq().orElse(LastTarget.NO_SEQ),
                status.targetWatts(),
                status.targetAgeMillis(),
                status.targetStands(),
                state.last().getSetpointId(),
                target.loggedForMillis(nowMillis)));
    }

    public ShardStatus ofShard() {
        long nowMillis = environment.nowMillis();
        var status = figures.status(nowMillis).setUnstoredUnits(feed.unitsWithUnstoredRecords());
        units.prequalificationFigures(nowMillis).map(Statuses::of).ifPresent(status::setPrequalification);
        return status.build();
    }

    Figures ofPrequalification() {
        long nowMillis = environment.nowMillis();
        return planner.prequalificationFigures(units.prequalificationFigures(nowMillis), nowMillis);
    }
}
