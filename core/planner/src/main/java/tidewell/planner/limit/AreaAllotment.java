package tidewell.planner.limit;

import java.util.List;
import tidewell.planner.tuning.SteeringTuning;
import tidewell.protocol.AreaLimits;
import tidewell.protocol.StepFunction;
import tidewell.protocol.log.AreaLimit;
import tidewell.protocol.log.Steps;

/**
 * What one planner's units may deliver of an area's limit, one way. It is their part of the pool's by their ratings, so it
 * goes with a unit to a shard or into a trial. What the log's other planners still hold of that part comes off. Times are
 * seconds of UTC.
 */
public final class AreaAllotment {
    /** A limit is kept from so long before it begins: the longest hold of a unit that falls silent, and a slow unit's fall. */
    public static final double EARLY_SECONDS = 13;

    /** Before that the load leaves the area over this time, so that slow units elsewhere keep up. */
    private static final double SHEDDING_SECONDS = 12;

    /** No load is added beyond a limit that begins within this time. */
    private static final double AHEAD_SECONDS = EARLY_SECONDS + SHEDDING_SECONDS;

    /** A released unit may rest so long before it is back at its baseline. A limit with no room for that is kept earlier. */
    private static final double RESTING_SECONDS = 40;

    /** What the grid bears beyond a limit. The errors of more than a few dozen units are within it. */
    static final double TOLERATED_SHARE = 0.03;

    private final AreaLimit.Side side;
    private final Steps limit;
    private final double share;
    private final double ratedWatts;

    /**
     * An inverter rounds its setpoint, and stops when its baseline wanders to where the total is under its minimum. Such errors
     * add as squares over the whole area, and this is these units' part.
     */
    private final double errorWatts;

    private double keptSeconds;
    private List<Occupancy.Use> others = List.of();

    /** For so many active units, with these ratings. */
    public AreaAllotment(AreaLimit.Side side, int units, double ratedWatts) {
        this.side = side;
        this.ratedWatts = ratedWatts;
        limit = side.getLimit();
        share = shareOf(side, ratedWatts);
        errorWatts = SteeringTuning.PRUDENT_MIN_WATTS * Math.sqrt(share * units);
    }

    /** How much of the area's limit active units with these ratings earn. */
    public static double shareOf(AreaLimit.Side side, double ratedWatts) {
        return side.getPart() * Math.min(1, ratedWatts / (double) Math.max(1, side.getRatedW()));
    }

    public void beside(List<Occupancy.Use> otherPlanners) {
        others = otherPlanners;
    }

    /** A setpoint may outlast its hold by so much, and each limit is kept that much earlier. */
    public void outlastedBy(double seconds) {
        keptSeconds = seconds;
    }

    /** It is infinite if there is no limit. */
    public double wattsAt(double second) {
        int step = firstStep(second);
        return beginsBy(step, second) ? roomWatts(step, false) : Double.POSITIVE_INFINITY;
    }

    /** The least that load may be raised to, from a time on and for so long. */
    public double leastWatts(double fromSecond, double forSeconds) {
        double watts = Double.POSITIVE_INFINITY;
        double toSecond = fromSecond + forSeconds + AHEAD_SECONDS;
        for (int step = firstStep(fromSecond); beginsBy(step, toSecond + RESTING_SECONDS + keptSeconds); step++) {
            watts = dueSecond(step) <= toSecond ? Math.min(watts, roomWatts(step, beginsBy(step, fromSecond))) : watts;
        }
        return watts;
    }

    /** The most load that may stay on. It comes down to a new limit as a ramp. */
    public double bearableWatts(double second) {
        double watts = Double.POSITIVE_INFINITY;
        for (int step = firstStep(second);
                beginsBy(step, second + AHEAD_SECONDS + RESTING_SECONDS + keptSeconds);
                step++) {
            double leftShare = Math.max(0, dueSecond(step) - EARLY_SECONDS - second) / SHEDDING_SECONDS;
            double roomWatts = roomWatts(step, false);
            watts = Math.min(watts, roomWatts + leftShare * Math.max(0, ratedWatts - roomWatts));
        }
        return watts;
    }

    private double dueSecond(int step) {
        return (double) limit.getFromS(step) - keptSeconds - (watts(step) <= errorWatts ? RESTING_SECONDS : 0);
    }

    private int firstStep(double second) {
        return Math.max(0, StepFunction.stepAt(limit, (long) second));
    }

    private boolean beginsBy(int step, double second) {
        return step < limit.getFromSCount() && (double) limit.getFromS(step) <= second;
    }

    /**
     * Other planners take off what they can steer, so that forces no load off here.
     *
     * @param toRaiseNow they may not have done so yet
     */
    private double roomWatts(int step, boolean toRaiseNow) {
        double watts = watts(step);
        for (Occupancy.Use theirs : others) {
            double heldWatts = toRaiseNow ? theirs.loadWatts() : theirs.unseenWatts();
            watts -= Math.max(0, heldWatts - shareOf(side, theirs.ratedWatts()) * (double) limit.getWatts(step));
        }
        return Math.max(0, watts);
    }

    private double watts(int step) {
        if (limit.getWatts(step) == AreaLimits.NONE) {
            return Double.POSITIVE_INFINITY;
        }
        double watts = share * (double) limit.getWatts(step);
        return Math.clamp((1 + TOLERATED_SHARE) * watts - errorWatts, 0, watts);
    }
}
