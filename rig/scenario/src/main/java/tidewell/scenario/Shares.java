package tidewell.scenario;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Divides a whole number among several. */
final class Shares {
    private Shares() {}

    /** Whole parts in proportion to the weights, which sum to exactly the total. */
    static long[] apportion(long total, double[] weights) {
        double all = Arrays.stream(weights).sum();
        long[] parts = new long[weights.length];
        double weightSoFar = 0;
        long given = 0;
        for (int i = 0; i < parts.length; i++) {
            weightSoFar += weights[i];
            parts[i] = Math.round((double) total * weightSoFar / all) - given;
            given += parts[i];
        }
        return parts;
    }

    /** Weights from 1 downward, each this share of the one before. */
    static double[] falling(int count, double step) {
        double[] weights = new double[count];
        Arrays.setAll(weights, i -> StrictMath.pow(step, i));
        return weights;
    }

    /** Weights that fall as a power of their rank, the first being this share of their sum. */
    static double[] ledBy(int count, double firstShare) {
        double low = 0;
        double high = 64;
        for (int halving = 0; halving < 60; halving++) {
            double exponent = (low + high) / 2;
            if (1 / Arrays.stream(byRank(count, exponent)).sum() < firstShare) {
                low = exponent;
            } else {
                high = exponent;
            }
        }
        return byRank(count, high);
    }

    private static double[] byRank(int count, double exponent) {
        return IntStream.rangeClosed(1, count)
                .mapToDouble(rank -> StrictMath.pow(rank, -exponent))
                .toArray();
    }
}
