package tidewell.planner.estimate;

import static tidewell.planner.estimate.Response.TERMS;
import static tidewell.planner.estimate.Tuning.JITTER_LEARNING;
import static tidewell.planner.estimate.Tuning.MISFIT_PER_JITTER_SECOND;
import static tidewell.planner.estimate.Tuning.NEWS_DEVIATIONS;
import static tidewell.planner.estimate.Tuning.WANDER_SHARE;

/**
 * The mean response of a kind, from which each unit's own filter starts. It is the upper level of a hierarchical Kalman
 * filter: a reading moves it as far as that unit's estimate still leans on it.
 */
final class ResponsePrior {
    /** How units differ from their kind. Wide enough for every home system measured in laboratories. */
    static final double[] DEVIATION = {0.45, 0.8, 0.8, 0.06};

    /** A unit that is slow in one way tends to be in all. */
    private static final double[] SLOWNESS = {0.65, 0.65, -0.65, 0};

    private static final double MOST_MISFIT_SHARE = 0.25;
    private static final double LEAST_JITTER_SECONDS = 0.01;
    private static final double MOST_JITTER_SECONDS = 1.5;

    private final double[] covariance = new double[TERMS * TERMS];
    private final double[] unpublished = new double[TERMS];
    private final double[] slope = new double[TERMS];
    private final double[] pull = new double[TERMS];
    private double jitterSeconds = 0.25;

    /** How far the kind's mean is from the first guess, divided by the covariance of units about that mean. */
    private final double[] shift = new double[TERMS];

    private int version;

    ResponsePrior() {
        for (int i = 0; i < TERMS * TERMS; i++) {
            covariance[i] = spread(i / TERMS, i % TERMS);
        }
    }

    /** The covariance of units about their kind's mean. */
    static double spread(int i, int j) {
        return (i == j ? 1 : SLOWNESS[i] * SLOWNESS[j]) * DEVIATION[i] * DEVIATION[j];
    }

    /** Multiplies by the inverse of {@link #spread}, which is a diagonal and one outer product (Sherman-Morrison). */
    private static void divideBySpread(double[] vector, double[] out) {
        double along = 0;
        double norm = 1;
        for (int i = 0; i < TERMS; i++) {
            double weight = SLOWNESS[i] / (1 - SLOWNESS[i] * SLOWNESS[i]);
            along += weight * vector[i] / DEVIATION[i];
            norm += weight * SLOWNESS[i];
        }
        for (int i = 0; i < TERMS; i++) {
            out[i] = (vector[i] / DEVIATION[i] - SLOWNESS[i] * along / norm)
                    / ((1 - SLOWNESS[i] * SLOWNESS[i]) * DEVIATION[i]);
        }
    }

    /** Takes a unit's covariance with one reading, and that reading's error and variance. */
    void learn(double[] unitPull, double errorWatts, double unitVariance) {
        divideBySpread(unitPull, slope);
        double variance = unitVariance;
        double unexplainedWatts = errorWatts;
        for (int i = 0; i < TERMS; i++) {
            pull[i] = 0;
            for (int j = 0; j < TERMS; j++) {
                pull[i] += covariance[i * TERMS + j] * slope[j];
            }
            variance += slope[i] * pull[i];
            unexplainedWatts -= slope[i] * unpublished[i];
        }
        double precision = 1 / variance;
        boolean news = false;
        for (int i = 0; i < TERMS; i++) {
            unpublished[i] += pull[i] * unexplainedWatts * precision;
            news |= Math.abs(unpublished[i]) > NEWS_DEVIATIONS * DEVIATION[i];
            for (int j = 0; j < TERMS; j++) {
                covariance[i * TERMS + j] -= pull[i] * pull[j] * precision;
            }
            // In proportion to what the reading taught, so that a term about which nothing is heard stays put.
            covariance[i * TERMS + i] += WANDER_SHARE * WANDER_SHARE * unitPull[i] * unitPull[i] / unitVariance;
        }
        if (news) {
            publish();
        }
    }

    private void publish() {
        double[] step = new double[TERMS];
        divideBySpread(unpublished, step);
        for (int i = 0; i < TERMS; i++) {
            shift[i] += step[i];
            unpublished[i] = 0;
        }
        version++;
    }

    double shift(int term) {
        return shift[term];
    }

    /** It changes whenever the shift does. */
    int version() {
        return version;
    }

    /** A reading that was taken on the move missed its prediction by this many variances. */
    void mistimed(double variances) {
        jitterSeconds = Math.clamp(
                jitterSeconds * (1 + JITTER_LEARNING * (Math.min(variances, 6) - 1)),
                LEAST_JITTER_SECONDS,
                MOST_JITTER_SECONDS);
    }

    /** The share of a move by which power is off any first-order response, as it is when an inverter rings. */
    double misfitShare() {
        return Math.min(MOST_MISFIT_SHARE, MISFIT_PER_JITTER_SECOND * jitterSeconds);
    }

    /** How much the dead time differs from one command to the next, as it does with an inverter's cycle. */
    double jitterSeconds() {
        return jitterSeconds;
    }
}
