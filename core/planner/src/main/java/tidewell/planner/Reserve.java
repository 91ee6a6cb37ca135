package tidewell.planner;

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
        double allWatts = 0;
        double allVariance = 0;
        for (int domain = 0; domain < meanWatts.length; domain++) {
            allWatts += meanWatts[domain];
            allVariance += variance[domain];
        }
        double firmWatts = allWatts;
        for (int lost = 0; lost < meanWatts.length; lost++) {
            double deviationWatts = Math.sqrt(Math.max(0, allVariance - variance[lost]));
            firmWatts = Math.min(firmWatts, allWatts - meanWatts[lost] - DEVIATIONS * deviationWatts);
        }
        return (long) Math.max(0, firmWatts);
    }
}
