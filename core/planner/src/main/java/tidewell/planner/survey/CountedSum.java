package tidewell.planner.survey;

/** Adds up how far units' energy counters are from what is believed of them, and leaves out what noise explains. */
final class CountedSum {
    private static final double DEVIATIONS = 2;

    /** Squares are counted in so many square watts, so that they fit. */
    private static final double SQUARE = 1 << 14;

    private static final int ABOVE_SQUARES = 0;
    private static final int BELOW_SQUARES = 1;
    private static final int WATTS = 2;

    private final RunningTally sums = new RunningTally(WATTS + 1);

    /** With a sign of -1 it takes the same back. */
    void add(int sign, double offWatts) {
        sums.add(WATTS, sign, offWatts);
        // Noise decides the side, so a branch would often be mispredicted.
        sums.add((int) (Double.doubleToRawLongBits(offWatts) >>> 63), sign, offWatts * offWatts * (1 / SQUARE));
    }

    /** A fault pulls one way and coarse counters both, so those that are off the other way show the noise. */
    double sureWatts() {
        double watts = sums.get(WATTS);
        double noiseWatts = DEVIATIONS * Math.sqrt(2 * SQUARE * sums.get(watts > 0 ? BELOW_SQUARES : ABOVE_SQUARES));
        return watts - Math.clamp(watts, -noiseWatts, noiseWatts);
    }
}
