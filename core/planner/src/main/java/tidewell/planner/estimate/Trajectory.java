package tidewell.planner.estimate;

/** A stretch of one unit's time: where its power began, what it was asked, and what limits it. Scratch space. */
public final class Trajectory {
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
        this.fromSeconds = fromSeconds;
        this.toSeconds = meanFromSeconds = toSeconds;
    }

    /** Makes {@link #follow} give what a register would: the mean over so many last seconds of the span. */
    void average(double seconds) {
        meanFromSeconds = Math.max(fromSeconds, toSeconds - seconds);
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
        double untilSeconds = schedule.untilSeconds(step);
        boolean paused = untilSeconds > pauseFromSeconds && untilSeconds <= pauseUntilSeconds;
        return paused || (Math.abs(watts + baselineWatts) < minWatts && schedule.watts(step) != 0)
                ? -baselineWatts
                : watts;
    }

    /** What a meter would show for the end of the span, for a unit with this response. */
    double follow(double deadSeconds, double tauSeconds, double rampWattsPerSecond, double gain) {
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

    private double limited(double watts) {
        return watts > upWatts ? upWatts : watts < -downWatts ? -downWatts : watts;
    }
}
