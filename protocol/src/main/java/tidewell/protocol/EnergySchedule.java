package tidewell.protocol;

import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Steps;

/** The power that the desk has sold for each quarter-hour, or bought if negative. Times are of UTC. */
public final class EnergySchedule {
    private static final int DEFAULT_RAMP_MILLIS = 60_000;

    private EnergySchedule() {}

    /** Whether the pool has ever been given one. */
    public static boolean exists(PoolSettings pool) {
        return steps(pool).getFromSCount() > 0;
    }

    public static int rampMillis(PoolSettings pool) {
        return pool.hasScheduleRampMs() ? pool.getScheduleRampMs() : DEFAULT_RAMP_MILLIS;
    }

    /** The power to deliver. Each step is a straight ramp with its time in the middle, which keeps the energy. */
    public static long wattsAt(PoolSettings pool, long millis) {
        return wattsAt(pool, millis, rampMillis(pool));
    }

    /** The same with another ramp than the pool's. */
    public static long wattsAt(PoolSettings pool, long millis, int rampMillis) {
        int halfMillis = Math.max(1, rampMillis / 2);
        return Math.round(meanWatts(pool, millis - halfMillis, millis + halfMillis));
    }

    /** Of the steps as they were traded, from one moment to a later one. */
    public static double meanWatts(PoolSettings pool, long fromMillis, long toMillis) {
        Steps steps = steps(pool);
        int first = StepFunction.stepAt(steps, Math.floorDiv(fromMillis, 1_000));
        long watts = first < 0 ? 0 : steps.getWatts(first);
        double mean = (double) watts;
        for (int step = first + 1; step < steps.getFromSCount() && steps.getFromS(step) * 1_000 < toMillis; step++) {
            double share = (double) (toMillis - steps.getFromS(step) * 1_000) / (toMillis - fromMillis);
            mean += share * (steps.getWatts(step) - watts);
            watts = steps.getWatts(step);
        }
        return mean;
    }

    /** How far the schedule goes in the direction of the sign between two moments, with the ramps of the steps around them. Negative if it keeps to the other. */
    public static long mostWatts(PoolSettings pool, int sign, long fromSecond, long toSecond) {
        long rampsWatts = Math.max(sign * wattsAt(pool, fromSecond * 1_000), sign * wattsAt(pool, toSecond * 1_000));
        return Math.max(rampsWatts, mostTradedWatts(pool, sign, fromSecond, toSecond));
    }

    /** The same of the steps as they were traded. */
    public static long mostTradedWatts(PoolSettings pool, int sign, long fromSecond, long toSecond) {
        Steps steps = steps(pool);
        long most = sign * StepFunction.wattsAt(steps, fromSecond);
        for (int step = StepFunction.stepAt(steps, fromSecond) + 1;
                step < steps.getFromSCount() && steps.getFromS(step) <= toSecond;
                step++) {
            most = Math.max(most, sign * steps.getWatts(step));
        }
        return most;
    }

    private static Steps steps(PoolSettings pool) {
        return pool.getSchedule().getEnergy();
    }
}
