package tidewell.settlement.statement;

/**
 * How a battery follows a change of setpoint: by its gain, in equal parts that come around its lag.
 *
 * @param lagMillis the mean delay, which is the dead time and the time constant together
 * @param rampMillisPerWatt what its ramp limit adds to that, for each watt of the change
 */
record StepResponse(double gain, double lagMillis, double rampMillisPerWatt) {
    static final StepResponse USUAL = new StepResponse(1, 700, 0);
    static final int PARTS = 6;

    /** When each part comes, in lags: a dead time of a little over half, and then a first-order settling. */
    private static final double[] DELAYS = {0.6, 0.68, 0.79, 0.95, 1.18, 1.8};

    double delayMillis(int part, double changeWatts) {
        return DELAYS[part] * lagMillis + (2 * part + 1.0) / PARTS * rampMillisPerWatt * Math.abs(changeWatts);
    }
}
