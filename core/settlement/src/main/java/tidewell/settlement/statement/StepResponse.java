package tidewell.settlement.statement;

/**
 * How a battery follows a change of setpoint: by its gain, in equal parts that come around its lag.
 *
 * @param lagMillis the mean delay, which is the dead time and the time constant together
 * @param deadShare the dead time's share of the lag
 * @param rampMillisPerWatt what its ramp limit adds to the lag, for each watt of the change
 */
record StepResponse(double gain, double lagMillis, double deadShare, double rampMillisPerWatt) {
    static final double USUAL_DEAD_SHARE = 0.56;
    static final StepResponse USUAL = new StepResponse(1, 700, USUAL_DEAD_SHARE, 0);
    static final int PARTS = 6;

    /** When each sixth of a first-order settling comes on average, in time constants. */
    private static final double[] SETTLING = {0.088, 0.29, 0.543, 0.882, 1.405, 2.792};

    double deadMillis() {
        return deadShare * lagMillis;
    }

    /** From the first part of a change to its last. */
    double turnMillis(double changeWatts) {
        return delayMillis(PARTS - 1, changeWatts) - delayMillis(0, changeWatts);
    }

    double delayMillis(int part, double changeWatts) {
        return (deadShare + (1 - deadShare) * SETTLING[part]) * lagMillis
                + rampShare(part) * rampMillisPerWatt * Math.abs(changeWatts);
    }

    /** How much of a ramp's mean delay this part has. */
    static double rampShare(int part) {
        return (2 * part + 1.0) / PARTS;
    }
}
