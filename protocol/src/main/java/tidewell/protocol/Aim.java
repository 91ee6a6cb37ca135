package tidewell.protocol;

import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.PoolSettings;

/**
 * What a pool is steered to: an operator's target, and the power of the {@link EnergySchedule} on top of it.
 *
 * @param scheduleAlone the target has run out, and the schedule goes on
 * @param atLimit the target was cut to the pool's award, which power should not pass
 * @param stopped by the control room, so no unit gets a load, not even to cancel another's
 */
public record Aim(long targetWatts, long scheduledWatts, boolean scheduleAlone, boolean atLimit, boolean stopped) {
    public static final Aim REST = new Aim(0, 0);

    public Aim(long targetWatts, long scheduledWatts) {
        this(targetWatts, scheduledWatts, false);
    }

    public Aim(long targetWatts, long scheduledWatts, boolean scheduleAlone) {
        this(targetWatts, scheduledWatts, scheduleAlone, false);
    }

    public Aim(long targetWatts, long scheduledWatts, boolean scheduleAlone, boolean atLimit) {
        this(targetWatts, scheduledWatts, scheduleAlone, atLimit, false);
    }

    /** All that a revision was asked for, which its allocated, held and short power sum to. */
    public static Aim of(Allocation revision) {
        return new Aim(revision.getTargetW(), revision.getScheduledW());
    }

    public long watts() {
        return targetWatts + scheduledWatts;
    }

    /** The direction in which power should not pass it, or 0. */
    public int limitedWay() {
        return atLimit ? Long.signum(targetWatts) : 0;
    }

    /**
     * The operator judges its own target, so a schedule neither widens nor narrows the band. With no target, nobody is owed
     * the narrow band of zero, and the schedule has one of its own size.
     */
    public double bandWatts(PoolSettings pool) {
        return Math.max(Pools.bandWatts(pool, targetWatts), Pools.bandWatts(pool, scheduleAlone ? scheduledWatts : 0));
    }

    /** A share of this, for a shard that is one of so many. Under a schedule their bands add up to the pool's. */
    public Aim share(long shareWatts, int shards) {
        long partWatts = scheduledWatts == 0 ? shareWatts : targetWatts / shards;
        return new Aim(partWatts, shareWatts - partWatts, scheduleAlone, atLimit, stopped);
    }
}
