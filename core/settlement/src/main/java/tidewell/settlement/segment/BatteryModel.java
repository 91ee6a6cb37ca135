package tidewell.settlement.segment;

/**
 * How one battery follows its setpoints: a gain and a lag, learnt from record after record. It is part of the format
 * of stored rows, so its arithmetic must never change.
 */
final class BatteryModel {
    private static final float FIRST_LAG_MILLIS = 550;
    private static final float MIN_LAG_MILLIS = 50;
    private static final float MAX_LAG_MILLIS = 10_000;

    private float gain = 1;
    private float lagMillis = FIRST_LAG_MILLIS;
    private float gainWeight = 100;
    private float lagWeight = 3e-6f;
    private float noiseWatts = 12;
    private float doubt = 0.25f;
    /** The setpoint that the battery has got to. */
    private float reachedWatts;

    /** Of the last command: the share of its step that is still owed, and what the lag added to its mean. */
    private float left;

    private float behindWatts;
    private float meanWatts;
    private float errorWatts;

    /** Forgets where the battery is, and keeps what was learnt. */
    void startAt(int setpointWatts) {
        reachedWatts = (float) setpointWatts;
    }

    /** Moves the battery through a command, and gives the mean delivery that is expected of it. */
    int follow(int setpointWatts, int inForceMillis) {
        float setpoint = (float) setpointWatts;
        float spanMillis = (float) Math.max(1, inForceMillis);
        float lags = spanMillis / lagMillis;
        left = owedAfter(lags);
        behindWatts = (reachedWatts - setpoint) * (1 - left) / lags;
        meanWatts = setpoint + behindWatts;
        errorWatts = noiseWatts * (0.3f + 1500 / (spanMillis + 150)) + doubt * Math.abs(behindWatts);
        reachedWatts = setpoint + (reachedWatts - setpoint) * left;
        return expectedWatts();
    }

    /**
     * Takes the record of the last command. It is least squares for each parameter alone, with every record weighed
     * by its expected error. The unit had {@code earlierCommands} before it.
     */
    void learn(int deliveredWatts, int earlierCommands) {
        float inverse = 1 / errorWatts;
        float miss = ((float) deliveredWatts - (float) expectedWatts()) * inverse;
        float byGain = meanWatts * inverse;
        float byLag = behindWatts * inverse * (1 - left) / lagMillis;
        gainWeight = 0.5f * gainWeight + byGain * byGain + 10;
        lagWeight = 0.85f * lagWeight + byLag * byLag + 1e-7f;
        gain = Contexts.within(gain + miss * byGain / gainWeight, 0, 2);
        lagMillis = Contexts.within(lagMillis + miss * byLag / lagWeight, MIN_LAG_MILLIS, MAX_LAG_MILLIS);
        float surprise = (Contexts.within(Math.abs(miss), 0, 4) - 1) * RecordModel.pace(earlierCommands + 3, 14);
        float moving = doubt * Math.abs(behindWatts) * inverse;
        noiseWatts = Contexts.within(noiseWatts * (1 + surprise * (1 - moving)), 1, 1e6f);
        doubt = Contexts.within(doubt * (1 + 2 * surprise * moving), 0.01f, 2);
    }

    /** How far the last command's record is expected to be off. */
    float errorWatts() {
        return errorWatts;
    }

    private int expectedWatts() {
        return (int) (gain * meanWatts);
    }

    /** The share of a step that is still owed: a dead time and a settling, with no exponential. */
    private static float owedAfter(float lags) {
        float squared = lags * lags;
        return 1 / (1 + lags + squared * (1 + lags + 3 * squared));
    }
}
