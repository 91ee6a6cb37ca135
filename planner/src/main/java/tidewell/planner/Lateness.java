package tidewell.planner;

/**
 * The share of a pool's recent commands that were late or lost. When most are, the cause is common to all units: a
 * substitute would be just as late, and would land on top of the command that it was meant to replace.
 */
final class Lateness {
    private static final double SMOOTHING = 0.03;
    private static final double COMMON_SHARE = 0.6;

    /** A shorter fence window does not shorten a failover, which also takes an election. */
    private static final double LEAST_FENCE_SECONDS = 1.5;

    private double share;
    private double fenceSeconds = LEAST_FENCE_SECONDS;

    void fence(int millis) {
        fenceSeconds = Math.max(LEAST_FENCE_SECONDS, millis / 1e3);
    }

    /** How late a command may still be applied, and so how long a successor must wait before it sends any. */
    double fenceSeconds() {
        return fenceSeconds;
    }

    void count(boolean late) {
        share += SMOOTHING * ((late ? 1 : 0) - share);
    }

    boolean isCommon() {
        return share > COMMON_SHARE;
    }
}
