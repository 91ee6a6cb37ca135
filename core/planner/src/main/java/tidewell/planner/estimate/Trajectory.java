package tidewell.planner.estimate;

/** A stretch of one unit's time: where its power began, what it was asked, and what limits it. Scratch space. */
public final class Trajectory {

    public final Schedule schedule = new Schedule();

    private final Motion motion = new Motion();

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

    /** What the last {@link #follow} gave, or NaN once anything has changed. A reading asks for it several times. */
    private double followedWatts = Double.NaN;

    /** NaN if it is not known, and power is to be followed by a first-order response. */
    private double startWattsPerSecond;

    /** It comes after the schedule is written, and before a minimum or a pause. */
    public void limit(double upWatts, double downWatts) {
        this.upWatts = upWatts;
        this.downWatts = downWatts;
        minWatts = 0;
        followedWatts = Double.NaN;
        pauseFromSeconds = pauseUntilSeconds = Double.NEGATIVE_INFINITY;
    }

    /** While the unit is steered, a total power under the minimum is zero. */
    void minimum(double baselineWatts, double minWatts) {
        followedWatts = baselineWatts == this.baselineWatts && minWatts == this.minWatts ? followedWatts : Double.NaN;
        this.baselineWatts = baselineWatts;
        this.minWatts = minWatts;
    }

    /** Total power heads for zero between these times of the schedule, whatever is asked. */
    void pause(double fromSeconds, double untilSeconds) {
        boolean same = fromSeconds == pauseFromSeconds && untilSeconds == pauseUntilSeconds;
        followedWatts = same ? followedWatts : Double.NaN;
        pauseFromSeconds = fromSeconds;
        pauseUntilSeconds = untilSeconds;
        if (untilSeconds > fromSeconds) {
            schedule.split(fromSeconds);
            schedule.split(untilSeconds);
        }
    }

    public void span(double startWatts, double fromSeconds, double toSeconds) {
        this.startWatts = startWatts;
        startWattsPerSecond = followedWatts = Double.NaN;
        this.fromSeconds = fromSeconds;
        this.toSeconds = meanFromSeconds = toSeconds;
    }

    /** Power was changing so fast when the span began. Only with that can ringing be followed. */
    public void moving(double wattsPerSecond) {
        startWattsPerSecond = wattsPerSecond;
        followedWatts = Double.NaN;
    }

    public double endWattsPerSecond() {
        return motion.wattsPerSecond;
    }

    /** A lower ramp limit than this would have held the last {@link #follow} back. */
    double topWattsPerSecond() {
        return motion.topWattsPerSecond;
    }

    public double startWattsPerSecond() {
        return Double.isNaN(startWattsPerSecond) ? 0 : startWattsPerSecond;
    }

    /** Makes {@link #follow} give what a register would: the mean over so many last seconds of the span. */
    void average(double seconds) {
        meanFromSeconds = Math.max(fromSeconds, toSeconds - seconds);
        followedWatts = Double.NaN;
    }

    /** Whether the span lies between two instant readings at the quickest pace. */
    boolean isInstant() {
        return meanFromSeconds == toSeconds && toSeconds - fromSeconds < 1.6 * LinkEstimate.REPORT_PERIOD_SECONDS;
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

    /** Where the last {@link #follow} ended. */
    double endWatts() {
        return motion.watts;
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
        boolean same = motion.respond(
                deadSeconds,
                tauSeconds,
                rampWattsPerSecond,
                gain,
                Double.isNaN(startWattsPerSecond) ? Damping.NONE : damping);
        if (!same || Double.isNaN(followedWatts)) {
            int step = advance(setOut(), fromSeconds, Math.min(meanFromSeconds, toSeconds), false);
            if (meanFromSeconds < toSeconds) {
                advance(step, meanFromSeconds, toSeconds, true);
                followedWatts = motion.joules / (toSeconds - meanFromSeconds);
            } else {
                followedWatts = motion.watts;
            }
        }
        return followedWatts;
    }

    /** Writes the power at so many evenly spaced times, whatever the span's end. Before its start, power stands still. */
    void sample(
            UnitResponse response, double damping, double firstSeconds, double gapSeconds, double[] watts, int count) {
        motion.respond(
                response.deadSeconds(), response.tauSeconds(), response.rampWattsPerSecond(), response.gain(), damping);
        followedWatts = Double.NaN;
        int step = setOut();
        double atSeconds = fromSeconds;
        for (int done = 0; done < count; ) {
            double nextSeconds = firstSeconds + done * gapSeconds;
            step = advance(step, atSeconds, nextSeconds, false);
            watts[done++] = motion.watts;
            if (nextSeconds >= atSeconds) {
                // The times up to the next change of setpoint are all reached alike.
                double leftSeconds = schedule.untilSeconds(step) + motion.lateSeconds - nextSeconds;
                int alike = Math.min(count - done, (int) (leftSeconds / gapSeconds));
                if (alike > 0) {
                    motion.sample(goalWatts(step, motion.gain), isPaused(step), gapSeconds, watts, done, alike);
                    done += alike;
                }
                atSeconds = firstSeconds + (done - 1) * gapSeconds;
            }
        }
    }

    /** Puts the motion at the start of the span, and returns the step that it follows there. */
    private int setOut() {
        motion.setOut(startWatts, startWattsPerSecond(), upWatts, downWatts);
        return schedule.stepAt(fromSeconds - motion.lateSeconds);
    }

    /** Moves on from one time to another, and returns the step that is followed then. */
    private int advance(int firstStep, double sinceSeconds, double untilSeconds, boolean metered) {
        int step = firstStep;
        for (double atSeconds = sinceSeconds; atSeconds < untilSeconds; ) {
            double stepEndSeconds = schedule.untilSeconds(step) + motion.lateSeconds;
            boolean ends = stepEndSeconds <= untilSeconds;
            double nextSeconds = ends ? stepEndSeconds : untilSeconds;
            if (nextSeconds > atSeconds) {
                motion.move(goalWatts(step, motion.gain), isPaused(step), nextSeconds - atSeconds, metered);
            }
            atSeconds = nextSeconds;
            step += ends ? 1 : 0;
        }
        return step;
    }

    private boolean isPaused(int step) {
        double untilSeconds = schedule.untilSeconds(step);
        return untilSeconds <= pauseUntilSeconds && untilSeconds > pauseFromSeconds;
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

    /**
     * The furthest goal of the span in the direction of the sign, which is negative if all lie the other way. No reading
     * shows that a limit held under a setpoint which has ended.
     */
    double furthestGoalWatts(int sign, double deadSeconds, double gain) {
        int last = schedule.stepAt(toSeconds);
        double furthestWatts = sign * goalWatts(last, gain);
        for (int step = schedule.stepAt(fromSeconds - deadSeconds); step < last; step++) {
            furthestWatts = Math.max(furthestWatts, sign * gain * schedule.watts(step));
        }
        return furthestWatts;
    }

    double limited(double watts) {
        return watts > upWatts ? upWatts : watts < -downWatts ? -downWatts : watts;
    }
}
