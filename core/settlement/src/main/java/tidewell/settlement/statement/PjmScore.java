package tidewell.settlement.statement;

import java.util.Arrays;
import java.util.Optional;

/**
 * PJM's performance score of five minutes, from samples 10 s apart that are shares of the sold power.
 *
 * @param accuracy the best correlation of the signal with the response up to five minutes later
 * @param delay 1 if that is found at once, falling to 0 at five minutes
 * @param precision 1 less the mean error over the mean size of the signal
 */
record PjmScore(double accuracy, double delay, double precision) {
    static final int SAMPLE_SECONDS = 10;
    static final int SAMPLES = 30;

    /** Below this standard deviation a correlation means nothing, and the slopes are compared instead. */
    private static final double FLAT_SIGNAL = 0.01;

    private static final double FLAT_RESPONSE = 1e-5;

    /** Empty if nothing was asked for. The response must reach five minutes beyond the window. */
    static Optional<PjmScore> of(double[] signals, double[] responses, int from) {
        double[] signal = window(signals, from);
        double[] response = window(responses, from);
        double size = Arrays.stream(signal).map(Math::abs).sum();
        if (size == 0) {
            return Optional.empty();
        }
        double error = 0;
        for (int i = 0; i < SAMPLES; i++) {
            error += Math.abs(response[i] - signal[i]);
        }
        double precision = Math.max(0, 1 - error / size);
        if (deviation(signal) < FLAT_SIGNAL) {
            return Optional.of(new PjmScore(Math.max(0, 1 - Math.abs(slope(signal) - slope(response))), 1, precision));
        }
        var best = new PjmScore(0, 0, precision);
        for (int shift = 0; shift <= SAMPLES && deviation(response) >= FLAT_RESPONSE; shift++) {
            double[] later = window(responses, from + shift);
            double correlation = covariance(signal, later) / (deviation(signal) * deviation(later));
            if (deviation(later) >= FLAT_RESPONSE && correlation > best.accuracy) {
                best = new PjmScore(correlation, 1 - (double) shift / SAMPLES, precision);
            }
        }
        return Optional.of(best);
    }

    double overall() {
        return (accuracy + delay + precision) / 3;
    }

    private static double[] window(double[] series, int from) {
        return Arrays.copyOfRange(series, from, from + SAMPLES);
    }

    private static double slope(double[] values) {
        double[] axis = new double[SAMPLES];
        Arrays.setAll(axis, i -> i);
        return covariance(axis, values) / covariance(axis, axis);
    }

    private static double deviation(double[] values) {
        return Math.sqrt(covariance(values, values));
    }

    private static double covariance(double[] first, double[] second) {
        double firstMean = Arrays.stream(first).sum() / SAMPLES;
        double secondMean = Arrays.stream(second).sum() / SAMPLES;
        double sum = 0;
        for (int i = 0; i < SAMPLES; i++) {
            sum += (first[i] - firstMean) * (second[i] - secondMean);
        }
        return sum / SAMPLES;
    }
}
