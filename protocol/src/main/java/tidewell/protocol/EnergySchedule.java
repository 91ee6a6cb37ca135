package tidewell.protocol;

import java.util.OptionalInt;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Steps;

/** The power that the desk has sold for each quarter-hour, or bought if negative. Times are of UTC. */
public final class EnergySchedule {
    public static final int LONGEST_RAMP_MILLIS = 900_000;
    private static final int DEFAULT_RAMP_MILLIS = 60_000;
    /** No ramp reaches further from its step. */
    private static final int REACH_SECONDS = LONGEST_RAMP_MILLIS / 2_000 + 1;

    private EnergySchedule() {}

    /** Whether the pool has ever been given one. */
    public static boolean exists(PoolSettings pool) {
        return steps(pool).getFromSCount() > 0;
    }

    /** The earlier settings, with all that both know to have been traded. */
    public static PoolSettings withTradesOf(PoolSettings earlier, PoolSettings later) {
        if (!exists(later) || later.getSchedule().equals(earlier.getSchedule())) {
            return earlier;
        }
        var schedule = earlier.getSchedule().toBuilder()
                .setEnergy(StepFunction.joined(steps(earlier), steps(later)))
                .clearKeptRamps();
        earlier.getSchedule().getKeptRampsList().stream()
                .filter(kept -> kept.getStepS() < steps(later).getFromS(0))
                .forEach(schedule::addKeptRamps);
        return earlier.toBuilder()
                .setSchedule(schedule.addAllKeptRamps(later.getSchedule().getKeptRampsList()))
                .build();
    }

    /** Whether the later settings have forgotten a trade of the earlier. */
    public static boolean beginsSooner(PoolSettings earlier, PoolSettings later) {
        return exists(earlier)
                && exists(later)
                && steps(earlier).getFromS(0) < steps(later).getFromS(0);
    }

    public static int rampMillis(PoolSettings pool) {
        return pool.hasScheduleRampMs() ? pool.getScheduleRampMs() : DEFAULT_RAMP_MILLIS;
    }

    /** The power to deliver. Each step is a straight ramp with its time in the middle, which keeps the energy. */
    public static long wattsAt(PoolSettings pool, long millis) {
        return wattsAt(pool, millis, rampMillis(pool));
    }

    /** The same with another ramp than the pool's, for the steps that keep none of their own. */
    public static long wattsAt(PoolSettings pool, long millis, int rampMillis) {
        int halfMillis = Math.max(1, rampMillis / 2);
        double watts = meanWatts(pool, millis - halfMillis, millis + halfMillis);
        for (Schedule.KeptRamp kept : pool.getSchedule().getKeptRampsList()) {
            long stepWatts = StepFunction.wattsAt(steps(pool), kept.getStepS())
                    - StepFunction.wattsAt(steps(pool), kept.getStepS() - 1);
            long afterMillis = millis - kept.getStepS() * 1_000;
            watts += (shareMade(afterMillis, kept.getRampMs()) - shareMade(afterMillis, rampMillis)) * stepWatts;
        }
        return Math.round(watts);
    }

    private static double shareMade(long afterStepMillis, int rampMillis) {
        return Math.clamp(0.5 + afterStepMillis / (2.0 * Math.max(1, rampMillis / 2)), 0, 1);
    }

    private static OptionalInt keptRampMillis(PoolSettings pool, long stepSecond) {
        return pool.getSchedule().getKeptRampsList().stream()
                .filter(kept -> kept.getStepS() == stepSecond)
                .mapToInt(Schedule.KeptRamp::getRampMs)
                .findFirst();
    }

    /**
     * The new ramp holds only for steps whose ramp has yet to begin, by the old length and by the new. Ramps of two lengths
     * never overlap, since their sum could pass every trade.
     */
    public static PoolSettings withRamp(PoolSettings pool, int rampMillis, long nowSecond) {
        var next = pool.toBuilder().setScheduleRampMs(rampMillis);
        if (!exists(pool)) {
            return next.build();
        }
        Schedule.Builder schedule = next.getScheduleBuilder().clearKeptRamps();
        long settledSecond = nowSecond;
        for (long stepSecond : steps(pool).getFromSList()) {
            OptionalInt kept = keptRampMillis(pool, stepSecond);
            int itsMillis = kept.orElse(rampMillis(pool));
            boolean near = stepSecond < firstUnbegunSecond(Math.max(itsMillis, rampMillis), nowSecond)
                    || stepSecond - Math.ceilDiv(rampMillis, 2_000) < settledSecond;
            if (near && (kept.isPresent() || stepSecond > nowSecond - REACH_SECONDS)) {
                var ramp = schedule.addKeptRampsBuilder().setStepS(stepSecond).setRampMs(itsMillis);
                settledSecond = Math.max(settledSecond, endSecond(ramp));
            }
        }
        return next.build();
    }

    /** From when the steps can be changed with no jump in power: a ramp begins half its length before its step. */
    public static long firstChangeableSecond(PoolSettings pool, long nowSecond) {
        long settledSecond = pool.getSchedule().getKeptRampsList().stream()
                .filter(kept -> kept.getRampMs() != rampMillis(pool))
                .mapToLong(EnergySchedule::endSecond)
                .reduce(nowSecond, Math::max);
        return firstUnbegunSecond(rampMillis(pool), settledSecond);
    }

    private static long endSecond(Schedule.KeptRampOrBuilder ramp) {
        return ramp.getStepS() + Math.ceilDiv(ramp.getRampMs(), 2_000);
    }

    private static long firstUnbegunSecond(int rampMillis, long nowSecond) {
        return nowSecond + 1 + rampMillis / 2_000;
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
