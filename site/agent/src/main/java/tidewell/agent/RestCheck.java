package tidewell.agent;

/**
 * Compares the total with the energy counter once a unit has rested for longer than a counter can be late. A meter may
 * sample a brief load and show it for seconds, so readings that stood in can be off by far more than their usual doubt.
 */
final class RestCheck {
    private static final int REST_MILLIS = CounterFit.LONGEST_SECONDS * 1_000;
    private static final long NEVER = Long.MAX_VALUE;

    /** A rest after so long begins a new account, since older doubt may be of another period of pay. */
    private static final int ACCOUNT_MILLIS = 300_000;

    private long dueMillis = NEVER;

    // Of the account.
    private long fromMillis;
    private double firstApartJoules;
    private double statedJoules;

    void steered(int fromWatts, int toWatts, long nowMillis) {
        if (nowMillis < dueMillis && (fromWatts != 0 || toWatts != 0)) {
            dueMillis = toWatts == 0 ? nowMillis + REST_MILLIS : NEVER;
        }
    }

    void stated(double doubtJoules) {
        statedJoules += doubtJoules;
    }

    /**
     * Gives what the two have come apart by, beyond the doubt that has been stated.
     *
     * @param apartJoules the total less the counter
     */
    double takeUnstatedJoules(double apartJoules, double digitJoules, long nowMillis) {
        if (nowMillis < dueMillis) {
            return 0;
        }
        dueMillis = NEVER;
        double offJoules = Math.abs(apartJoules - firstApartJoules);
        // A usual counter's rounding may add to the error. A coarser one shows only what is beyond its digit.
        double roundingJoules =
                digitJoules <= EnergyTally.MARGIN * EnergyTally.STEP_JOULES ? digitJoules : -digitJoules;
        double errorJoules = offJoules <= digitJoules ? 0 : offJoules + roundingJoules;
        double unstatedJoules = Math.max(0, errorJoules - statedJoules);
        statedJoules += unstatedJoules;
        if (nowMillis - fromMillis > ACCOUNT_MILLIS) {
            fromMillis = nowMillis;
            firstApartJoules = apartJoules;
            statedJoules = 0;
        }
        return unstatedJoules;
    }
}
