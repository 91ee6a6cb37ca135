package tidewell.modbus;

/** Holds a power register against its device's energy counters, each time that they step. */
final class CounterCheck {
    private static final double JOULES_A_WATT_HOUR = 3_600;
    private static final double AGREEMENT = 0.03;
    /** The two may describe times that are so far apart. */
    private static final double LATE_SECONDS = 5;
    /** A dispute is over once they have agreed for so long. */
    private static final long SPAN_MILLIS = 600_000;
    /** A counter that moves by more times what the readings show was reset, or has jumped. */
    private static final double JUMP = 20;

    private double countJoules = Double.NaN;
    private double leastStepJoules = Double.POSITIVE_INFINITY;
    private long seenMillis;
    private boolean disputed;
    private double disputedJoules;

    // The span that is being compared. It begins at a step.
    private double fromJoules = Double.NaN;
    private long fromMillis;
    private double netJoules;
    private double grossJoules;
    private double mostWatts;

    /** @param netWattHours one direction's counter less the other's, or NaN. Its sign need not be that of the power. */
    void see(double watts, double netWattHours, long nowMillis) {
        long millis = nowMillis - seenMillis;
        seenMillis = nowMillis;
        netJoules += watts * millis / 1_000;
        grossJoules += Math.abs(watts) * millis / 1_000;
        mostWatts = Math.max(mostWatts, Math.abs(watts));
        double stepJoules = Math.abs(JOULES_A_WATT_HOUR * netWattHours - countJoules);
        countJoules = JOULES_A_WATT_HOUR * netWattHours;
        if (millis > Delivery.FRESH_MILLIS || Double.isNaN(stepJoules + watts)) {
            fromJoules = Double.NaN;
        } else if (stepJoules > 0) {
            leastStepJoules = Math.min(leastStepJoules, stepJoules);
            compare(nowMillis);
        }
    }

    private void compare(long nowMillis) {
        double offJoules = Math.abs(Math.abs(countJoules - fromJoules) - Math.abs(netJoules));
        double slackJoules = 2 * leastStepJoules + LATE_SECONDS * mostWatts + AGREEMENT * grossJoules;
        if (offJoules <= slackJoules && nowMillis - fromMillis < SPAN_MILLIS) {
            return;
        } else if (offJoules <= slackJoules + JUMP * grossJoules) {
            boolean wasDisputed = disputed;
            disputed = offJoules > slackJoules;
            disputedJoules += disputed && !wasDisputed ? offJoules + slackJoules : 0;
        }
        fromJoules = countJoules;
        fromMillis = nowMillis;
        netJoules = grossJoules = mostWatts = 0;
    }

    boolean isDisputed() {
        return disputed;
    }

    /** The most that the readings were off before a dispute was found. It is given once. */
    double takeDisputedJoules() {
        double joules = disputedJoules;
        disputedJoules = 0;
        return joules;
    }
}
