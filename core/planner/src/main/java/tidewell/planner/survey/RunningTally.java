package tidewell.planner.survey;

import java.util.Arrays;

/** Sums from which terms are taken out again. They are kept as integers, so that no rounding builds up. */
final class RunningTally {
    private static final double PARTS = 1024;

    private long[] sums;

    RunningTally(int size) {
        sums = new long[size];
    }

    /** With a sign of -1 it takes back the same term. */
    void add(int sum, int sign, double term) {
        sums[sum] += sign * (long) (term * PARTS);
    }

    double get(int sum) {
        return (double) sums[sum] * (1 / PARTS);
    }

    int size() {
        return sums.length;
    }

    void growTo(int size) {
        if (size > sums.length) {
            sums = Arrays.copyOf(sums, size);
        }
    }
}
