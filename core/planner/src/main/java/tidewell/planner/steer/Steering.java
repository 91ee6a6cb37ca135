package tidewell.planner.steer;

import static tidewell.planner.survey.Forecast.STEPS;

import java.util.Arrays;
import java.util.List;

/**
 * Chooses how far to move each tier now. It looks for the cheapest few moves of each over the next seconds, by
 * Gauss-Newton steps, and only the first is made: the rest are planned again when their time comes.
 */
public final class Steering {
    private static final int MAX_ITERATIONS = 25;
    private static final int MAX_HALVINGS = 8;
    private static final double CONVERGED = 0.002;
    private static final double ALLOCATION_WEIGHT = 20;

    /** No deadline outweighs the bound on {@link OverdriveLimit}. */
    private static final double OVERDRIVE_WEIGHT = 300;

    /** A step that could gain no more than this share of the cost is rounding. */
    private static final double NO_GAIN = 1e-9;

    /** A curvature that is off by less than this share leads to the same minimum, and about as soon. */
    private static final double SAME_CURVATURE = 0.2;

    private final PowerCourse course;
    private final BoxedQuadratic problem;
    private final int sign;
    private final double furthestBands;
    private final boolean[] atFurthest;
    private final int count;
    private final int size;

    private List<TierLever> levers;

    /** The sum of the first moves should lie between these. */
    private double leastSum;

    private double mostSum;

    /** At each step, how power changes with the offsets of the moves that have begun to show. */
    private final double[][] effects;

    // What the problem's curvature was made from. Most iterations change it at a few steps or at none.
    private final double[] takenCurvature = new double[STEPS + 1];
    private final double[] takenSumWeights;
    private boolean takenAbandonment;

    private final double[] path = new double[STEPS + 1];
    private final double[] slope = new double[STEPS + 1];
    private final double[] curvature = new double[STEPS + 1];

    // The same if nothing follows the first moves, as when the coordinator is lost.
    private final double[] abandonedPath = new double[STEPS + 1];
    private final double[] abandonedSlope = new double[STEPS + 1];
    private final double[] abandonedCurvature = new double[STEPS + 1];

    /** For each move and then each lever, how far the tier then is from its present level. */
    private double[] offsets;

    /** The first move of each lever, and the {@link PowerCourse#risk} of the path that they begin. */
    public record Moves(double[] bands, double risk) {
        public double sum() {
            double sum = 0;
            for (double move : bands) {
                sum += move;
            }
            return sum;
        }

        /** The same, whichever way each goes. */
        public double size() {
            double sum = 0;
            for (double move : bands) {
                sum += Math.abs(move);
            }
            return sum;
        }
    }

    /** For these levers, or the same with other bounds. No move takes their sum past {@code furthestBands}, in the direction of the sign. */
    public Steering(PowerCourse course, List<TierLever> levers, int sign, double furthestBands) {
        this.sign = sign;
        this.furthestBands = furthestBands;
        atFurthest = new boolean[course.moveSeconds().length];
        takenSumWeights = new double[course.moveSeconds().length];
        this.course = course;
        this.levers = levers;
        count = levers.size();
        size = count * course.moveSeconds().length;
        problem = new BoxedQuadratic(size);
        offsets = new double[size];
        effects = new double[STEPS + 1][];
        for (int step = 0; step <= STEPS; step++) {
            int shown = 0;
            for (int lever = 0; lever < count; lever++) {
                shown = Math.max(shown, levers.get(lever).answer().movesShown(step));
            }
            effects[step] = new double[shown * count];
        }
    }

    /** The first moves are kept near a sum between these two, in bands. */
    public Moves solve(List<TierLever> bounded, double leastBands, double mostBands) {
        levers = bounded;
        leastSum = leastBands;
        mostSum = mostBands;
        for (int i = 0; i < size; i++) {
            offsets[i] = i < count ? levers.get(i).within(0) : offsets[i - count];
        }
        descend();
        if (course.giveUp(path)) {
            descend();
        }
        return new Moves(Arrays.copyOf(offsets, count), course.risk(path));
    }

    private void descend() {
        double cost = cost(offsets);
        for (int iteration = 0; iteration < MAX_ITERATIONS; iteration++) {
            double[] step = newtonStep();
            if (problem.mostGain(step) <= NO_GAIN * cost) {
                return;
            }
            double[] trial = new double[size];
            double trialCost = Double.POSITIVE_INFINITY;
            for (int halvings = 0; halvings < MAX_HALVINGS && !(trialCost < cost); halvings++) {
                double share = Math.scalb(1.0, -halvings);
                for (int i = 0; i < size; i++) {
                    trial[i] = offsets[i] + share * step[i];
                }
                trialCost = cost(trial);
            }
            if (!(trialCost < cost)) {
                cost(offsets);
                return;
            }
            offsets = trial;
            if (cost - trialCost < CONVERGED * trialCost) {
                return;
            }
            cost = trialCost;
        }
    }

    /** Leaves the path of these offsets, and the slope and curvature of its cost, in the fields. */
    private double cost(double[] trial) {
        System.arraycopy(course.free(), 0, path, 0, path.length);
        System.arraycopy(course.free(), 0, abandonedPath, 0, path.length);
        double cost = ALLOCATION_WEIGHT * Math.pow(sumExcess(trial), 2);
        for (int from = 0; from < size; from += count) {
            cost += OVERDRIVE_WEIGHT * Math.pow(overdriven(trial, from), 2);
        }
        for (int lever = 0; lever < count; lever++) {
            levers.get(lever).answer().addResponse(trial, lever, count, path);
            levers.get(lever).abandoned().addResponse(trial, lever, count, abandonedPath);
            double weight = effortWeight(lever);
            for (int at = lever; at < size; at += count) {
                cost += weight * effort(trial, at) * effort(trial, at);
            }
        }
        return cost
                + course.cost(path, slope, curvature)
                + course.abandonedCost(abandonedPath, abandonedSlope, abandonedCurvature);
    }

