package tidewell.planner.steer;

import static tidewell.planner.survey.Forecast.STEPS;
import static tidewell.planner.survey.Forecast.STEP_SECONDS;
import static tidewell.planner.tuning.BoundTuning.HARMLESS_SHARE;
import static tidewell.planner.tuning.BoundTuning.MISTIMED_FACTOR;
import static tidewell.planner.tuning.BoundTuning.MISTIMED_STEPS;
import static tidewell.planner.tuning.BoundTuning.MOST_MISTIMED_SHARE;
import static tidewell.planner.tuning.SteeringTuning.ABANDONED_BANDS;
import static tidewell.planner.tuning.SteeringTuning.ABANDONED_SECONDS;
import static tidewell.planner.tuning.SteeringTuning.ABANDONED_WEIGHT;
import static tidewell.planner.tuning.SteeringTuning.BAND_SHARE;
import static tidewell.planner.tuning.SteeringTuning.COMMITS_PER_MOVE;
import static tidewell.planner.tuning.SteeringTuning.CORRIDOR_WEIGHT;
import static tidewell.planner.tuning.SteeringTuning.EARLY_SECONDS;
import static tidewell.planner.tuning.SteeringTuning.HEDGED_BAND_SHARE;
import static tidewell.planner.tuning.SteeringTuning.LEAD_AFTER_SECONDS;
import static tidewell.planner.tuning.SteeringTuning.LEAD_BANDS;
import static tidewell.planner.tuning.SteeringTuning.LEAD_BAND_SHARE;
import static tidewell.planner.tuning.SteeringTuning.NEGLIGIBLE_BANDS;
import static tidewell.planner.tuning.SteeringTuning.PROOF_SECONDS;
import static tidewell.planner.tuning.SteeringTuning.PROOF_WEIGHT;
import static tidewell.planner.tuning.SteeringTuning.REACH_WEIGHT;
import static tidewell.planner.tuning.SteeringTuning.STANDING_BANDS;
import static tidewell.planner.tuning.SteeringTuning.TURN_BACK_BANDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Survey;
import tidewell.planner.tuning.PoolSizes;
import tidewell.planner.tuning.SteeringRule;

/**
 * What is wanted of the pool's power over the next seconds, as a cost: stay in the corridor, reach each open target in
 * time, and otherwise be near the newest one. Power is in bands of the newest target, and counts from that target.
 */
public final class PowerCourse {

    /** Commands hardly change power up to this step. */
    private static final int LAST_FIXED_STEP = 4;

    static final int LAST_ABANDONED_STEP = (int) Math.round(ABANDONED_SECONDS / STEP_SECONDS);

    /** No shortfall to come, such as at the end of many holds, is worth unasked power now. */
    private static final double UNASKED_WEIGHT = 10 * CORRIDOR_WEIGHT;

    /** When the planned moves are made, from now. */
    private static final double[] MOVE_SECONDS = {0, 0.5, 1, 2};

    /**
     * While holds run out, revisions follow each other closely. A first move that was sized to last half a second would
     * be topped up well before then, each time, and the substitutes would run ahead of the loss.
     */
    private static final double[] CLOSE_MOVE_SECONDS = {0, 0.3, 0.6, 1, 2};

    /** Power should come to {@code level}, moving in the direction of the sign, at some step up to the last. */
    private record Reach(RecentTargets.Target target, int sign, double level, int lastStep, double weight) {}

    private final RecentTargets.Target target;
    private final double[] free = new double[STEPS + 1];
    private final double[] aim = new double[STEPS + 1];
    private final double[] low = new double[STEPS + 1];
    private final double[] high = new double[STEPS + 1];
    private final List<Reach> reaches = new ArrayList<>();
    private final double unwoundShare;
    private final double scale;
    private final int direction;
    private final double unaskedWeight;
    private final double abandonedWeight;
    private final double turnBackBands;

    /** At each step, power beyond this in that direction is unasked. */
    private final double[] unasked = new double[STEPS + 1];

    private final double[] moveSeconds;

