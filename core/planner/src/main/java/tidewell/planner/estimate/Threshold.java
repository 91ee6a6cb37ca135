package tidewell.planner.estimate;

import java.util.function.DoubleUnaryOperator;

/**
 * Learns a quantity that shows only as "more than this" or "less than that", such as a minimum power or the time to
 * wake. Each unit of a kind has one vote either way, and the kind's value is the one that contradicts the fewest.
 */
final class Threshold {
    private static final int BINS = 96;

    /** Fewer units than this may have troubles of their own. */
    private static final int QUORUM = 3;

    private final double binSize;
    private final DoubleUnaryOperator reach;
    private final int[] above = new int[BINS];
    private final int[] below = new int[BINS];
    private double value;
    private boolean outdated;

    /** With only a bound from below, the value is taken to be {@code reach} of that. */
    Threshold(double most, DoubleUnaryOperator reach) {
        this.reach = reach;
        binSize = most / (BINS - 1);
    }

    /** What one unit has shown. */
    final class Bounds {
        private float least;
        private float most = Float.POSITIVE_INFINITY;

        void isAbove(double bound) {
            if (bound > least) {
                set(bound, bound < most ? most : Double.POSITIVE_INFINITY);
            }
        }

        void isBelow(double bound) {
            if (bound < most) {
                set(bound > least ? least : 0, Math.max(0, bound));
            }
        }

        private void set(double newLeast, double newMost) {
            int aboveBin = bin(least);
            int belowBin = bin(most);
            vote(-1);
            least = (float) newLeast;
            most = (float) newMost;
            vote(1);
            outdated |= aboveBin != bin(least) || belowBin != bin(most);
        }

        private void vote(int votes) {
            above[bin(least)] += least > 0 ? votes : 0;
            below[bin(most)] += isBounded() ? votes : 0;
        }

        /** The kind's value, unless this unit has shown otherwise. */
        double value() {
            double common = Threshold.this.value();
            return common >= least && common <= most ? common : between(least, most);
        }

        /** Whether neither the unit nor its kind can have a value as high as this. */
        boolean rulesOut(double bound) {
            return most < bound && Threshold.this.value() < bound;
        }

        double least() {
            return least;
        }

        boolean isBounded() {
            return most < Float.POSITIVE_INFINITY;
        }
    }

    private int bin(double bound) {
        return (int) Math.min(bound / binSize, BINS - 1);
    }

    private double between(double least, double most) {
        return least == 0 ? 0 : Math.min((least + most) / 2, reach.applyAsDouble(least));
    }

    private double value() {
        if (outdated) {
            outdated = false;
            int best = 0;
            int gained = 0;
            int mostGained = QUORUM - 1;
            for (int bin = 0; bin < BINS; bin++) {
                gained += above[bin] - below[bin];
                if (gained > mostGained) {
                    mostGained = gained;
                    best = bin + 1;
                }
            }
            int next = best;
            while (next < BINS && below[next] == 0) {
                next++;
            }
            value = between(best * binSize, next < BINS ? next * binSize : Double.POSITIVE_INFINITY);
        }
        return value;
    }
}
