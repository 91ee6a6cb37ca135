package tidewell.planner.estimate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
    private final Runnable changed;
    private final DoubleUnaryOperator reach;
    private final int[] above = new int[BINS];
    private final int[] below = new int[BINS];
    private final List<Bounds> teachers = new ArrayList<>();
    private double value;
    private boolean bounded;
    private int boundedUnits;
    private double commonMost = Double.POSITIVE_INFINITY;

    /** With only a bound from below, the value is taken to be {@code reach} of that. */
    Threshold(double most, DoubleUnaryOperator reach, Runnable changed) {
        this.changed = changed;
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
            if (aboveBin != bin(least) || belowBin != bin(most)) {
                count();
            }
        }

        /** The kind's votes are still to be {@linkplain #count counted} after this. */
        void recall(Lesson lesson) {
            if (lesson.flag(least > 0 || isBounded())) {
                vote(-1);
                least = lesson.real(least);
                most = lesson.real(most);
                vote(1);
            }
        }

        private void vote(int votes) {
            above[bin(least)] += least > 0 ? votes : 0;
            below[bin(most)] += isBounded() ? votes : 0;
            boundedUnits += isBounded() ? votes : 0;
        }

        /** The kind's value, unless this unit has shown otherwise. */
        double value() {
            double common = value;
            return common >= least && common <= most ? common : between(least, most);
        }

        /** The most that it can be. That is infinite until a unit of the kind has shown a bound. */
        double most() {
            return commonMost >= least ? Math.min(most, commonMost) : most;
        }

        /** Whether neither the unit nor its kind can have a value as high as this. */
        boolean rulesOut(double bound) {
            return most < bound && value < bound;
        }

        /** The bound from below, if nothing that this unit or its kind has shown explains it. Otherwise 0. */
        double unexplained() {
            return isBounded() || (least <= value && bounded) ? 0 : least;
        }

        /** Whether a bound from below is beyond anything that this unit can be excused by, given the longest there is. */
        boolean exceeds(double bound, double longest) {
            return least > longest && bound > (bounded ? Math.min(value, longest) : 0);
        }

        /** Neither this unit nor a quorum of its kind has shown a bound from above. */
        boolean isOpenEnded() {
            return !isBounded() && boundedUnits < QUORUM;
        }

        /** Whether any unit of the kind has shown a bound from above. */
        boolean hasAnyUnitBound() {
            return Arrays.stream(below).anyMatch(votes -> votes > 0);
        }

        double touch() {
            return most;
        }

        private boolean isBounded() {
            return most < Float.POSITIVE_INFINITY;
        }
    }

    /** The value, if it is known from both sides. Otherwise 0. */
    float lesson() {
        return bounded ? (float) value : 0;
    }

    /** What another replica has found counts as the votes of a quorum, so that the units can still overrule it. */
    void learn(double lesson) {
        while (lesson > 0 && teachers.size() < QUORUM) {
            teachers.add(new Bounds());
        }
        teachers.forEach(teacher -> teacher.set(Math.max(0, lesson - binSize), lesson + binSize));
    }

    private int bin(double bound) {
        return (int) Math.min(bound / binSize, BINS - 1);
    }

    private double between(double least, double most) {
        return least == 0 ? 0 : Math.min((least + most) / 2, reach.applyAsDouble(least));
    }

    void count() {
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
        bounded = next < BINS;
        commonMost = bounded ? next * binSize : Double.POSITIVE_INFINITY;
        double counted = between(best * binSize, commonMost);
        if (counted != value) {
            value = counted;
            changed.run();
        }
    }
}
