package tidewell.planner;

/**
 * The share of a pool's recent commands that were late or lost. When most are, the cause is common to all units: a
 * substitute would be just as late, and would land on top of the command that it was meant to replace.
 */
final class Lateness {
    private static final double SMOOTHING = 0.03;
    private static final double COMMON_SHARE = 0.6;

    private double share;

    void count(boolean late) {
        share += SMOOTHING * ((late ? 1 : 0) - share);
    }

    boolean isCommon() {
        return share > COMMON_SHARE;
    }
}