    private double effort(double[] trial, int at) {
        return trial[at] - (at < count ? levers.get(at).drift() : trial[at - count]);
    }

    private double effortWeight(int lever) {
        return levers.get(lever).effortWeight() / course.scale();
    }

    private double sumExcess(double[] trial) {
        double sum = sum(trial, 0);
        return sum - Math.clamp(sum, leastSum, mostSum);
    }

    private double overdriven(double[] trial, int from) {
        return sign * Math.max(0, sign * (sum(trial, from) - furthestBands));
    }

    /** Of the move whose offsets begin at this place. */
    private double sum(double[] trial, int from) {
        double sum = 0;
        for (int at = from; at < from + count; at++) {
            sum += trial[at];
        }
        return sum;
    }

    /** It comes after the cost of the present offsets. */
    private double[] newtonStep() {
        Arrays.fill(atFurthest, false);
        holdAtFurthest(new double[size]);
        double[] step = minimum();
        while (holdAtFurthest(step)) {
            step = minimum();
        }
        return step;
    }

    /** A step that took no account of the bound would be halved to nothing at it. Says whether this one finds it anew. */
    private boolean holdAtFurthest(double[] step) {
        boolean found = false;
        for (int move = 0; move < atFurthest.length; move++) {
            double sum = sum(offsets, move * count) + sum(step, move * count);
            if (!atFurthest[move] && sign * (sum - furthestBands) > 0) {
                atFurthest[move] = found = true;
            }
        }
        return found;
    }

    private double[] minimum() {
        boolean abandonment = false;
        for (int step = 0; step <= PowerCourse.LAST_ABANDONED_STEP; step++) {
            abandonment |= abandonedCurvature[step] != 0;
        }
        if (takeEffects() || takenAbandonment) {
            startAfresh();
        }
        takenAbandonment = abandonment;
        problem.clearSlope();
        addCourse();
        for (int move = 0; move < takenSumWeights.length; move++) {
            addSum(move);
        }
        for (int lever = 0; lever < count; lever++) {
            addEffort(lever);
        }
        if (abandonment) {
            addAbandonment();
        }
        return problem.minimum();
    }

    /** Says whether any has changed. */
    private boolean takeEffects() {
        boolean changed = false;
        for (int lever = 0; lever < count; lever++) {
            TierResponse answer = levers.get(lever).answer();
            if (answer.hasNewEffects()) {
                answer.writeEffects(effects, lever, count);
                changed = true;
            }
        }
        return changed;
    }

    /** Leaves only the curvature of effort, which never changes. */
    private void startAfresh() {
        problem.clear();
        Arrays.fill(takenCurvature, 0);
        Arrays.fill(takenSumWeights, 0);
        for (int at = 0; at < size; at++) {
            double weight = effortWeight(at % count);
            problem.addCurvature(at, at, weight);
            if (at >= count) {
                problem.addCurvature(at - count, at - count, weight);
                problem.addCurvature(at, at - count, -weight);
            }
        }
    }

    private void addCourse() {
        double[] added = new double[STEPS + 1];
        for (int step = 0; step <= STEPS; step++) {
            problem.addSlopes(effects[step], slope[step]);
            if (Math.abs(curvature[step] - takenCurvature[step]) > SAME_CURVATURE * takenCurvature[step]) {
                added[step] = curvature[step] - takenCurvature[step];
                takenCurvature[step] = curvature[step];
            }
        }
        problem.addCurvatures(effects, added);
    }

    private void addSum(int move) {
        int from = move * count;
        double excess = move == 0 ? sumExcess(offsets) : 0;
        double overdriven = atFurthest[move] ? sum(offsets, from) - furthestBands : 0;
        double weight = (excess == 0 ? 0 : ALLOCATION_WEIGHT) + (atFurthest[move] ? OVERDRIVE_WEIGHT : 0);
        for (int at = from; at < from + count; at++) {
            problem.addSlope(at, ALLOCATION_WEIGHT * excess + OVERDRIVE_WEIGHT * overdriven);
            for (int other = from; other <= at && weight != takenSumWeights[move]; other++) {
                problem.addCurvature(at, other, weight - takenSumWeights[move]);
            }
        }
        takenSumWeights[move] = weight;
    }

    private void addEffort(int lever) {
        double weight = effortWeight(lever);
        for (int at = lever; at < size; at += count) {
            problem.bound(
                    at,
                    levers.get(lever).least() - offsets[at],
                    levers.get(lever).most() - offsets[at]);
            problem.addSlope(at, weight * effort(offsets, at));
            if (at >= count) {
                problem.addSlope(at - count, -weight * effort(offsets, at));
            }
        }
    }

    private void addAbandonment() {
        double[][] rows = new double[PowerCourse.LAST_ABANDONED_STEP + 1][count];
        for (int lever = 0; lever < count; lever++) {
            levers.get(lever).abandoned().writeEffects(rows, lever, count);
        }
        for (int step = 0; step < rows.length; step++) {
            problem.addSlopes(rows[step], abandonedSlope[step]);
        }
        problem.addCurvatures(rows, abandonedCurvature);
    }
}
