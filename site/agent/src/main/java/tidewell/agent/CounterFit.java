package tidewell.agent;

import java.util.Arrays;

/** Learns the delay and the gain by which the power readings best explain an energy counter's steps. */
final class CounterFit {
    static final int LONGEST_SECONDS = 10;

    private static final int TICK_MILLIS = 250;
    /** A step is judged this much later, since the readings may be the later of the two. */
    private static final int WAITED_TICKS = 3_000 / TICK_MILLIS;

    private static final int LAGS = LONGEST_SECONDS * 1_000 / TICK_MILLIS + WAITED_TICKS + 1;
    private static final double MEMORY = 0.99;

    /** A gain of 1 weighs as much as one step that is this far from the mean of the totals. */
    private static final double PRIOR_JOULES = 50_000;

    /** A smaller error may be the fit's own, since steps are dated only to a tick. */
    private static final double LEAST_GAIN_ERROR = 0.02;

    /** Where the two differ by more than this share and two watt-hours, one of them is faulty. */
    private static final double MOST_GAIN_ERROR = 0.1;

    /** The readings' running total at each of the last ticks, and the steps that wait, as rings. */
    private final double[] totals = new double[LAGS];

    private final double[] waiting = new double[WAITED_TICKS];
    /** By lag: the total that long before the last step was judged, and how badly it has explained the steps. */
    private final double[] atLastStep = new double[LAGS];

    private final double[] misses = new double[LAGS];
    /** By lag too: the readings' total less its fading mean, and its products with itself and with the counter's. */
    private final double[] readSums = new double[LAGS];

    private final double[] squares = new double[LAGS];
    private final double[] products = new double[LAGS];
    private double stepSum;
    private double weight;
    private int best = WAITED_TICKS;
    private long tick;
    private double totalJoules;
    private double digitJoules;
    /** The edge that it last crossed, above what it shows: a digit after a step down. */
    private double edgeJoules = Double.NaN;

    /** It begins with what the readings have shown since the counter's last step. */
    CounterFit(double joules, long sinceMillis, long nowMillis) {
        tick = Math.floorDiv(sinceMillis, TICK_MILLIS);
        read(joules, nowMillis);
    }

    /** What the readings have shown since the last call. */
    void read(double joules, long nowMillis) {
        totalJoules += joules;
        long nowTick = Math.floorDiv(nowMillis, TICK_MILLIS);
        for (long next = Math.max(tick + 1, nowTick - LAGS + 1); next <= nowTick; next++) {
            totals[Math.floorMod(next, LAGS)] =
                    totalJoules - joules * (double) (nowTick - next) / (double) (nowTick - tick);
            int due = Math.floorMod(next, WAITED_TICKS);
            if (waiting[due] != 0) {
                judge(waiting[due], next);
                waiting[due] = 0;
            }
        }
        tick = nowTick;
    }

    /** Takes a step of the counter, and gives what the readings have shown and a counter so late has yet to. */
    double leadAfter(double movedJoules, double digitJoules) {
        this.digitJoules = digitJoules;
        waiting[Math.floorMod(tick, WAITED_TICKS)] += movedJoules;
        return gain() * (totalJoules - atLastStep[best])
                - Arrays.stream(waiting).sum();
    }

    /** What a joule by the readings is by the counter. */
    double gain() {
        double prior = PRIOR_JOULES * PRIOR_JOULES;
        double error = (products[best] + prior) / (squares[best] + prior) - 1;
        return Math.abs(error) < LEAST_GAIN_ERROR ? 1 : 1 + Math.clamp(error, -MOST_GAIN_ERROR, MOST_GAIN_ERROR);
    }

    private void judge(double movedJoules, long atTick) {
        double nextEdgeJoules = movedJoules < 0 ? digitJoules : 0;
        double crossedJoules = movedJoules + nextEdgeJoules - edgeJoules;
        edgeJoules = nextEdgeJoules;
        double[] readJoules = new double[LAGS];
        for (int lag = 0; lag < LAGS; lag++) {
            double total = totals[Math.floorMod(atTick - lag, LAGS)];
            readJoules[lag] = total - atLastStep[lag];
            atLastStep[lag] = total;
        }
        // The first step may have come after any part of a digit.
        if (Double.isNaN(crossedJoules)) {
            return;
        }
        for (int lag = 0; lag < LAGS; lag++) {
            double missJoules = crossedJoules - readJoules[lag];
            misses[lag] = MEMORY * misses[lag] + missJoules * missJoules;
        }
        for (int lag = 0; lag < LAGS; lag++) {
            best = misses[lag] < misses[best] ? lag : best;
        }
        fitGain(crossedJoules, readJoules);
    }

    /** One step is too coarse to show a gain, so a line is fitted to the totals. A faulty step begins a new one. */
    private void fitGain(double crossedJoules, double[] readJoules) {
        boolean sound = Math.abs(crossedJoules - readJoules[best])
                <= 2 * EnergyTally.STEP_JOULES + MOST_GAIN_ERROR * Math.abs(crossedJoules);
        weight = sound ? MEMORY * weight + 1 : 1;
        double kept = 1 - 1 / weight;
        stepSum += crossedJoules;
        for (int lag = 0; lag < LAGS; lag++) {
            readSums[lag] += readJoules[lag];
            squares[lag] = MEMORY * squares[lag] + kept * readSums[lag] * readSums[lag];
            products[lag] = MEMORY * products[lag] + kept * readSums[lag] * stepSum;
            readSums[lag] *= kept;
        }
        stepSum *= kept;
    }
}
