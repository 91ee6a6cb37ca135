package tidewell.planner.survey;

import java.util.Arrays;
import java.util.stream.IntStream;
import tidewell.planner.estimate.Schedule;
import tidewell.planner.estimate.TauClass;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.Trajectory;
import tidewell.planner.estimate.UnitResponse;

/**
 * The summed power of some units over the next seconds, made anew by each survey. Units that settle alike share one
 * first-order filter, so adding a unit costs one deposit for each step of its setpoint, however long the horizon.
 */
public final class Forecast {
    public static final double STEP_SECONDS = 0.1;

    /** The forecast has a value for now and for each of this many steps after it. */
    public static final int STEPS = 40;

    /** The filters start this many steps ago, since each unit is known only as of its last report. */
    private static final int PAST_STEPS = 15;

    private static final int BINS = PAST_STEPS + STEPS + 2;

    /** By the class of settling time, the share of its gap that a filter closes in a step. */
    private static final double[] SETTLING = IntStream.range(0, TauClass.COUNT)
            .mapToDouble(tauClass -> -Math.expm1(-STEP_SECONDS / TauClass.seconds(tauClass)))
            .toArray();

    // Most forecasts of a pool stay empty, so these get their room at the first deposit.
    private double[] jumps = {};
    private double[] bends = {};

    /** A bit for each class that has a deposit. */
    private long used;

    private final double[] swing = new double[STEPS + 1];
    private final double[] swingingWatts = new double[STEPS + 1];
    private final Pen pen = new Pen();
    private double startSeconds;
    private double startWatts;

    void clear(double nowSeconds) {
        startSeconds = nowSeconds - PAST_STEPS * STEP_SECONDS;
        startWatts = 0;
        Arrays.fill(swingingWatts, 0);
        for (; used != 0; used &= used - 1) {
            int row = Long.numberOfTrailingZeros(used) * BINS;
            Arrays.fill(jumps, row, row + BINS, 0);
            Arrays.fill(bends, row, row + BINS, 0);
        }
    }

    /** Where the bins of a class begin. */
    private int use(int tauClass) {
        if (jumps.length == 0) {
            jumps = new double[TauClass.COUNT * BINS];
            bends = new double[TauClass.COUNT * BINS];
        }
        used |= 1L << tauClass;
        return tauClass * BINS;
    }

    /** Whether a unit rings, and is on the move. No first-order filter can stand for that. */
    static boolean isSwinging(TrackedUnit unit, Trajectory trajectory) {
        if (!unit.kind.rings()) {
            return false;
        }
        int last = trajectory.schedule.steps() - 1;
        double wayWatts = Math.abs(trajectory.goalWatts(last, unit.response.gain()) - unit.watts());
        return trajectory.schedule.stepAt(unit.link.reportSeconds() - unit.response.deadSeconds()) < last
                || wayWatts + unit.response.coastWatts(unit.wattsPerSecond()) > 3 * unit.response.noiseWatts();
    }

    private void addSwinging(TrackedUnit unit, Trajectory trajectory) {
        trajectory.span(unit.watts(), unit.link.reportSeconds(), Double.POSITIVE_INFINITY);
        trajectory.moving(unit.wattsPerSecond());
        unit.response.sample(trajectory, startSeconds + PAST_STEPS * STEP_SECONDS, STEP_SECONDS, swing, STEPS + 1);
        for (int step = 0; step <= STEPS; step++) {
            swingingWatts[step] += swing[step];
        }
    }

    /** Adds a unit that had this power at a time, and follows the trajectory's schedule and limits from then on. */
    public void add(TrackedUnit unit, Trajectory trajectory, double fromWatts, double fromSeconds) {
        if (isSwinging(unit, trajectory)) {
            addSwinging(unit, trajectory);
        } else {
            add(unit.response, trajectory, fromWatts, fromSeconds);
        }
    }

    void add(UnitResponse response, Trajectory trajectory, double fromWatts, double fromSeconds) {
        draw(1, response, trajectory, fromWatts, fromSeconds);
    }

