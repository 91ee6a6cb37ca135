package tidewell.sunspec;

/** Some batteries stand still for a while before their power changes sign. That says nothing of their own control. */
final class Reversal {
    private static final long LONGEST_MILLIS = 30_000;

    /** Of the baseline. Less power is standstill. */
    private static final double MOVING_SHARE = 0.1;

    private long untilMillis = Long.MIN_VALUE;
    private boolean standing;

    /** @param steered a setpoint can show in this reading */
    void see(double totalWatts, double baselineWatts, boolean steered, long nowMillis) {
        standing = Math.abs(totalWatts) < MOVING_SHARE * Math.abs(baselineWatts);
        if (!standing) {
            boolean against = steered && totalWatts * baselineWatts < 0;
            untilMillis = against ? nowMillis + LONGEST_MILLIS : Long.MIN_VALUE;
        }
    }

    /** It was last steered against its baseline, and may be waiting to return. */
    boolean mayBeWaiting(long nowMillis) {
        return standing && nowMillis < untilMillis;
    }
}
