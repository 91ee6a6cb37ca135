package tidewell.planner.estimate;

import static tidewell.planner.tuning.EstimateTuning.NOISE_DEVIATIONS;
import static tidewell.planner.tuning.EstimateTuning.RAMPING_MOVE;
import static tidewell.planner.tuning.EstimateTuning.RAMP_TIMING_SECONDS;
import static tidewell.planner.tuning.EstimateTuning.READINGS_PER_LESSON;
import static tidewell.planner.tuning.EstimateTuning.SLOW_DEVIATIONS;
import static tidewell.planner.tuning.EstimateTuning.SURPRISE;
import static tidewell.planner.tuning.EstimateTuning.TELLING_MOVE;
import static tidewell.planner.tuning.EstimateTuning.WELL_TIMED_SECONDS;

import java.nio.FloatBuffer;

/**
 * How one unit's power follows its setpoint: a dead time, then a ramp limit and first-order settling, to a share of
 * what was asked. An extended Kalman filter learns those four from each pair of meter readings.
 */
public final class UnitResponse {
    /** The standard deviation of a meter reading, as a share of nameplate. */
    public static final double METER_NOISE = 0.003;

    static final double MOST_GAIN = 1.3;
    private static final double LEAST_GAIN = 0.3;

    /** The power that is offered in time is that of a unit which is slower than its best guess by so many deviations. */
    private static final double WARY_DEVIATIONS = 1.3;

    private static final int DEAD = 0;
    private static final int LOG_TAU = 1;

    /** The log of ramp times tau, so that a longer tau slows the whole response and a wrong one can be unlearned. */
    private static final int LOG_RAMP = 2;

    private static final int GAIN = 3;
    static final int TERMS = 4;

    /** The covariance, and then the terms. */
    public static final int LESSON_VALUES = TERMS * TERMS + TERMS;

    private static final double[] WANDER_PER_READING = {0.004, 0.008, 0.008, 0.0015};

    /** About the share of a move by which the prediction of such a unit is off. */
    private static final double UNTAUGHT_ERROR = 0.05;

    /** Over less of a gain or a logarithm than this, a prediction is so straight that one side gives its slope. */
    private static final double STRAIGHT_DEVIATION = 0.3;

    /** A settled reading that is off by more than this share of nameplate shows a fault, and not a step. */
    private static final double MOST_ROUNDING_SHARE = 0.04;

    /** So many readings in a row show that a unit stands short of its limit, and is not just late to get there. */
    private static final int STANDING_READINGS = 4;

    private Kind kind;
    private float nameplateWatts;
    private final float[] covariance = new float[TERMS * TERMS];

    // The kind's shift as it was last followed, and its version. It is a copy, since a reference to each new shift
    // would
    // make the collector visit every unit.
    private final double[] followed = new double[TERMS];
    private int followedVersion;

    private float deadSeconds;
    private float tauSeconds;
    private float rampWattsPerSecond;
    private float gain;
    private byte movingReadings;
    private byte readingsShortOfLimit;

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
        private boolean timed;
        private boolean teaches;
        private double variance;
        private double watts;
        private double wattsPerSecond;

        double wattsPerSecond() {
            return wattsPerSecond;
        }

        public double watts() {
            return watts;
        }

