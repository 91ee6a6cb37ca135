package tidewell.planner.estimate;

/** A stretch of one unit's time: where its power began, what it was asked, and what limits it. Scratch space. */
public final class Trajectory {
    /** A slice of a swing this long keeps its period right to within 2%. */
    private static final double RADIANS_PER_SLICE = 0.4;

    /** A longer time has outlasted the swing, and the rule stays stable in slices of any length. */
    private static final int MOST_SLICES = 60;

    public final Schedule schedule = new Schedule();

    private double startWatts;
    private double fromSeconds;
    private double meanFromSeconds;
    private double toSeconds;
    private double upWatts;
    private double downWatts;
    private double baselineWatts;
    private double minWatts;
    private double pauseFromSeconds;
    private double pauseUntilSeconds;

    /** Where the last {@link #follow} ended. */
    private double endWatts;

    private double endWattsPerSecond;

    /** NaN if it is not known, and power is to be followed by a first-order response. */
    private double startWattsPerSecond;

    /** It comes after the schedule is written, and before a minimum or a pause. */
    public void limit(double upWatts, double downWatts) {
        this.upWatts = upWatts;
        this.downWatts = downWatts;
        minWatts = 0;
        pauseFromSeconds = pauseUntilSeconds = Double.NEGATIVE_INFINITY;
    }

    /** While the unit is steered, a total power under the minimum is zero. */
    void minimum(double baselineWatts, double minWatts) {
        this.baselineWatts = baselineWatts;
        this.minWatts = minWatts;
    }

    /** Total power heads for zero between these times of the schedule, whatever is asked. */
    void pause(double fromSeconds, double untilSeconds) {
        pauseFromSeconds = fromSeconds;
        pauseUntilSeconds = untilSeconds;
        if (untilSeconds > fromSeconds) {
            schedule.split(fromSeconds);
            schedule.split(untilSeconds);
        }
    }

    public void span(double startWatts, double fromSeconds, double toSeconds) {
        this.startWatts = startWatts;
        startWattsPerSecond = Double.NaN;
        this.fromSeconds = fromSeconds;
        this.toSeconds = meanFromSeconds = toSeconds;
    }

    /** Power was changing so fast when the span began. Only with that can ringing be followed. */
    public void moving(double wattsPerSecond) {
        startWattsPerSecond = wattsPerSecond;
    }

    /** Begins the next span where the last one that was followed ended. */
    public void goOn(double untilSeconds) {
        span(endWatts, toSeconds, untilSeconds);
        moving(endWattsPerSecond);
    }

    /** Makes {@link #goOn} begin from this state. */
    public void standAt(double watts, double wattsPerSecond, double atSeconds) {
        endWatts = watts;
        endWattsPerSecond = wattsPerSecond;
        toSeconds = atSeconds;
    }

    public double endWattsPerSecond() {
        return endWattsPerSecond;
    }

    public double startWattsPerSecond() {
        return Double.isNaN(startWattsPerSecond) ? 0 : startWattsPerSecond;
    }

    /** Makes {@link #follow} give what a register would: the mean over so many last seconds of the span. */
    void average(double seconds) {
        meanFromSeconds = Math.max(fromSeconds, toSeconds - seconds);
    }

    /** Whether the span lies between two instant readings at the quickest pace. */
    boolean isInstant() {
        return meanFromSeconds == toSeconds && toSeconds - fromSeconds < 1.6 * UnitLink.REPORT_PERIOD_SECONDS;
    }

    double meanSeconds() {
        return toSeconds - meanFromSeconds;
    }

    double startWatts() {
        return startWatts;
    }

    double fromSeconds() {
        return fromSeconds;
    }

    double endWatts() {
        return endWatts;
    }

    /** Where power settles under a step of the schedule. */
    public double goalWatts(int step, double gain) {
        double watts = limited(gain * schedule.watts(step));
        return isPaused(step) || (Math.abs(watts + baselineWatts) < minWatts && schedule.watts(step) != 0)
                ? -baselineWatts
                : watts;
    }

    /** What a meter would show for the end of the span, for a unit with this response. */
    double follow(double deadSeconds, double tauSeconds, double rampWattsPerSecond, double gain, double damping) {
        return Damping.rings(damping) && !Double.isNaN(startWattsPerSecond)
                ? swing(
                        Math.max(0, deadSeconds - Damping.earlySeconds(damping, tauSeconds)),
                        Damping.naturalSeconds(damping, tauSeconds),
                        rampWattsPerSecond,
                        gain,
                        damping)
                : settle(deadSeconds, tauSeconds, rampWattsPerSecond, gain);
    }

