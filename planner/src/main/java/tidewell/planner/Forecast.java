package tidewell.planner;

import java.util.Arrays;

/**
 * The sum of many units' power over the next seconds. Units that settle alike share one first-order filter, so adding a
 * unit costs one deposit for each step of its setpoint, however long the horizon.
 */
final class Forecast {
    static final double STEP_SECONDS = 0.1;

    /** The forecast has a value for now and for each of this many steps after it. */
    static final int STEPS = 40;

    /** The filters start this many steps ago, since each unit is known only as of its last report. */
    private static final int PAST_STEPS = 15;

    private static final int BINS = PAST_STEPS + STEPS + 2;
    private static final int TAU_CLASSES = 40;
    private static final double SHORTEST_TAU_SECONDS = 0.05;
    private static final double LOG_TAU_PER_CLASS = 0.13;

    private final double[] jumps = new double[TAU_CLASSES * BINS];
    private final double[] bends = new double[TAU_CLASSES * BINS];
    private final boolean[] used = new boolean[TAU_CLASSES];
    private double startSeconds;
    private double startWatts;

    static int tauClass(double tauSeconds) {
        return Math.clamp(
                Math.round(Math.log(tauSeconds / SHORTEST_TAU_SECONDS) / LOG_TAU_PER_CLASS), 0, TAU_CLASSES - 1);
    }

    void clear(double nowSeconds) {
        startSeconds = nowSeconds - PAST_STEPS * STEP_SECONDS;
        startWatts = 0;
        Arrays.fill(jumps, 0);
        Arrays.fill(bends, 0);
        Arrays.fill(used, false);
    }

    /** Adds a unit whose row is enough: it has one change of setpoint at most, and stays under its ramp limit. */
    void add(Sheet sheet, int slot) {
        double watts = sheet.value(slot, Sheet.WATTS);
        double firstGoalWatts = sheet.value(slot, Sheet.FIRST_GOAL_WATTS);
        int tauClass = sheet.tauClass(slot);
        startWatts += watts;
        used[tauClass] = true;
        deposit(jumps, tauClass * BINS, sheet.seconds(slot, Sheet.REPORTED), firstGoalWatts - watts);
        deposit(
                jumps,
                tauClass * BINS,
                sheet.seconds(slot, Sheet.TURNS_TO_GOAL),
                sheet.value(slot, Sheet.GOAL_WATTS) - firstGoalWatts);
    }

    /** Adds a unit that follows the stretch's schedule and limits from its last report on. */
    void add(TrackedUnit unit, Stretch stretch) {
        Response response = unit.response;
        double watts = unit.watts();
        double atSeconds = unit.link.reportSeconds();
        if (atSeconds < startSeconds) {
            stretch.span(watts, atSeconds, startSeconds);
            watts = response.follow(stretch);
            atSeconds = startSeconds;
        }
        startWatts += watts;
        used[response.tauClass()] = true;
        int row = response.tauClass() * BINS;
        double ramp = response.rampWattsPerSecond();
        double inputWatts = watts;
        for (int step = stretch.schedule.stepAt(atSeconds - response.deadSeconds()); ; step++) {
            double goalWatts = stretch.goalWatts(step, response.gain());
            double untilSeconds = Math.max(atSeconds, stretch.schedule.untilSeconds(step) + response.deadSeconds());
            // Under its ramp limit a unit moves as the filter would if its input ran a fixed way ahead.
            double rampWatts = Math.abs(goalWatts - watts) - ramp * response.tauSeconds();
            if (rampWatts > 0) {
                double slope = Math.copySign(ramp, goalWatts - watts);
                double rampSeconds = Math.min(rampWatts / ramp, untilSeconds - atSeconds);
                double leadWatts = watts + slope * response.tauSeconds();
                deposit(jumps, row, atSeconds, leadWatts - inputWatts);
                deposit(bends, row, atSeconds, slope);
                deposit(bends, row, atSeconds + rampSeconds, -slope);
                inputWatts = leadWatts + slope * rampSeconds;
            } else {
                deposit(jumps, row, atSeconds, goalWatts - inputWatts);
                inputWatts = goalWatts;
            }
            if (step + 1 == stretch.schedule.steps()) {
                return;
            }
            watts = Response.approach(watts, goalWatts, untilSeconds - atSeconds, response.tauSeconds(), ramp);
            atSeconds = untilSeconds;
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
    double[] watts() {
        double[] watts = new double[STEPS + 1];
        Arrays.fill(watts, startWatts);
        for (int tauClass = 0; tauClass < TAU_CLASSES; tauClass++) {
            if (used[tauClass]) {
                filter(tauClass, watts);
            }
        }
        return watts;
    }

    private void filter(int tauClass, double[] watts) {
        double share = -Math.expm1(-STEP_SECONDS / SHORTEST_TAU_SECONDS * Math.exp(-tauClass * LOG_TAU_PER_CLASS));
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