    /** @param correctionWatts what the survey's forecast is known to leave out */
    public PowerCourse(Survey survey, RecentTargets targets, LoadUnwinding unwinding, double correctionWatts) {
        unwoundShare = unwinding.share();
        double[] forecastWatts = unwinding.matched(survey.watts());
        target = targets.newest();

        double furthest = 1;
        double[] standingWatts = survey.standingWatts();
        double[] countedWatts = new double[STEPS + 1];
        TripHedge hedge = TripHedge.of(survey, targets.lastSign());
        for (int step = 0; step <= STEPS; step++) {
            double atSeconds = survey.nowSeconds() + step * STEP_SECONDS + EARLY_SECONDS;
            free[step] = bands(forecastWatts[step] + correctionWatts);
            aim[step] = hedge.aimBands(survey.doubtfulWatts()[step] / target.bandWatts);
            double firmBands = hedge.firmBands(aim[step]);
            low[step] = bands(targets.edgeWatts(-1, BAND_SHARE, atSeconds))
                    + Math.max(aim[step], BAND_SHARE - HEDGED_BAND_SHARE)
                    + Math.max(0, firmBands);
            high[step] = bands(targets.edgeWatts(1, BAND_SHARE, atSeconds))
                    + Math.min(aim[step], HEDGED_BAND_SHARE - BAND_SHARE)
                    + Math.min(0, firmBands);
            if (survey.follows(SteeringRule.STANDING_ORDERS)) {
                double countedBands = counted(standingWatts[step] / target.bandWatts, step, survey);
                free[step] += countedBands;
                countedWatts[step] = countedBands * target.bandWatts;
            }
            furthest = Math.max(furthest, step <= LAST_FIXED_STEP ? 0 : Math.abs(free[step]));
        }
        scale = furthest;
        direction = targets.lastSign();
        unaskedWeight = survey.follows(SteeringRule.UNASKED_COST) ? UNASKED_WEIGHT : 0;
        abandonedWeight = survey.follows(SteeringRule.ABANDONED_COST) ? ABANDONED_WEIGHT : 0;
        turnBackBands = survey.follows(SteeringRule.NO_TURNING_BACK) ? TURN_BACK_BANDS : Double.POSITIVE_INFINITY;
        markUnasked(survey, targets, countedWatts, correctionWatts);
        if (survey.follows(SteeringRule.TARGET_LEAD)) {
            lead(targets, survey.nowSeconds());
        }
        stopShort(RingingOvershoot.of(survey, targets), survey.nowSeconds());
        double commitSeconds = survey.commitTime.seconds();
        double[] planned =
                Math.abs(survey.unreachable.heldWatts()) > target.bandWatts && survey.follows(SteeringRule.CLOSE_MOVES)
                        ? CLOSE_MOVE_SECONDS
                        : MOVE_SECONDS;
        moveSeconds = new double[planned.length];
        // One revision is in flight at a time, and a new target may have to wait for one.
        double gapSeconds = Math.max(
                COMMITS_PER_MOVE * commitSeconds,
                Math.max(survey.commitTime.leastGapSeconds, survey.longTickSeconds()));
        Arrays.setAll(moveSeconds, move -> commitSeconds + Math.max(planned[move], move * gapSeconds));
        for (RecentTargets.Target open : targets.open(survey.nowSeconds())) {
            if (targets.isSought(open)) {
                addReach(open, open.deadlineSeconds - EARLY_SECONDS - survey.nowSeconds(), REACH_WEIGHT);
                if (survey.follows(SteeringRule.EARLY_REACH)) {
                    addReach(open, open.deadlineSeconds - PROOF_SECONDS - survey.nowSeconds(), PROOF_WEIGHT);
                }
            }
        }
    }

    /**
     * The part of what standing orders may bring that is counted on. It holds substitutes back, and takes load off
     * trusted units. It takes none off the others, whose new orders would be as much in doubt. It is no more than the
     * target, or power would be steered past zero.
     */
    private double counted(double bands, int step, Survey survey) {
        int sign = bands > 0 ? 1 : -1;
        double toAimBands = Math.max(0, sign * (aim[step] - free[step]));
        double mostBands = Math.min(Math.abs(bands(0)), toAimBands + survey.trustedLoadWatts(sign) / target.bandWatts);
        return sign * Math.clamp(Math.abs(bands) - STANDING_BANDS, 0, mostBands);
    }

