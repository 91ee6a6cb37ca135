package tidewell.planner;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Firm power: what is left of some units' power after losing the worst failure domain, and random dropouts. */
final class Reserve {
    /** Random dropouts take more than this many deviations one time in a thousand. */
    private static final double DEVIATIONS = 3.09;

    private final double[] meanWatts;
    private final double[] variance;

    Reserve(int domains) {
        meanWatts = new double[domains];
        variance = new double[domains];
    }

    void add(int domain, double watts, double dropoutChance) {
        meanWatts[domain] += (1 - dropoutChance) * watts;
        variance[domain] += dropoutChance * (1 - dropoutChance) * watts * watts;
    }

    long firmWatts() {
        double allWatts = Arrays.stream(meanWatts).sum();
        double allVariance = Arrays.stream(variance).sum();
        double firmWatts = IntStream.range(0, meanWatts.length)
                .mapToDouble(lost ->
                        allWatts - meanWatts[lost] - DEVIATIONS * Math.sqrt(Math.max(0, allVariance - variance[lost])))
                .min()
                .orElse(0);
        return (long) Math.max(0, firmWatts);
    }
}
