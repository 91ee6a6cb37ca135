package tidewell.planner.estimate;

import java.nio.FloatBuffer;

/**
 * How one unit's power follows its setpoint: a dead time, then a ramp limit and first-order settling, to a share of
 * what was asked. An extended Kalman filter learns those four from each pair of meter readings.
 */
public final class Response {
    /** The standard deviation of a meter reading, as a share of nameplate. */
    static final double METER_NOISE = 0.003;

    static final double MOST_GAIN = 1.3;
    private static final double LEAST_GAIN = 0.3;

    private static final int DEAD = 0;
    private static final int LOG_TAU = 1;
    private static final int LOG_RAMP = 2;
    private static final int GAIN = 3;
    private static final int TERMS = 4;

    /** The covariance, and then the terms. */
    public static final int LESSON_VALUES = TERMS * TERMS + TERMS;

    /**
     * Wide enough for every home system measured in laboratories. A unit that is slow in one way tends to be in all.
     */
    private static final double[] PRIOR_DEVIATION = {0.45, 0.8, 0.8, 0.06};

    private static final double[] PRIOR_SLOWNESS = {0.65, 0.65, -0.65, 0};
    private static final double[] WANDER_PER_READING = {0.004, 0.008, 0.008, 0.0015};

    /** A reading this many deviations from its prediction means that the filter was too sure. */
    private static final double SURPRISE = 3;

    /** Below this share of nameplate a movement is lost in the meter's noise, and teaches only the gain. */
    private static final double TELLING_MOVE = 0.015;

    private final float nameplateWatts;
    private final float[] covariance = new float[TERMS * TERMS];
    private float deadSeconds = 0.4f;
    private float tauSeconds = 0.35f;
    private float rampWattsPerSecond;
    private float gain = 0.99f;

    // These follow from the rest, and are kept because a steady unit's reports read them far more often than they
    // change.
    private int tauClass;
    private float deadDoubtSeconds;
    private float leastTauSeconds;
    private float leastGain;

    /** A prediction of one reading, and how it would change with each term. It is scratch space, like a schedule. */
    public static final class Prediction {
        private final double[] slope = new double[TERMS];
        private final double[] pull = new double[TERMS];
        private boolean moving;
        private double variance;
        private double watts;

        public double watts() {
            return watts;
        }

        double deviationWatts() {
            return Math.sqrt(variance);
        }
    }

    Response(double nameplateWatts) {
        this.nameplateWatts = (float) nameplateWatts;
        rampWattsPerSecond = 0.9f * this.nameplateWatts;
        for (int i = 0; i < TERMS; i++) {
            for (int j = 0; j < TERMS; j++) {
                double correlation = i == j ? 1 : PRIOR_SLOWNESS[i] * PRIOR_SLOWNESS[j];
                covariance[i * TERMS + j] = (float) (correlation * PRIOR_DEVIATION[i] * PRIOR_DEVIATION[j]);
            }
        }
        derive(true);
    }

    /** Where power is, this long after it set out for a goal. */
    public static double approach(
            double watts, double goalWatts, double seconds, double tau, double rampWattsPerSecond) {
        double gapWatts = goalWatts - watts;
        double rampWatts = Math.abs(gapWatts) - rampWattsPerSecond * tau;
        if (rampWatts <= 0) {
            return goalWatts - gapWatts * Decay.after(seconds / tau);
        }
        double rampSeconds = rampWatts / rampWattsPerSecond;
        return rampSeconds >= seconds
                ? watts + Math.copySign(rampWattsPerSecond * seconds, gapWatts)
                : goalWatts
                        - Math.copySign(rampWattsPerSecond * tau, gapWatts)
                                * Decay.after((seconds - rampSeconds) / tau);
    }

    /** The power at the end of a trajectory of time. */
    public double follow(Trajectory trajectory) {
        return trajectory.follow(deadSeconds, tauSeconds, rampWattsPerSecond, gain);
    }

    /** Whether power is so near its goal that the rest of the way would teach only the gain. */
    boolean hasSettled(double watts, double goalWatts) {
        return Math.abs(goalWatts - watts) <= TELLING_MOVE * nameplateWatts;
    }

    /** Slopes are secants over one deviation either way, since a tangent is flat wherever the guess has settled. */
    void predict(Trajectory trajectory, Prediction out) {
        out.watts = follow(trajectory);
        double noiseWatts = METER_NOISE * nameplateWatts;
        double movedWatts = 0.02 * (out.watts - trajectory.startWatts());
        out.variance = 1.5 * noiseWatts * noiseWatts + movedWatts * movedWatts;
        out.moving = trajectory.moves(deadSeconds, deadDoubtSeconds, gain, TELLING_MOVE * nameplateWatts);
        if (out.moving) {
            weighAllTerms(trajectory, out);
        } else {
            weighGain(trajectory, out);
        }
    }

    private void weighAllTerms(Trajectory trajectory, Prediction out) {
        for (int term = 0; term < TERMS; term++) {
            double step = deviation(term);
            double above = followShifted(trajectory, term, step);
            double below = followShifted(trajectory, term, -step);
            double bendWatts = above + below - 2 * out.watts;
            out.slope[term] = (above - below) / (2 * step);
            out.variance += bendWatts * bendWatts / 2;
        }
        for (int i = 0; i < TERMS; i++) {
            out.pull[i] = 0;
            for (int j = 0; j < TERMS; j++) {
                out.pull[i] += covariance[i * TERMS + j] * out.slope[j];
            }
            out.variance += out.slope[i] * out.pull[i];
        }
    }

