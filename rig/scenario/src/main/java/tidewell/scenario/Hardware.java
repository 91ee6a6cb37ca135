package tidewell.scenario;

/** The ways in which a real site falls short of an ideal one. Each is a column of {@link SimColumn}. */
public record Hardware(
        double reportMillis,
        double meterMillis,
        double meterLagMillis,
        double meterStepWatts,
        double meterGain,
        double cycleMillis,
        double overshootPct,
        double minWatts,
        double stepWatts,
        double setpointStepWatts,
        double reverseMillis,
        double wakeMillis,
        Counter counter,
        Revert revert) {
    public static final Hardware IDEAL =
            new Hardware(500, 0, 0, 1, 1, 0, 0, 0, 1, 1, 0, 0, Counter.PROMPT, Revert.WITH_HOLD);

    /** The energy counter. A step of 0 is none. */
    public record Counter(double refreshMillis, double lagMillis, double stepWattHours) {
        public static final Counter PROMPT = new Counter(0, 0, 0);
    }

    /**
     * How a setpoint outlives its agent.
     *
     * @param timerMillis from the last write. It is infinite if there is no timer, and 0 if a setpoint ends with its hold
     * @param commandDelayMillis the longest that a write takes to reach the inverter
     * @param stated whether the agent says so in its reports
     */
    public record Revert(double timerMillis, double commandDelayMillis, boolean stated) {
        public static final Revert WITH_HOLD = new Revert(0, 0, true);
    }
}
