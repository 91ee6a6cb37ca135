package tidewell.planner.control;

/** Adds up how far units' energy counters are from what is believed of them, and leaves out what noise explains. */
final class CountedSum {
    private static final double DEVIATIONS = 2;

    private double watts;
    private double aboveSquares;
    private double belowSquares;

    void clear() {
        watts = aboveSquares = belowSquares = 0;
    }

    void add(double offWatts) {
        watts += offWatts;
        aboveSquares += offWatts > 0 ? offWatts * offWatts : 0;
        belowSquares += offWatts < 0 ? offWatts * offWatts : 0;
    }

    /** A fault pulls one way and coarse counters both, so those that are off the other way show the noise. */
    double sureWatts() {
        double noiseWatts = DEVIATIONS * Math.sqrt(2 * (watts > 0 ? belowSquares : aboveSquares));
        return watts - Math.clamp(watts, -noiseWatts, noiseWatts);
    }
}