    /** By the trapezoidal rule, since the limits on speed and power leave no closed form. */
    private double swing(double deadSeconds, double naturalSeconds, double ramp, double gain, double damping) {
        double watts = limited(startWatts);
        double speed = watts == startWatts ? startWattsPerSecond : 0;
        double joules = 0;
        double atSeconds = fromSeconds;
        int step = schedule.stepAt(fromSeconds - deadSeconds);
        while (atSeconds < toSeconds) {
            boolean averaged = atSeconds >= meanFromSeconds;
            double stepEndSeconds = schedule.untilSeconds(step) + deadSeconds;
            double untilSeconds = Math.min(stepEndSeconds, averaged ? toSeconds : meanFromSeconds);
            double goalWatts = goalWatts(step, gain);
            double seconds = Math.max(0, untilSeconds - atSeconds);
            int slices = (int) Math.min(MOST_SLICES, seconds / (RADIANS_PER_SLICE * naturalSeconds)) + 1;
            double half = seconds / slices / 2;
            double stiffness = half / (naturalSeconds * naturalSeconds);
            double drag = 2 * damping * half / naturalSeconds + stiffness * half;
            double kept = (1 - drag) / (1 + drag);
            double pull = 2 * stiffness / (1 + drag);
            boolean stops = isPaused(step);
            for (int slice = 0; slice < slices; slice++) {
                double nextSpeed = kept * speed + pull * (goalWatts - watts);
                nextSpeed = nextSpeed > ramp ? ramp : nextSpeed < -ramp ? -ramp : nextSpeed;
                double freeWatts = watts + half * (speed + nextSpeed);
                double nextWatts =
                        stops && (freeWatts - goalWatts) * (watts - goalWatts) <= 0 ? goalWatts : limited(freeWatts);
                joules += averaged ? half * (watts + nextWatts) : 0;
                speed = nextWatts == freeWatts ? nextSpeed : 0;
                watts = nextWatts;
            }
            atSeconds = untilSeconds;
            step += stepEndSeconds <= untilSeconds ? 1 : 0;
        }
        endWatts = watts;
        endWattsPerSecond = speed;
        return meanFromSeconds < toSeconds ? joules / (toSeconds - meanFromSeconds) : watts;
    }

    private boolean isPaused(int step) {
        double untilSeconds = schedule.untilSeconds(step);
        return untilSeconds > pauseFromSeconds && untilSeconds <= pauseUntilSeconds;
    }

    private double settle(double deadSeconds, double tauSeconds, double rampWattsPerSecond, double gain) {
        endWattsPerSecond = 0;
        double watts = limited(startWatts);
        double joules = 0;
        double atSeconds = fromSeconds;
        int step = schedule.stepAt(fromSeconds - deadSeconds);
        while (atSeconds < toSeconds) {
            boolean averaged = atSeconds >= meanFromSeconds;
            double stepEndSeconds = schedule.untilSeconds(step) + deadSeconds;
            double untilSeconds = Math.min(stepEndSeconds, averaged ? toSeconds : meanFromSeconds);
            double seconds = Math.max(0, untilSeconds - atSeconds);
            double goalWatts = goalWatts(step, gain);
            double nextWatts = Response.approach(watts, goalWatts, seconds, tauSeconds, rampWattsPerSecond);
            if (averaged) {
                joules += joules(watts, nextWatts, goalWatts, seconds, tauSeconds, rampWattsPerSecond);
            }
            watts = nextWatts;
            atSeconds = untilSeconds;
            step += stepEndSeconds <= untilSeconds ? 1 : 0;
        }
        endWatts = watts;
        return meanFromSeconds < toSeconds ? joules / (toSeconds - meanFromSeconds) : watts;
    }

    /** The energy under one {@link Response#approach}. */
    private static double joules(
            double fromWatts, double toWatts, double goalWatts, double seconds, double tau, double ramp) {
        double rampSeconds = Math.clamp(Math.abs(goalWatts - fromWatts) / ramp - tau, 0, seconds);
        double rampedWatts = fromWatts + Math.copySign(ramp * rampSeconds, goalWatts - fromWatts);
        return (fromWatts + rampedWatts) / 2 * rampSeconds
                + goalWatts * (seconds - rampSeconds)
                - (toWatts - rampedWatts) * tau;
    }

    /** How far the setpoint went in all, in the span as it is for any dead time between these. */
    double movedWatts(double deadSeconds, double leastDeadSeconds) {
        double wayWatts = 0;
        int last = schedule.stepAt(toSeconds - leastDeadSeconds);
        for (int step = schedule.stepAt(fromSeconds - deadSeconds); step < last; step++) {
            wayWatts += Math.abs(schedule.watts(step + 1) - schedule.watts(step));
        }
        return wayWatts;
    }

    /** How far it went and came back, so that the power at the two ends does not show it. */
    double turnedWatts(double deadSeconds) {
        double netWatts = schedule.wattsAt(toSeconds - deadSeconds) - schedule.wattsAt(fromSeconds - deadSeconds);
        return (movedWatts(deadSeconds, deadSeconds) - Math.abs(netWatts)) / 2;
    }

    /** Whether power has more than this to go, for any dead time within the doubt. */
    boolean moves(double deadSeconds, double doubtSeconds, double gain, double leastWatts) {
        int last = schedule.stepAt(toSeconds - deadSeconds + doubtSeconds);
        for (int step = schedule.stepAt(fromSeconds - deadSeconds - doubtSeconds); step <= last; step++) {
            if (Math.abs(goalWatts(step, gain) - startWatts) > leastWatts) {
                return true;
            }
        }
        return false;
    }

    /** The furthest that a goal in the span lies from where power began. */
    double wayWatts(double deadSeconds, double gain) {
        double wayWatts = 0;
        int last = schedule.stepAt(toSeconds - deadSeconds);
        for (int step = schedule.stepAt(fromSeconds - deadSeconds); step <= last; step++) {
            wayWatts = Math.max(wayWatts, Math.abs(goalWatts(step, gain) - startWatts));
        }
        return wayWatts;
    }

    private double limited(double watts) {
        return watts > upWatts ? upWatts : watts < -downWatts ? -downWatts : watts;
    }
}
