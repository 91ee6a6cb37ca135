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
        Counter counter) {
    public static final Hardware IDEAL = new Hardware(500, 0, 0, 1, 1, 0, 0, 0, 1, 1, 0, 0, Counter.PROMPT);

    /** The energy counter. A step of 0 is none. */
    public record Counter(double refreshMillis, double lagMillis, double stepWattHours) {
        public static final Counter PROMPT = new Counter(0, 0, 0);
    }
}
