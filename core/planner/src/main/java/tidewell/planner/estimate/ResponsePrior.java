package tidewell.planner.estimate;

import static tidewell.planner.estimate.UnitResponse.TERMS;
import static tidewell.planner.tuning.EstimateTuning.JITTER_LEARNING;
import static tidewell.planner.tuning.EstimateTuning.MISFIT_PER_JITTER_SECOND;
import static tidewell.planner.tuning.EstimateTuning.NEWS_DEVIATIONS;
import static tidewell.planner.tuning.EstimateTuning.VOIDING_DEVIATIONS;

/**
 * The mean response of a kind, from which each unit's own filter starts. A unit follows a new mean as far as its own readings
 * leave room for that.
 */
final class ResponsePrior {
    /** How units differ from their kind. Wide enough for every home system measured in laboratories. */
    static final double[] DEVIATION = {0.45, 0.8, 0.55, 0.06};

    /** A unit that starts late tends to settle slowly. */
    private static final double[] SLOWNESS = {0.6, 0.6, 0, 0};

    // Units do not differ in these, but a change of so much upsets a lesson like one deviation of the above.
    private static final double DAMPING_DEVIATION = 0.25;
    private static final double REST_DEVIATION_SECONDS = 1.25;

    private static final double MOST_MISFIT_SHARE = 0.25;
    private static final double LEAST_JITTER_SECONDS = 0.01;
    private static final double MOST_JITTER_SECONDS = 1.5;

    private KindShape mean = KindShape.QUICK;
    private KindShape judgedBy = mean;
    private int voidingVersion;
    private double overshootShare;
    private double jitterSeconds = 0.25;

    /** How far the kind's mean is from the first guess, divided by the covariance of units about that mean. */
    private double[] shift = new double[TERMS];

    private int version;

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

    /** The kind's mean response has been fitted anew. Says whether it has moved far enough for its units to follow. */
    boolean fitted(KindShape fitted) {
        if (distance(fitted, mean) <= NEWS_DEVIATIONS) {
            return false;
        }
        publish(fitted);
        if (distance(mean, judgedBy) > VOIDING_DEVIATIONS) {
            judgedBy = mean;
            voidingVersion = version;
        }
        return true;
    }

    void taught(KindShape taught, double taughtJitterSeconds) {
        publish(taught);
        judgedBy = taught;
        jitterSeconds = taughtJitterSeconds;
    }

    private void publish(KindShape next) {
        mean = next;
        overshootShare = Damping.overshootShare(mean.damping());
        shift = new double[TERMS];
        divideBySpread(difference(mean, KindShape.QUICK), shift);
        version++;
    }

    private static double[] difference(KindShape to, KindShape from) {
        return new double[] {
            to.deadSeconds() - from.deadSeconds(),
            Math.log(to.tauSeconds() / from.tauSeconds()),
            Math.log(to.linearShare() / from.linearShare()),
            to.gain() - from.gain()
        };
    }

    /** In deviations of the term that differs most. */
    static double distance(KindShape to, KindShape from) {
        double[] difference = difference(to, from);
        double deviations = Math.max(
                Math.abs(to.damping() - from.damping()) / DAMPING_DEVIATION,
                Math.abs(to.restSeconds() - from.restSeconds()) / REST_DEVIATION_SECONDS);
        for (int term = 0; term < TERMS; term++) {
            deviations = Math.max(deviations, Math.abs(difference[term]) / DEVIATION[term]);
        }
        return deviations;
    }

    double overshootShare() {
        return overshootShare;
    }

    KindShape mean() {
        return mean;
    }

    /** Whether the mean has since moved so far that lessons which were judged by this version are misleading. */
    boolean voids(int oldVersion) {
        return oldVersion < voidingVersion;
    }

    double[] shift() {
        return shift;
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
