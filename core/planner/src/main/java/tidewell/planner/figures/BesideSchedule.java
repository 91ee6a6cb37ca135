package tidewell.planner.figures;

import tidewell.planner.model.Figures;
import tidewell.protocol.EnergySchedule;
import tidewell.protocol.log.PoolSettings;

/**
 * A pool's figures as its operator sees them: the energy schedule is part of the baseline, and takes its power from what
 * is left for targets.
 */
public record BesideSchedule(PoolSettings pool, long scheduledWatts, long nowSecond) {
    /** A quarter-hour that is sold now begins within the next. */
    public static final int SELLING_QUARTER_MINUTES = 30;

    public static final int FOUR_HOURS_MINUTES = 240;

    public Figures figures(Figures all) {
        return new Figures(
                all.units(),
                all.answering(),
                all.deliveredWatts() - scheduledWatts,
                all.baselineWatts() + scheduledWatts,
                all.heldWatts(),
                left(all.up(), 1),
                left(all.down(), -1),
                all.makers(),
                all.suspects(),
                all.uncoveredWatts(),
                all.unread(),
                all.unreadWatts());
    }

    /** Power that the schedule frees counts while it does. A step's time and a later sale cannot rest on it. */
    private Figures.Direction left(Figures.Direction way, int sign) {
        long usedWatts = sign * scheduledWatts;
        return new Figures.Direction(
                Math.max(0, way.usableWatts() - usedWatts),
                way.firmWatts() - usedWatts,
                way.reserveWatts(),
                way.lastingWatts() - Math.max(usedWatts, mostWatts(sign, Figures.COVER_MINUTES)),
                less(way.inTimeWatts(), usedWatts),
                way.energyWattHours(),
                less(way.sellableQuarterHourWatts(), mostWatts(sign, SELLING_QUARTER_MINUTES)),
                less(way.sellableFourHoursWatts(), mostWatts(sign, FOUR_HOURS_MINUTES)),
                way.untestedWatts(),
                way.withheld());
    }

    private long mostWatts(int sign, int minutes) {
        return EnergySchedule.mostTradedWatts(pool, sign, nowSecond, nowSecond + minutes * 60L);
    }

    private static long less(long watts, long takenWatts) {
        return Math.max(0, watts - Math.max(0, takenWatts));
    }
}
