package tidewell.dispatch.status;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import tidewell.dispatch.wire.Alarm;
import tidewell.planner.model.Figures;
import tidewell.protocol.Award;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Order;
import tidewell.protocol.log.PoolSettings;

/**
 * A pool as one replica sees it.
 *
 * @param ready this replica has caught up and keeps up, and hears a coordinator
 * @param hadTarget an operator has sent one. An energy schedule makes epochs without
 * @param meanTargetWatts over about the last hour, or zero while no target stands
 * @param scheduledWatts of the energy schedule, in force on top of the target
 * @param figures with that power counted as baseline
 * @param quality of their sums of meters
 * @param unstoredUnits units whose newest report holds records that are not yet in the log
 * @param alarm the one that stands now
 * @param awaiting the newest notice that awaits meters, until they have come
 * @param operatorSilent the last target has run out, so the pool is ramping to zero or at rest
 * @param targetStands the pool is steering to all of it. A restart of all replicas drops it, however young
 * @param atRest it has wound down or never had an epoch, so it commands nothing. Only its coordinator hears the shards
 * @param wallSeconds when it was taken
 * @param order the control room's newest. While that overrides the operator, the target is its own
 */
public record PoolStatus(
        PoolSettings settings,
        long enrolmentVersion,
        List<Integer> replicas,
        int coordinator,
        long token,
        boolean ready,
        long epoch,
        int revision,
        boolean hadTarget,
        long seq,
        long targetWatts,
        long meanTargetWatts,
        long scheduledWatts,
        long targetAgeMillis,
        int unstoredUnits,
        Figures figures,
        MeterSumQuality quality,
        Optional<Alarm> alarm,
        Optional<Notice> awaiting,
        boolean operatorSilent,
        boolean targetStands,
        boolean atRest,
        long wallSeconds,
        Order order,
        LingeringLack.Troubles lingering) {

    public PoolStatus with(LingeringLack.Troubles troubles) {
        return with(quality, troubles);
    }

    /** The same, once power may have moved on since it was taken. */
    public PoolStatus outdated() {
        return quality == MeterSumQuality.SILENT || quality == MeterSumQuality.UNKNOWN
                ? this
                : with(MeterSumQuality.LACKS_POWER, lingering);
    }

    private PoolStatus with(MeterSumQuality ofSums, LingeringLack.Troubles troubles) {
        return new PoolStatus(
                settings,
                enrolmentVersion,
                replicas,
                coordinator,
                token,
                ready,
                epoch,
                revision,
                hadTarget,
                seq,
                targetWatts,
                meanTargetWatts,
                scheduledWatts,
                targetAgeMillis,
                unstoredUnits,
                figures,
                ofSums,
                alarm,
                awaiting,
                operatorSilent,
                targetStands,
                atRest,
                wallSeconds,
                order,
                troubles);
    }

    public Award award() {
        return Award.at(settings, wallSeconds);
    }

    /** The operator's target, or 0 once it has run out or was dropped. */
    public long standingWatts() {
        return targetStands ? targetWatts : 0;
    }

    /** What is missing while the pool is short, signed like a target. */
    public long shortWatts() {
        return alarm.filter(Condition::isShort).map(Alarm::getWatts).orElse(0L);
    }

    /** Worst first, and never empty. */
    public Set<Condition> conditions() {
        return Condition.of(this);
    }

    /** What needs a person, and then the advice. */
    public List<PoolFinding> findings() {
        return Attention.findings(this);
    }

    /**
     * Whether the pool could lose its worst failure domain and still hold the target in force, and every award that
     * there is no longer time to trade energy for. It must also be quick enough for them.
     *
     * @param sign 1 for upward, -1 for downward
     */
    public boolean covered(int sign) {
        return lack(sign).isEmpty();
    }

    /** Why it is not {@link #covered}. */
    public Optional<LackOfCover> lack(int sign) {
        return (sign > 0 ? lingering.up() : lingering.down()).or(() -> lackOf(sign, 1));
    }

    /** What it takes not to lack this: the largest award that is too near to trade for, and for power also the target. */
    public long neededWatts(int sign, LackOfCover lack) {
        return lack == LackOfCover.POWER ? orTheTarget(sign, awardAheadWatts(sign)) : awardAheadWatts(sign);
    }

    private long awardAheadWatts(int sign) {
        Award ahead = Award.most(settings, wallSeconds, wallSeconds + Figures.COVER_MINUTES * 60L);
        return sign > 0 ? ahead.upWatts() : ahead.downWatts();
    }

    private long orTheTarget(int sign, long awardWatts) {
        return operatorSilent ? awardWatts : Math.max(awardWatts, sign * targetWatts);
    }

    /** By the figures of now, if it owed so many times as much. */
    Optional<LackOfCover> lackOf(int sign, double times) {
        long aheadWatts = awardAheadWatts(sign);
        long awardWatts = Math.round(times * (double) aheadWatts);
        Figures.Direction way = sign > 0 ? figures.up() : figures.down();
        if (way.firmWatts() < Math.round(times * (double) orTheTarget(sign, aheadWatts))) {
            return Optional.of(LackOfCover.POWER);
        }
        if (way.inTimeWatts() + way.untestedWatts() < awardWatts) {
            return Optional.of(LackOfCover.SPEED);
        }
        if (way.lastingWatts() < awardWatts) {
            return Optional.of(LackOfCover.CHARGE);
        }
        return way.inTimeWatts() < awardWatts ? Optional.of(LackOfCover.UNTESTED) : Optional.empty();
    }

    /** Whether the loss of the worst failure domain, now, would take power out of the band before it was made up. */
    public boolean isSpendingReserve() {
        return targetStands() && spentReserveWatts() > 0;
    }

    /** What could not be made up in time, if that is or just was more than the band. */
    long spentReserveWatts() {
        return figures.uncoveredWatts() > Pools.bandWatts(settings, targetWatts)
                ? figures.uncoveredWatts()
                : lingering.spentReserveWatts();
    }
}
