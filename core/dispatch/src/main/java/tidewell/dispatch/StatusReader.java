package tidewell.dispatch;

import java.util.Optional;
import tidewell.dispatch.notices.Episode;
import tidewell.dispatch.shares.Statuses;
import tidewell.dispatch.wire.ShardStatus;
import tidewell.planner.BesideSchedule;
import tidewell.planner.Figures;
import tidewell.protocol.Orders;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Order;

/** Says how a running replica stands, and changes nothing. */
final class StatusReader {
    private final Parts parts;
    private final ReportFeed feed;
    private final PoolFigures figures;
    private final TrialPlanner units;
    private final Episode episode;
    private final Lingering lingering = new Lingering();

    StatusReader(Parts parts, ReportFeed feed, PoolFigures figures, TrialPlanner units, Episode episode) {
        this.units = units;
        this.episode = episode;
        this.parts = parts;
        this.feed = feed;
        this.figures = figures;
    }

    Optional<PoolStatus> ofPool() {
        if (!parts.state().roster().defined()) {
            return Optional.empty();
        }
        PoolState state = parts.state();
        Surroundings world = parts.world();
        TargetInForce target = parts.target();
        ReplicatedLog log = parts.log();
        long nowMillis = world.nowMillis();
        if (parts.estimating().isReady()) {
            figures.workOutIfDue(nowMillis);
        }
        Allocation last = state.last();
        boolean known = figures.areKnown(nowMillis);
        long version = Math.min(state.roster().version(), known ? figures.enrolmentVersion() : Long.MAX_VALUE);
        long wallAgeMillis = last.getEpoch() == 0 ? 0 : (world.clock().wallMicros() - last.getDueUs()) / 1_000;
        long epochAgeMillis = nowMillis - target.dueMillis().orElse(nowMillis - wallAgeMillis);
        Order order = ControlRoom.order(parts);
        boolean overridden = Orders.overrides(order);
        boolean hadTarget = state.hasHadTarget() || order.getNumber() > 0;
        var bare = new PoolStatus(
                state.settings(),
                parts.planner().shards().enrolmentVersion(version),
                log.members(),
                log.leader(),
                parts.ledger().tokenBase() + log.term(),
                isReady() && known,
                last.getEpoch(),
                last.getRevision(),
                hadTarget,
                last.getSeq(),
                overridden ? order.getWatts() : state.lastTargetWatts(),
                target.isFollowed(nowMillis) && !overridden ? state.meanTargetWatts() : 0,
                last.getScheduledW(),
                epochAgeMillis + last.getKeptMs(),
                feed.unitsWithUnstoredRecords() + parts.planner().shards().unstoredUnits(),
                new BesideSchedule(
                                state.settings(),
                                last.getScheduledW(),
                                world.clock().wallSeconds())
                        .figures(figures.current(nowMillis)),
                figures.quality(nowMillis),
                episode.open(),
                parts.notices().outlet().restoration().markedSince(nowMillis - OpenTargets.METERS_AWAITED_MILLIS),
                hadTarget
                        && !overridden
                        && target.hasRunOut(nowMillis)
                        && !parts.relief().turnsTargetsAway(last, nowMillis),
                hadTarget && target.isFollowed(nowMillis),
                last.getEpoch() == 0 || Rest.hasBegun(parts, last, epochAgeMillis, nowMillis),
                world.clock().wallSeconds(),
                order,
                Lingering.Troubles.NONE);
        return Optional.of(bare.with(lingering.after(bare, nowMillis)));
    }

    boolean isReady() {
        ReplicatedLog log = parts.log();
        return log.caughtUp()
                && log.keepsUp()
                && parts.peers().inReach(log.leader())
                && parts.peers().majorityInReach();
    }

    Optional<LastTarget> lastTarget() {
        long nowMillis = parts.world().nowMillis();
        return ofPool().map(status -> new LastTarget(
                parts.state().newestSeq().orElse(LastTarget.NO_SEQ),
                status.targetWatts(),
                status.targetAgeMillis(),
                status.targetStands(),
                parts.state().last().getSetpointId(),
                parts.target().loggedForMillis(nowMillis)));
    }

    ShardStatus ofShard() {
        long nowMillis = parts.world().nowMillis();
        var status = figures.status(nowMillis).setUnstoredUnits(feed.unitsWithUnstoredRecords());
        units.trialFigures(nowMillis).map(Statuses::of).ifPresent(status::setTrial);
        return status.build();
    }

    Figures ofTrial() {
        long nowMillis = parts.world().nowMillis();
        return parts.planner().trialFigures(units.trialFigures(nowMillis), nowMillis);
    }
}
