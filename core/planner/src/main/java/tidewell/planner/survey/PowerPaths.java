package tidewell.planner.survey;

import static tidewell.planner.survey.Forecast.STEPS;
import static tidewell.planner.survey.Forecast.STEP_SECONDS;

import java.util.Arrays;
import tidewell.planner.estimate.Decay;
import tidewell.planner.estimate.TauClass;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.Trajectory;

/**
 * Where the power of the steered units goes, as a running sum: their goals, and how far they are from them.
 *
 * <p>Most only settle, and those that settle alike share one gap. The path of one that is {@link UnitTable#MOVING} is drawn
 * when it changes, at steps of the clock that all share, and kept so that it can be taken out again.
 */
final class PowerPaths {
    /** A forecast lies between so many steps of the clock. */
    private static final int LEAST_STEPS = STEPS + 2;

    private static final int MOST_STEPS = 64;
    private static final double[] TAUS_PER_SECOND = new double[TauClass.COUNT];
    private static final double[] KEPT_PER_STEP = new double[TauClass.COUNT];

    static {
        Arrays.setAll(TAUS_PER_SECOND, tauClass -> 1 / TauClass.seconds(tauClass));
        Arrays.setAll(KEPT_PER_STEP, tauClass -> Math.exp(-STEP_SECONDS * TAUS_PER_SECOND[tauClass]));
    }

    private final UnitTable table;
    private final RunningTally goalWatts = new RunningTally(1);

    // By the class of settling time, the summed gap and when it was that large. Rounding dies away with it.
    private final double[] gapWatts = new double[TauClass.COUNT];
    private final double[] gapSeconds = new double[TauClass.COUNT];

    /** The summed gap of the moving units, at each step of the clock from the newest that any was drawn or read at. */
    private final double[] movingWatts = new double[MOST_STEPS];

    private long newestStep;

    /** Each unit's gaps, as shares of its nameplate in half precision. */
    private short[] drawn = {};

    private final double[] samples = new double[MOST_STEPS];

    PowerPaths(UnitTable table) {
        this.table = table;
    }

    /** For a unit that has been taken out, and whose goal is written. The path lasts until its next report, if it can. */
    void draw(TrackedUnit unit, Trajectory trajectory, double nowSeconds) {
        advanceTo(nowSeconds);
        int slot = unit.slot;
        if (drawn.length <= slot * MOST_STEPS) {
            drawn = Arrays.copyOf(drawn, table.room() * MOST_STEPS);
        }
        double waitSeconds = table.seconds(slot, UnitTable.ANSWERS_UNTIL) - nowSeconds;
        int steps =
                waitSeconds < 0 ? MOST_STEPS : (int) Math.min(MOST_STEPS, LEAST_STEPS + 1 + waitSeconds / STEP_SECONDS);
        trajectory.span(unit.watts(), unit.link.reportSeconds(), Double.POSITIVE_INFINITY);
        trajectory.moving(unit.wattsPerSecond());
        unit.response.sample(trajectory, (double) newestStep * STEP_SECONDS, STEP_SECONDS, samples, steps);
        double goal = table.value(slot, UnitTable.GOAL_WATTS);
        double perWatt = 1.0 / table.value(slot, UnitTable.NAMEPLATE_WATTS);
        for (int step = 0; step < steps; step++) {
            drawn[slot * MOST_STEPS + step] = Float.floatToFloat16((float) ((samples[step] - goal) * perWatt));
        }
        table.putPath(slot, newestStep, steps);
    }

    /** The same, but it gets an empty path. */
    void drop(int slot) {
        table.putPath(slot, newestStep, 0);
    }

    /** Until when the path of a moving unit reaches to the end of a forecast. */
    double lastsUntilSeconds(int slot) {
        return (double) (newestStep - age(slot) + table.pathSteps(slot) - STEPS - 1) * STEP_SECONDS;
    }

    /** Reads a little from each part of a path. */
    double touch(int slot) {
        int at = slot * MOST_STEPS;
        return at < drawn.length ? drawn[at] + drawn[at + MOST_STEPS / 2] + drawn[at + MOST_STEPS - 1] : 0;
    }