    /** A fall that is forecast, as at the end of many holds, may come a step late. That uses up the harmless room first. */
    private void markUnasked(Survey survey, RecentTargets targets, double[] countedWatts, double correctionWatts) {
        double latelyWatts = targets.latelyWatts(direction, survey.nowSeconds());
        double harmlessWatts = UnaskedEdge.harmlessWatts(survey, targets);
        for (int step = 0; step <= STEPS; step++) {
            double fallWatts = direction * (survey.watts()[Math.max(0, step - 1)] - survey.watts()[step]);
            double roomWatts = Math.clamp(harmlessWatts - fallWatts, 0, harmlessWatts);
            // Standing orders that are counted on are in the path already.
            double ifHeardWatts = direction * survey.ifHeardWatts()[step] - Math.abs(countedWatts[step]);
            double doubledWatts =
                    Math.max(mistimedWatts(survey, step), ifHeardWatts - HARMLESS_SHARE * survey.soldWatts);
            unasked[step] = bands(direction * (latelyWatts + roomWatts - doubledWatts) + correctionWatts);
        }
    }

    /** What may come twice at a step, if silent units stop later than is forecast or their substitutes start sooner. */
    private double mistimedWatts(Survey survey, int step) {
        double endingWatts = survey.unreachableWatts(Math.max(0, step - MISTIMED_STEPS))
                - survey.unreachableWatts(Math.min(STEPS, step + MISTIMED_STEPS));
        double lostWatts = Math.max(0, direction * endingWatts);
        double share = Math.min(MOST_MISTIMED_SHARE, MISTIMED_FACTOR * lostWatts / survey.soldWatts);
        return share * lostWatts * Math.min(1, (double) PoolSizes.SMALL / survey.table.rows());
    }

    /** Units take longer to start than is left until the next target, so they can set out for it before it has come. */
    private void lead(RecentTargets targets, double nowSeconds) {
        double untilSeconds = targets.nextDueSeconds() - nowSeconds;
        double lead = Math.clamp(targets.nextStepWatts() / target.bandWatts, -LEAD_BANDS, LEAD_BANDS);
        double leeway = Math.clamp(lead, -LEAD_BAND_SHARE, LEAD_BAND_SHARE);
        for (int step = STEPS; untilSeconds > 0 && step * STEP_SECONDS > untilSeconds + LEAD_AFTER_SECONDS; step--) {
            aim[step] += lead;
            low[step] = Math.min(low[step], leeway - BAND_SHARE);
            high[step] = Math.max(high[step], leeway + BAND_SHARE);
        }
    }

    /** Draws the aim, and the corridor's edge ahead, back by what ringing units will add by themselves. */
    private void stopShort(RingingOvershoot ringing, double nowSeconds) {
        for (int step = 0; step <= STEPS; step++) {
            double bands = ringing.bandsAt(nowSeconds + step * STEP_SECONDS);
            aim[step] -= bands;
            if (bands > 0) {
                high[step] = Math.max(low[step], high[step] - bands);
            } else if (bands < 0) {
                low[step] = Math.min(high[step], low[step] - bands);
            }
        }
    }

    private void addReach(RecentTargets.Target open, double withinSeconds, double weight) {
        int sign = open.stillToGo(1.5 * BAND_SHARE * open.bandWatts);
        int lastStep = Math.min(STEPS, (int) (withinSeconds / STEP_SECONDS));
        // Power that turned back from so far would be late for the newest target, and then for each one after it.
        boolean leftBehind =
                sign * (open.watts - target.watts) > turnBackBands * Math.max(open.bandWatts, target.bandWatts);
        if (sign != 0 && lastStep > 0 && !leftBehind) {
            double level = bands(open.watts - sign * BAND_SHARE * open.bandWatts);
            reaches.add(new Reach(open, sign, level, lastStep, weight));
        }
    }

    private double bands(double watts) {
        return (watts - target.watts) / target.bandWatts;
    }

    /** Power at each step if nothing is moved. */
    double[] free() {
        return free;
    }

    /** The move that would keep power in the present corridor. After a jump of the target it is none. */
    double wantedWatts() {
        return (Math.clamp(free[STEPS], low[0], high[0]) - free[STEPS]) * target.bandWatts;
    }

    /** See {@link LoadUnwinding#share}. */
    public double unwoundShare() {
        return unwoundShare;
    }

    /** When the commands of each move leave, from now. */
    double[] moveSeconds() {
        return moveSeconds;
    }

    /** How far power has to go, and at least one band. Costs that are divided by it grow in step with the move. */
    public double scale() {
        return scale;
    }