    void subtract(UnitResponse response, Trajectory trajectory, double fromWatts, double fromSeconds) {
        draw(-1, response, trajectory, fromWatts, fromSeconds);
    }

    private void draw(int sign, UnitResponse response, Trajectory trajectory, double fromWatts, double fromSeconds) {
        Schedule schedule = trajectory.schedule;
        pen.begin(
                sign * fromWatts,
                fromSeconds,
                response.tauClass(),
                response.tauSeconds(),
                response.rampWattsPerSecond());
        for (int step = schedule.stepAt(fromSeconds - response.deadSeconds()); step < schedule.steps(); step++) {
            pen.head(
                    sign * trajectory.goalWatts(step, response.gain()),
                    schedule.untilSeconds(step) + response.deadSeconds());
        }
    }

    /** Draws one unit's power, from goal to goal, as the input of its filter. */
    private final class Pen {
        private int row;
        private double tau;
        private double ramp;
        private double atSeconds;
        private double watts;
        private double inputWatts;

        void begin(double fromWatts, double fromSeconds, int tauClass, double tauSeconds, double rampWattsPerSecond) {
            row = use(tauClass);
            tau = tauSeconds;
            ramp = rampWattsPerSecond;
            atSeconds = fromSeconds;
            watts = inputWatts = fromWatts;
            startWatts += fromWatts;
        }

        void head(double goalWatts, double untilSeconds) {
            if (atSeconds < startSeconds) {
                advance(goalWatts, Math.min(untilSeconds, startSeconds));
                startWatts += watts - inputWatts;
                inputWatts = watts;
            }
            if (atSeconds >= untilSeconds) {
                return;
            }
            // Under its ramp limit a unit moves as the filter would if its input ran a fixed way ahead.
            double rampWatts = Math.abs(goalWatts - watts) - ramp * tau;
            if (rampWatts > 0) {
                double slope = Math.copySign(ramp, goalWatts - watts);
                double rampSeconds = Math.min(rampWatts / ramp, untilSeconds - atSeconds);
                double leadWatts = watts + slope * tau;
                deposit(jumps, row, atSeconds, leadWatts - inputWatts);
                deposit(bends, row, atSeconds, slope);
                deposit(bends, row, atSeconds + rampSeconds, -slope);
                inputWatts = leadWatts + slope * rampSeconds;
            } else {
                deposit(jumps, row, atSeconds, goalWatts - inputWatts);
                inputWatts = goalWatts;
            }
            advance(goalWatts, untilSeconds);
        }

        private void advance(double goalWatts, double toSeconds) {
            if (toSeconds > atSeconds) {
                watts = UnitResponse.approach(watts, goalWatts, toSeconds - atSeconds, tau, ramp);
                atSeconds = toSeconds;
            }
        }
    }

    private void deposit(double[] bins, int row, double atSeconds, double amount) {
        double position = (atSeconds - startSeconds) * (1 / STEP_SECONDS);
        if (position < BINS - 1) {
            int bin = (int) position;
            double late = (position - bin) * amount;
            bins[row + bin] += amount - late;
            bins[row + bin + 1] += late;
        }
    }

    /** The summed power, from now on. */
    public double[] watts() {
        double[] watts = new double[STEPS + 1];
        for (int step = 0; step <= STEPS; step++) {
            watts[step] = startWatts + swingingWatts[step];
        }
        for (long left = used; left != 0; left &= left - 1) {
            filter(Long.numberOfTrailingZeros(left), watts);
        }
        return watts;
    }

    private void filter(int tauClass, double[] watts) {
        double share = SETTLING[tauClass];
        double slope = 0;
        double input = 0;
        double output = 0;
        for (int bin = 0; bin < PAST_STEPS + STEPS; bin++) {
            slope += bends[tauClass * BINS + bin];
            input += jumps[tauClass * BINS + bin] + slope * STEP_SECONDS;
            output += share * (input - slope * STEP_SECONDS / 2 - output);
            if (bin + 1 >= PAST_STEPS) {
                watts[bin + 1 - PAST_STEPS] += output;
            }
        }
    }
}