        double deviationWatts() {
            return Math.sqrt(variance);
        }
    }

    UnitResponse(double nameplateWatts, Kind kind) {
        this.kind = kind;
        this.nameplateWatts = (float) nameplateWatts;
        startFromKind();
    }

    /** Keeps what the unit itself has shown. */
    void amend(double nameplateWatts, Kind kind) {
        this.kind = kind;
        this.nameplateWatts = (float) nameplateWatts;
        caughtUpWithKind();
    }

    void startFromKind() {
        KindShape mean = kind.response.mean();
        deadSeconds = (float) mean.deadSeconds();
        tauSeconds = (float) mean.tauSeconds();
        rampWattsPerSecond = (float) mean.rampWattsPerSecond(nameplateWatts);
        gain = (float) mean.gain();
        for (int i = 0; i < TERMS; i++) {
            for (int j = 0; j < TERMS; j++) {
                covariance[i * TERMS + j] = (float) ResponsePrior.spread(i, j);
            }
        }
        caughtUpWithKind();
    }

    void forgetGain() {
        gain = 1;
        for (int i = 0; i < TERMS; i++) {
            covariance[i * TERMS + GAIN] = covariance[GAIN * TERMS + i] = (float) ResponsePrior.spread(i, GAIN);
        }
        derive(false);
    }

    /**
     * A gain that is too high holds the setpoint under the unit's limit. More gain would predict the same there, so no
     * slope leads back, and the filter blames the timing. Both are forgotten then. Says whether they were.
     *
     * @param fellShort the reading would become a ceiling, and each setpoint under that would fall short in turn
     */
    boolean forgetsTooHighAGain(Trajectory trajectory, double setpointWatts, double meteredWatts, boolean fellShort) {
        boolean tooHigh =
                gain > 1 + TELLING_MOVE && Math.abs(meteredWatts - setpointWatts) < TELLING_MOVE * nameplateWatts;
        double beyondWatts = (gain + TELLING_MOVE) * setpointWatts;
        boolean standsShort = tooHigh
                && trajectory.limited(beyondWatts) != beyondWatts
                && Math.abs(meteredWatts - trajectory.startWatts()) < NOISE_DEVIATIONS * noiseWatts()
                && !hasSettled(meteredWatts, trajectory.limited(gain * setpointWatts));
        readingsShortOfLimit = (byte) (standsShort ? readingsShortOfLimit + 1 : 0);
        if (readingsShortOfLimit < STANDING_READINGS && !(tooHigh && fellShort)) {
            return false;
        }
        readingsShortOfLimit = 0;
        startFromKind();
        forgetGain();
        return true;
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
        return trajectory.follow(deadSeconds, tauSeconds, rampWattsPerSecond, gain, kind.damping());
    }

    /** Writes the power at so many evenly spaced times after a trajectory's start. */
    public void sample(Trajectory trajectory, double firstSeconds, double gapSeconds, double[] watts, int count) {
        trajectory.sample(this, kind.damping(), firstSeconds, gapSeconds, watts, count);
    }

    /** How far power would run on by itself from this speed. */
    public double coastWatts(double wattsPerSecond) {
        return Math.abs(wattsPerSecond) * tauSeconds;
    }

    /** The same, if the unit is as slow and weak as it may yet prove to be. */
    double followSlowly(Trajectory trajectory) {
        return followOff(trajectory, SLOW_DEVIATIONS);
    }

    /** The same, if power followed each setpoint at once. */
    double followAtOnce(Trajectory trajectory) {
        return trajectory.follow(0, KindShape.SHORTEST_TAU_SECONDS, Float.MAX_VALUE, gain, Damping.NONE);
    }

    /** The least in the direction of the sign, whether it proves slow on the way up or quick on the way down. */
    double leastWatts(Trajectory trajectory, int sign) {
        return Math.min(sign * followOff(trajectory, -SLOW_DEVIATIONS), sign * followSlowly(trajectory));
    }

    private double followOff(Trajectory trajectory, double deviations) {
        return trajectory.follow(
                deadSeconds + deviations * timingDoubtSeconds(),
                tauSeconds(deviations),
                rampWattsPerSecond(deviations),
                gain - SLOW_DEVIATIONS * deviation(GAIN),
                kind.damping());
    }

    /** How far it gets from rest toward a goal, so long after a command is applied, if it is slower than it has shown. */
    public double reachedWatts(double goalWatts, double seconds) {
        double movingSeconds = seconds - deadSeconds - WARY_DEVIATIONS * deviation(DEAD);
        return goalWatts > 0 && movingSeconds > 0
                ? approach(
                        0, goalWatts, movingSeconds, tauSeconds(WARY_DEVIATIONS), rampWattsPerSecond(WARY_DEVIATIONS))
                : 0;
    }

    /** The share of a small step that it has made, so long after a command is applied. */
    public double settledShare(double seconds) {
        return 1 - Decay.after(Math.max(0, seconds - deadSeconds) / tauSeconds);
    }

    private double tauSeconds(double deviations) {
        return tauSeconds * Math.exp(deviations * deviation(LOG_TAU));
    }

    private double rampWattsPerSecond(double deviations) {
        return rampWattsPerSecond * Math.exp(-deviations * Math.sqrt(variance(LOG_RAMP) + variance(LOG_TAU)));
    }

    /** How long power takes to pass zero on its way to a goal. */
    double secondsToZero(double watts, double goalWatts) {
        return secondsToZero(watts, goalWatts, tauSeconds, rampWattsPerSecond);
    }

    static double secondsToZero(double watts, double goalWatts, double tauSeconds, double rampWattsPerSecond) {
        if (watts * goalWatts >= 0) {
            return 0;
        }
        double leftWatts = Math.abs(goalWatts);
        double settlingWatts = Math.clamp(rampWattsPerSecond * tauSeconds, leftWatts, Math.abs(goalWatts - watts));
        return (Math.abs(goalWatts - watts) - settlingWatts) / rampWattsPerSecond
                + tauSeconds * Math.log(settlingWatts / leftWatts);
    }

    /** Moves with the kind's mean, as far as the unit's own readings leave room for that. Prompt ones stay valid. */
    void followKind(boolean prompt) {
        if (!prompt && kind.response.voids(followedVersion)) {
            float ownGain = gain;
            float gainVariance = covariance[GAIN * TERMS + GAIN];
            startFromKind();
            // So sure a gain comes from settled readings, which no error in timing has touched.
            if (gainVariance < TELLING_MOVE * TELLING_MOVE) {
                gain = ownGain;
                covariance[GAIN * TERMS + GAIN] = gainVariance;
                derive(false);
            }
        } else if (kind.response.version() != followedVersion) {
            move(moved(DEAD), moved(LOG_TAU), moved(LOG_RAMP));
            gain = (float) Math.clamp(gain + moved(GAIN), LEAST_GAIN, MOST_GAIN);
            caughtUpWithKind();
        }
    }

    private void caughtUpWithKind() {
        System.arraycopy(kind.response.shift(), 0, followed, 0, TERMS);
        followedVersion = kind.response.version();
        derive(true);
    }

    private double moved(int term) {
        double moved = 0;
        for (int j = 0; j < TERMS; j++) {
            moved += covariance[term * TERMS + j] * (kind.response.shift()[j] - followed[j]);
        }
        return moved;
    }

    private void move(double dead, double logTau, double logRamp) {
        double linearShare = Math.clamp(
                rampWattsPerSecond * tauSeconds / nameplateWatts * Math.exp(logRamp),
                KindShape.LEAST_LINEAR_SHARE,
                KindShape.MOST_LINEAR_SHARE);
        deadSeconds = (float) Math.clamp(deadSeconds + dead, 0, KindShape.LONGEST_DEAD_SECONDS);
        tauSeconds = (float) Math.clamp(
                tauSeconds * Math.exp(logTau), KindShape.SHORTEST_TAU_SECONDS, KindShape.LONGEST_TAU_SECONDS);
        rampWattsPerSecond = (float) (linearShare * nameplateWatts / tauSeconds);
    }

    /** Whether power is so near its goal that the rest of the way would teach only the gain. */
    boolean hasSettled(double watts, double goalWatts) {
        return Math.abs(goalWatts - watts) <= TELLING_MOVE * nameplateWatts;
    }

    /** Slopes are secants over one deviation either way, since a tangent is flat wherever the guess has settled. */
    void predict(Trajectory trajectory, double swingWatts, Prediction out) {
        out.watts = follow(trajectory);
        out.wattsPerSecond = trajectory.endWattsPerSecond();
        double noiseWatts = noiseWatts();
        out.timed = false;
        double movedWatts = 0.02 * (out.watts - trajectory.startWatts());
        double misfitWatts = swingWatts * kind.response.misfitShare();
        out.variance = 1.5 * noiseWatts * noiseWatts + movedWatts * movedWatts + misfitWatts * misfitWatts;
        out.moving = trajectory.moves(deadSeconds, deadDoubtSeconds, gain, TELLING_MOVE * nameplateWatts)
                || coastWatts(trajectory.startWattsPerSecond()) > TELLING_MOVE * nameplateWatts;
        out.teaches =
                !out.moving || deadDoubtSeconds > WELL_TIMED_SECONDS || ++movingReadings % READINGS_PER_LESSON == 0;
        if (!out.teaches) {
            out.variance += Math.pow(UNTAUGHT_ERROR * swingWatts, 2);
        } else if (out.moving) {
            weighAllTerms(trajectory, out);
        } else {
            weighGain(trajectory, out);
        }
    }

    private void weighAllTerms(Trajectory trajectory, Prediction out) {
        boolean clearOfRamp = trajectory.topWattsPerSecond() < rampWattsPerSecond * Decay.after(deviation(LOG_RAMP));
        for (int term = 0; term < TERMS; term++) {
            double step = term == DEAD ? timingDoubtSeconds() : deviation(term);
            if (term == LOG_RAMP && clearOfRamp) {
                out.slope[term] = 0;
            } else if (term != DEAD && step < STRAIGHT_DEVIATION) {
                out.slope[term] = (followShifted(trajectory, term, step) - out.watts) / step;
            } else {
                double above = followShifted(trajectory, term, step);
                double below = followShifted(trajectory, term, -step);
                double bendWatts = above + below - 2 * out.watts;
                out.slope[term] = (above - below) / (2 * step);
                out.variance += bendWatts * bendWatts / 2;
            }
        }
        if (!showsRamp(trajectory)) {
            out.variance += Math.pow(out.slope[LOG_RAMP] * deviation(LOG_RAMP), 2);
            out.slope[LOG_RAMP] = 0;
        }
        double jitterWatts = out.slope[DEAD] * kind.response.jitterSeconds();
        out.timed = Math.abs(out.slope[DEAD]) > TELLING_MOVE * nameplateWatts * 4;
        out.variance += jitterWatts * jitterWatts;
        for (int i = 0; i < TERMS; i++) {
            out.pull[i] = 0;
            for (int j = 0; j < TERMS; j++) {
                out.pull[i] += covariance[i * TERMS + j] * out.slope[j];
            }
            out.variance += out.slope[i] * out.pull[i];
        }
    }

    private boolean showsRamp(Trajectory trajectory) {
        return (trajectory.isInstant() || deviation(DEAD) < RAMP_TIMING_SECONDS)
                && trajectory.wayWatts(deadSeconds, gain) > RAMPING_MOVE * nameplateWatts;
    }

    private void weighGain(Trajectory trajectory, Prediction out) {
        double step = deviation(GAIN);
        double slope = (trajectory.follow(deadSeconds, tauSeconds, rampWattsPerSecond, gain + step, kind.damping())
                        - out.watts)
                / step;
        for (int i = 0; i < TERMS; i++) {
            out.pull[i] = covariance[i * TERMS + GAIN] * slope;
        }
        out.variance += slope * out.pull[GAIN];
    }

    private double followShifted(Trajectory trajectory, int term, double shift) {
        double factor = term == LOG_TAU || term == LOG_RAMP ? Math.exp(shift) : 1;
        return trajectory.follow(
                term == DEAD ? deadSeconds + shift : deadSeconds,
                term == LOG_TAU ? tauSeconds * factor : tauSeconds,
                term == LOG_TAU ? rampWattsPerSecond / factor : rampWattsPerSecond * factor,
                term == GAIN ? gain + shift : gain,
                kind.damping());
    }

    void learn(Prediction prediction, double meteredWatts) {
        if (!prediction.teaches) {
            return;
        }
        double errorWatts = meteredWatts - prediction.watts;
        double variance = Math.max(prediction.variance, errorWatts * errorWatts * (1 / (SURPRISE * SURPRISE)));
        double[] pull = prediction.pull;
        double precision = 1 / variance;
        double weight = errorWatts * precision;
        gain = (float) Math.clamp(gain + pull[GAIN] * weight, LEAST_GAIN, MOST_GAIN);
        if (prediction.moving) {
            move(pull[DEAD] * weight, pull[LOG_TAU] * weight, pull[LOG_RAMP] * weight);
        } else if (prediction.watts != 0 && Math.abs(errorWatts) < MOST_ROUNDING_SHARE * nameplateWatts) {
            double meterWatts = METER_NOISE * nameplateWatts;
            double squareWatts = Math.min(errorWatts * errorWatts, SURPRISE * SURPRISE * prediction.variance);
            kind.settledOffBy(
                    squareWatts - prediction.variance + noiseWatts() * noiseWatts() - meterWatts * meterWatts);
        }
        if (prediction.timed) {
            kind.response.mistimed(errorWatts * errorWatts / prediction.variance);
        }
        boolean surprised = variance > prediction.variance;
        for (int i = 0; i < TERMS; i++) {
            for (int j = 0; j < TERMS; j++) {
                covariance[i * TERMS + j] -= (float) (pull[i] * pull[j] * precision);
            }
            double own = covariance[i * TERMS + i];
            if ((prediction.moving || i == GAIN) && own < ResponsePrior.DEVIATION[i] * ResponsePrior.DEVIATION[i]) {
                covariance[i * TERMS + i] +=
                        (float) (WANDER_PER_READING[i] * WANDER_PER_READING[i] + (surprised ? own : 0));
            }
        }
        derive(prediction.moving);
    }

    private void derive(boolean tauChanged) {
        tauClass = tauChanged ? TauClass.of(tauSeconds) : tauClass;
        deadDoubtSeconds = (float) (2 * timingDoubtSeconds());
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
            surerBy +=
                    (covariance[variance] - lesson.get(start + variance)) / Math.pow(ResponsePrior.DEVIATION[term], 2);
        }
        if (surerBy > 0) {
            lesson.get(covariance);
            deadSeconds = lesson.get();
            tauSeconds = lesson.get();
            rampWattsPerSecond = lesson.get();
            gain = lesson.get();
            caughtUpWithKind();
        }
        lesson.position(start + LESSON_VALUES);
    }

    public double touch() {
        return nameplateWatts + deadSeconds + leastGain;
    }

    public double touchCovariance() {
        return covariance[0] + covariance[TERMS * TERMS - 1];
    }

    private double deviation(int term) {
        return Math.sqrt(variance(term));
    }

    private double variance(int term) {
        return Math.max(covariance[term * TERMS + term], 1e-8);
    }

    /** The standard deviation of the time at which a command takes effect. */
    public double timingDoubtSeconds() {
        double jitterSeconds = kind.response.jitterSeconds();
        return Math.sqrt(Math.max(covariance[DEAD * TERMS + DEAD], 0) + jitterSeconds * jitterSeconds);
    }

    /** The standard deviation of a reading about the goal that the unit has settled at. */
    public double noiseWatts() {
        double meterWatts = METER_NOISE * nameplateWatts;
        return Math.sqrt(meterWatts * meterWatts + kind.roundingVariance());
    }

    public double deadSeconds() {
        return deadSeconds;
    }

    /** The dead time is hardly wrong by more than this. */
    public double deadDoubtSeconds() {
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
    public double leastGain() {
        return leastGain;
    }

    public double gain() {
        return gain;
    }
}
