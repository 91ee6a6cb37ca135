package tidewell.planner.estimate;

import java.util.stream.IntStream;

/** One inverter's power on its way to a goal: it settles, or swings if it rings. Scratch space of a {@link Trajectory}. */
final class Motion {
    /** With so many, the period of a swing is right to within 2%. */
    private static final double SLICES_PER_RADIAN = 2.5;

    /** A longer time has outlasted the swing, and the rule stays stable in slices of any length. */
    private static final int MOST_SLICES = 61;

    /** By the number of slices, half of one as a share of all. Divisions are most of what a short move costs. */
    private static final double[] HALF_SLICE = IntStream.rangeClosed(0, MOST_SLICES)
            .mapToDouble(slices -> 0.5 / slices)
            .toArray();

    double watts;
    double wattsPerSecond;

    /** The highest speed since it set out. */
    double topWattsPerSecond;

    /** The energy of the metered moves since it set out. */
    double joules;

    /** From a change of setpoint until power starts to move. */
    double lateSeconds;

    double gain;

    private final double[] unused = new double[1];
    private double deadSeconds;
    private double tauSeconds;
    private double rampWattsPerSecond;
    private double damping;
    private double upWatts;
    private double downWatts;

    // Of a response that rings. Two depend on the damping alone, which all of a kind's units share.
    private double radiansPerSecond;
    private double radiansPerTau;
    private double earlyTaus;
    private double ringingDamping;

    /** Takes on a response, and says whether it had that already. */
    boolean respond(double dead, double tau, double ramp, double newGain, double ratio) {
        if (dead == deadSeconds && tau == tauSeconds && ramp == rampWattsPerSecond && ratio == damping) {
            boolean same = newGain == gain;
            gain = newGain;
            return same;
        }
        lateSeconds = deadSeconds = dead;
        tauSeconds = tau;
        rampWattsPerSecond = ramp;
        gain = newGain;
        damping = ratio;
        if (Damping.rings(ratio)) {
            if (ratio != ringingDamping) {
                ringingDamping = ratio;
                radiansPerTau = 1 / Damping.naturalSeconds(ratio, 1);
                earlyTaus = Damping.earlySeconds(ratio, 1);
            }
            radiansPerSecond = radiansPerTau / tau;
            lateSeconds = Math.max(0, dead - earlyTaus * tau);
        }
        return false;
    }

    void setOut(double fromWatts, double fromWattsPerSecond, double mostUpWatts, double mostDownWatts) {
        upWatts = mostUpWatts;
        downWatts = mostDownWatts;
        watts = limited(fromWatts);
        wattsPerSecond = Damping.rings(damping) && watts == fromWatts ? fromWattsPerSecond : 0;
        joules = topWattsPerSecond = 0;
    }

    /** @param stops whether it stays at the goal once it gets there, however fast it comes */
    void move(double goalWatts, boolean stops, double seconds, boolean metered) {
        if (Damping.rings(damping)) {
            double swungJoules = swing(goalWatts, stops, seconds, unused, 0, 1);
            joules += metered ? swungJoules : 0;
        } else {
            double fromWatts = watts;
            topWattsPerSecond = Math.max(topWattsPerSecond, Math.abs(goalWatts - fromWatts) / tauSeconds);
            watts = UnitResponse.approach(fromWatts, goalWatts, seconds, tauSeconds, rampWattsPerSecond);
            joules += metered ? settledJoules(fromWatts, goalWatts, seconds) : 0;
        }
    }

    /** Makes so many such moves, and writes the power after each from a place on. */
    void sample(double goalWatts, boolean stops, double seconds, double[] samples, int first, int count) {
        if (Damping.rings(damping)) {
            swing(goalWatts, stops, seconds, samples, first, count);
            return;
        }
        double leftShare = Decay.after(seconds / tauSeconds);
        double linearWatts = rampWattsPerSecond * tauSeconds;
        double gapWatts = watts - goalWatts;
        for (int i = first; i < first + count; i++) {
            gapWatts = Math.abs(gapWatts) <= linearWatts
                    ? gapWatts * leftShare
                    : UnitResponse.approach(gapWatts, 0, seconds, tauSeconds, rampWattsPerSecond);
            samples[i] = goalWatts + gapWatts;
        }
        watts = goalWatts + gapWatts;
    }

    /** By the trapezoidal rule, since the limits on speed and power leave no closed form. Returns the energy. */
    private double swing(double goalWatts, boolean stops, double seconds, double[] samples, int first, int count) {
        int slices = Math.min(MOST_SLICES - 1, (int) (SLICES_PER_RADIAN * seconds * radiansPerSecond)) + 1;
        double half = seconds * HALF_SLICE[slices];
        double radians = half * radiansPerSecond;
        double share = 2 / (1 + radians * (2 * damping + radians));
        double kept = share - 1;
        double pull = share * radians * radiansPerSecond;
        double ramp = rampWattsPerSecond;
        double power = watts;
        double speed = wattsPerSecond;
        double sum = 0;
        double top = topWattsPerSecond;
        int sample = first;
        for (int left = slices; sample < first + count; ) {
            double nextSpeed = kept * speed + pull * (goalWatts - power);
            top = Math.max(top, Math.abs(nextSpeed));
            if (Math.abs(nextSpeed) > ramp) {
                nextSpeed = Math.copySign(ramp, nextSpeed);
            }
            double next = power + half * (speed + nextSpeed);
            boolean stopped = stops && (next - goalWatts) * (power - goalWatts) <= 0;
            if (stopped || next > upWatts || next < -downWatts) {
                next = stopped ? goalWatts : limited(next);
                nextSpeed = 0;
            }
            sum += power + next;
            speed = nextSpeed;
            power = next;
            if (--left == 0) {
                samples[sample++] = power;
                left = slices;
            }
        }
        watts = power;
        wattsPerSecond = speed;
        topWattsPerSecond = top;
        return half * sum;
    }

    /** The energy under the {@link UnitResponse#approach} that has just been made. */
    private double settledJoules(double fromWatts, double goalWatts, double seconds) {
        double rampWatts = Math.abs(goalWatts - fromWatts) - rampWattsPerSecond * tauSeconds;
        if (rampWatts <= 0) {
            return goalWatts * seconds - (watts - fromWatts) * tauSeconds;
        }
        double rampSeconds = Math.min(rampWatts / rampWattsPerSecond, seconds);
        double rampedWatts = fromWatts + Math.copySign(rampWattsPerSecond * rampSeconds, goalWatts - fromWatts);
        return (fromWatts + rampedWatts) / 2 * rampSeconds
                + goalWatts * (seconds - rampSeconds)
                - (watts - rampedWatts) * tauSeconds;
    }

    private double limited(double power) {
        return power > upWatts ? upWatts : power < -downWatts ? -downWatts : power;
    }
}
