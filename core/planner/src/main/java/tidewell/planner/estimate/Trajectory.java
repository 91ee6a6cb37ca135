package tidewell.planner.estimate;

/** A trajectory of one unit's time: where its power began, what it was asked, and what limits it. Scratch space. */
public final class Trajectory {
    public final Schedule schedule = new Schedule();

    private double startWatts;
    private double fromSeconds;
    private double toSeconds;
    private double upWatts;
    private double downWatts;

    public void limit(double upWatts, double downWatts) {
        this.upWatts = upWatts;
        this.downWatts = downWatts;
    }

    public void span(double startWatts, double fromSeconds, double toSeconds) {
        this.startWatts = startWatts;
        this.fromSeconds = fromSeconds;
        this.toSeconds = toSeconds;
    }

    double startWatts() {
        return startWatts;
    }

    /** How much of the power at the start the limits no longer allow. */
    double cutWatts() {
        return startWatts - limited(startWatts);
    }

    /** Where power settles under a step of the schedule. */
    public double goalWatts(int step, double gain) {
        return limited(gain * schedule.watts(step));
    }

    /** The power at the end, for a unit with this response. */
    public double follow(double deadSeconds, double tauSeconds, double rampWattsPerSecond, double gain) {
        double watts = limited(startWatts);
        double atSeconds = fromSeconds;
        for (int step = schedule.stepAt(fromSeconds - deadSeconds); atSeconds < toSeconds; step++) {
            double untilSeconds = Math.min(schedule.untilSeconds(step) + deadSeconds, toSeconds);
            watts = Response.approach(
                    watts, goalWatts(step, gain), untilSeconds - atSeconds, tauSeconds, rampWattsPerSecond);
            atSeconds = untilSeconds;
        }
        return watts;
    }

    /** How far the setpoint went and came back, so that the power at the two ends does not show it. */
    double turnedWatts(double deadSeconds) {
        int first = schedule.stepAt(fromSeconds - deadSeconds);
        int last = schedule.stepAt(toSeconds - deadSeconds);
        double wayWatts = 0;
        for (int step = first; step < last; step++) {
            wayWatts += Math.abs(schedule.watts(step + 1) - schedule.watts(step));
        }
        return (wayWatts - Math.abs(schedule.watts(last) - schedule.watts(first))) / 2;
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