    private int age(int slot) {
        return (int) newestStep - table.pathStart(slot);
    }

    /** Puts a unit in, or with a sign of -1 takes it out. */
    void count(int slot, int sign) {
        double goal = table.value(slot, UnitTable.GOAL_WATTS);
        goalWatts.add(0, sign, goal);
        if (table.is(slot, UnitTable.MOVING)) {
            countDrawn(slot, sign);
            return;
        }
        int tauClass = table.tauClass(slot);
        double watts = sign * (table.value(slot, UnitTable.METERED_WATTS) - goal);
        double seconds = table.seconds(slot, UnitTable.REPORTED);
        double taus = (seconds - gapSeconds[tauClass]) * TAUS_PER_SECOND[tauClass];
        if (taus > 0) {
            gapWatts[tauClass] = gapWatts[tauClass] * Decay.after(taus) + watts;
            gapSeconds[tauClass] = seconds;
        } else {
            gapWatts[tauClass] += watts * Decay.after(-taus);
        }
    }

    private void countDrawn(int slot, int sign) {
        double watts = sign * table.value(slot, UnitTable.NAMEPLATE_WATTS);
        int first = slot * MOST_STEPS + age(slot);
        for (int step = 0, steps = table.pathSteps(slot) - age(slot); step < steps; step++) {
            movingWatts[step] += watts * Float.float16ToFloat(drawn[first + step]);
        }
    }

    private void advanceTo(double seconds) {
        long step = (long) Math.floor(seconds * (1 / STEP_SECONDS));
        if (step > newestStep) {
            int passed = (int) Math.min(MOST_STEPS, step - newestStep);
            System.arraycopy(movingWatts, passed, movingWatts, 0, MOST_STEPS - passed);
            Arrays.fill(movingWatts, MOST_STEPS - passed, MOST_STEPS, 0);
            newestStep = step;
        }
    }

    /** One steered unit's part of the first of the last {@link #watts}, which were of this time. */
    double wattsOf(int slot, double nowSeconds) {
        double goal = table.value(slot, UnitTable.GOAL_WATTS);
        if (!table.is(slot, UnitTable.MOVING)) {
            double seconds = Math.max(0, nowSeconds - table.seconds(slot, UnitTable.REPORTED));
            double leftShare = Decay.after(seconds * TAUS_PER_SECOND[table.tauClass(slot)]);
            return goal + leftShare * (table.value(slot, UnitTable.METERED_WATTS) - goal);
        }
        if (age(slot) + 1 >= table.pathSteps(slot)) {
            return goal;
        }
        double before = Float.float16ToFloat(drawn[slot * MOST_STEPS + age(slot)]);
        double after = Float.float16ToFloat(drawn[slot * MOST_STEPS + age(slot) + 1]);
        return goal
                + table.value(slot, UnitTable.NAMEPLATE_WATTS) * (before + pastSteps(nowSeconds) * (after - before));
    }

    private double pastSteps(double nowSeconds) {
        return Math.max(0, nowSeconds * (1 / STEP_SECONDS) - (double) newestStep);
    }

    /** At each step of a forecast. */
    double[] watts(double nowSeconds) {
        advanceTo(nowSeconds);
        double past = pastSteps(nowSeconds);
        double[] watts = new double[STEPS + 1];
        for (int step = 0; step <= STEPS; step++) {
            watts[step] = goalWatts.get(0) + movingWatts[step] + past * (movingWatts[step + 1] - movingWatts[step]);
        }
        for (int tauClass = 0; tauClass < TauClass.COUNT; tauClass++) {
            double taus = Math.max(0, nowSeconds - gapSeconds[tauClass]) * TAUS_PER_SECOND[tauClass];
            double gap = gapWatts[tauClass] * Decay.after(taus);
            for (int step = 0; step <= STEPS && Math.abs(gap) > 0.1; step++) {
                watts[step] += gap;
                gap *= KEPT_PER_STEP[tauClass];
            }
        }
        return watts;
    }
}
