package tidewell.protocol;

import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Steps;

/** The power that a pool has sold for some time, each way. Both are positive or zero. */
public record Award(long upWatts, long downWatts) {
    public static final int QUARTER_SECONDS = 900;

    /** A pool covers an award only if it can go on for this long, by when a trade can mend its charge. */
    public static final int COVER_MINUTES = 45;

    /** More than any target, and safe to add to. */
    public static final Award NO_LIMIT = new Award(Long.MAX_VALUE / 2, Long.MAX_VALUE / 2);

    /** What a pool's targets are cut to. */
    public static Award limiting(PoolSettings pool, long second) {
        return pool.getLimitToAward() ? at(pool, second) : NO_LIMIT;
    }

    /** Until its first award begins, a pool has sold {@code sold_w} each way. From then on only awards count. */
    public static Award at(PoolSettings pool, long second) {
        Schedule schedule = pool.getSchedule();
        return haveBegun(pool, second)
                ? new Award(
                        StepFunction.wattsAt(schedule.getUp(), second),
                        StepFunction.wattsAt(schedule.getDown(), second))
                : new Award(pool.getSoldW(), pool.getSoldW());
    }

    public static boolean haveBegun(PoolSettings pool, long second) {
        return hasBegun(pool.getSchedule().getUp(), second)
                || hasBegun(pool.getSchedule().getDown(), second);
    }

    private static boolean hasBegun(Steps steps, long second) {
        return steps.getFromSCount() > 0 && steps.getFromS(0) <= second;
    }

    /** The most each way from one moment to a later one. Ahead of now, awards change only on the quarter-hour. */
    public static Award most(PoolSettings pool, long fromSecond, long toSecond) {
        Award most = at(pool, fromSecond);
        for (long quarter = fromSecond / QUARTER_SECONDS + 1; quarter * QUARTER_SECONDS <= toSecond; quarter++) {
            Award then = at(pool, quarter * QUARTER_SECONDS);
            most = new Award(Math.max(most.upWatts, then.upWatts), Math.max(most.downWatts, then.downWatts));
        }
        return most;
    }

    public boolean isNothing() {
        return upWatts == 0 && downWatts == 0;
    }

    /** As much of a target as lies within this award. */
    public long limit(long targetWatts) {
        return Math.clamp(targetWatts, -downWatts, upWatts);
    }
}