    private void weighGain(Trajectory trajectory, Prediction out) {
        double step = deviation(GAIN);
        double slope = (trajectory.follow(deadSeconds, tauSeconds, rampWattsPerSecond, gain + step) - out.watts) / step;
        for (int i = 0; i < TERMS; i++) {
            out.pull[i] = covariance[i * TERMS + GAIN] * slope;
        }
        out.variance += slope * out.pull[GAIN];
    }

    private double followShifted(Trajectory trajectory, int term, double shift) {
        return trajectory.follow(
                term == DEAD ? deadSeconds + shift : deadSeconds,
                term == LOG_TAU ? tauSeconds * Math.exp(shift) : tauSeconds,
                term == LOG_RAMP ? rampWattsPerSecond * Math.exp(shift) : rampWattsPerSecond,
                term == GAIN ? gain + shift : gain);
    }

    void learn(Prediction prediction, double meteredWatts) {
        double errorWatts = meteredWatts - prediction.watts;
        double variance = Math.max(prediction.variance, errorWatts * errorWatts * (1 / (SURPRISE * SURPRISE)));
        double[] pull = prediction.pull;
        double precision = 1 / variance;
        double weight = errorWatts * precision;
        gain = (float) Math.clamp(gain + pull[GAIN] * weight, LEAST_GAIN, MOST_GAIN);
        if (prediction.moving) {
            deadSeconds = (float) Math.clamp(deadSeconds + pull[DEAD] * weight, 0, 4);
            tauSeconds = (float) Math.clamp(tauSeconds * Math.exp(pull[LOG_TAU] * weight), 0.05, 8);
            rampWattsPerSecond = (float) Math.clamp(
                    rampWattsPerSecond * Math.exp(pull[LOG_RAMP] * weight), 0.02 * nameplateWatts, 6 * nameplateWatts);
        }
        boolean surprised = variance > prediction.variance;
        for (int i = 0; i < TERMS; i++) {
            for (int j = 0; j < TERMS; j++) {
                covariance[i * TERMS + j] -= (float) (pull[i] * pull[j] * precision);
            }
            double own = covariance[i * TERMS + i];
            if ((prediction.moving || i == GAIN) && own < PRIOR_DEVIATION[i] * PRIOR_DEVIATION[i]) {
                covariance[i * TERMS + i] +=
                        (float) (WANDER_PER_READING[i] * WANDER_PER_READING[i] + (surprised ? own : 0));
            }
        }
        derive(prediction.moving);
    }

    private void derive(boolean tauChanged) {
        tauClass = tauChanged ? TauClass.of(tauSeconds) : tauClass;
        deadDoubtSeconds = (float) (2 * deviation(DEAD));
        leastTauSeconds = (float) (tauSeconds * Math.max(0, 1 - 2 * deviation(LOG_TAU)));
        leastGain = (float) (gain <= 1 ? gain : gain - 2 * deviation(GAIN));
    }

    public void teach(FloatBuffer lesson) {
        lesson.put(covariance)
                .put(deadSeconds)
                .put(tauSeconds)
                .put(rampWattsPerSecond)
                .put(gain);
    }

    /**
     * Reads what another replica's filter for this unit taught. Both saw the same readings, so one replaces the other.
     */
    public void adoptIfSurer(FloatBuffer lesson) {
        int start = lesson.position();
        double surerBy = 0;
        for (int term = 0; term < TERMS; term++) {
            int variance = term * TERMS + term;
            surerBy += (covariance[variance] - lesson.get(start + variance)) / Math.pow(PRIOR_DEVIATION[term], 2);
        }
        if (surerBy > 0) {
            lesson.get(covariance);
            deadSeconds = lesson.get();
            tauSeconds = lesson.get();
            rampWattsPerSecond = lesson.get();
            gain = lesson.get();
            derive(true);
        }
        lesson.position(start + LESSON_VALUES);
    }

    public double touch() {
        return nameplateWatts + leastGain;
    }

    public double touchCovariance() {
        return covariance[0] + covariance[TERMS * TERMS - 1];
    }

    private double deviation(int term) {
        return Math.sqrt(Math.max(covariance[term * TERMS + term], 1e-8));
    }

    public double deadSeconds() {
        return deadSeconds;
    }

    /** The dead time is hardly wrong by more than this. */
    double deadDoubtSeconds() {
        return deadDoubtSeconds;
    }

    public double tauSeconds() {
        return tauSeconds;
    }

    /** The unit hardly settles quicker than this. Until readings have shown otherwise, that is almost at once. */
    public double leastTauSeconds() {
        return leastTauSeconds;
    }

    public int tauClass() {
        return tauClass;
    }

    public double rampWattsPerSecond() {
        return rampWattsPerSecond;
    }

    /** The gain is hardly less than this. */
    double leastGain() {
        return leastGain;
    }

    public double gain() {
        return gain;
    }
}