    /** Whether power would leave the corridor or miss a target, at a time that a command could still change. */
    public boolean needsSteering() {
        for (int step = LAST_FIXED_STEP - 1; step <= STEPS / 2; step++) {
            if (Math.abs(outside(free, step)) > NEGLIGIBLE_BANDS) {
                return true;
            }
        }
        for (Reach reach : reaches) {
            if (reach.lastStep < STEPS / 2 && gap(reach, free) > NEGLIGIBLE_BANDS) {
                return true;
            }
        }
        return false;
    }

    /** How far a path goes beyond the share of the band that steering keeps to, in band-seconds, or falls short. */
    double risk(double[] path) {
        double risk = 0;
        for (int step = 0; step <= STEPS; step++) {
            risk += STEP_SECONDS * Math.abs(outside(path, step));
        }
        for (Reach reach : reaches) {
            risk += reach.weight == REACH_WEIGHT ? Math.max(0, gap(reach, path)) : 0;
        }
        return risk;
    }

    /** Stops trying for older targets that this path still misses, and says whether there were any. */
    boolean giveUp(double[] path) {
        List<RecentTargets.Target> lost = new ArrayList<>();
        for (Reach reach : reaches) {
            if (reach.weight == REACH_WEIGHT
                    && reach.target != target
                    && gap(reach, path) * target.bandWatts > 1.5 * reach.target.bandWatts) {
                lost.add(reach.target);
            }
        }
        return !lost.isEmpty() && reaches.removeIf(reach -> lost.contains(reach.target));
    }

    /** The cost of a path. Half its slope and a curvature at each step are written too, for the solver. */
    double cost(double[] path, double[] slope, double[] curvature) {
        double cost = 0;
        for (int step = 0; step <= STEPS; step++) {
            // What lies far ahead will be planned again, with more moves and better knowledge.
            double weight = STEP_SECONDS * Math.min(1, 2.2 - 2.0 * step / STEPS);
            double off = path[step] - aim[step];
            cost += weight / scale * off * off;
            slope[step] = weight / scale * off;
            curvature[step] = weight / scale;
            cost += penalty(outside(path, step), weight * CORRIDOR_WEIGHT, step, slope, curvature);
            double beyond = direction * Math.max(0, direction * (path[step] - unasked[step]));
            cost += penalty(beyond, weight * unaskedWeight, step, slope, curvature);
        }
        for (Reach reach : reaches) {
            double gap = Math.max(0, gap(reach, path));
            cost += penalty(-reach.sign * gap, reach.weight, nearestStep(reach, path), slope, curvature);
        }
        return cost;
    }

    /** The cost of a path on which no revision follows for the length of a failover: what it overshoots. */
    double abandonedCost(double[] path, double[] slope, double[] curvature) {
        double cost = 0;
        for (int step = 0; step <= LAST_ABANDONED_STEP; step++) {
            slope[step] = curvature[step] = 0;
            double beyond = outside(path, step);
            if (Math.abs(beyond) > ABANDONED_BANDS) {
                double least = Math.min(low[step], bands(0)) - ABANDONED_BANDS;
                double most = Math.max(high[step], bands(0)) + ABANDONED_BANDS;
                cost += penalty(
                        path[step] - Math.clamp(path[step], least, most),
                        STEP_SECONDS * abandonedWeight,
                        step,
                        slope,
                        curvature);
            }
        }
        return cost;
    }

    /** Quadratic up to a band and linear beyond, so that a miss that cannot be helped does not outweigh all else. */
    private static double penalty(double excess, double weight, int step, double[] slope, double[] curvature) {
        if (excess == 0) {
            return 0;
        }
        double root = Math.sqrt(1 + excess * excess);
        slope[step] += weight * excess / root;
        curvature[step] += weight / root;
        return 2 * weight * (root - 1);
    }

    private double outside(double[] path, int step) {
        return path[step] > high[step] ? path[step] - high[step] : path[step] < low[step] ? path[step] - low[step] : 0;
    }

    private static double gap(Reach reach, double[] path) {
        return reach.sign * (reach.level - path[nearestStep(reach, path)]);
    }

    /** The step at which the path comes furthest. If it falls short, only the last can be improved with no haste. */
    private static int nearestStep(Reach reach, double[] path) {
        int nearest = reach.lastStep;
        for (int step = 0; step < reach.lastStep; step++) {
            if (reach.sign * (path[step] - reach.level) >= 0) {
                nearest = step;
            }
        }
        return nearest;
    }
}
