package tidewell.settlement.statement;

/**
 * When a pool changes direction, the records of that epoch hold energy of both directions, and their means show only
 * the difference. This estimates how much cancelled out.
 */
final class Reversal {
    /** A pool takes this share of its lag on either side of that lag to get from one level to the next. */
    private static final double SPREAD = 0.7;

    private Reversal() {}

    /**
     * The energy that is missing from each direction. Power is taken to stay at the level before, to move in a straight
     * line to the level after, and to do so at the time that gives the metered mean.
     */
    static long cancelledWattMillis(double beforeWatts, double meanWatts, double afterWatts, double spanMillis) {
        if (beforeWatts * afterWatts >= 0) {
            return 0;
        }
        double lagMillis = spanMillis * Math.clamp((meanWatts - afterWatts) / (beforeWatts - afterWatts), 0, 1);
        double halfRampMillis = Math.min(SPREAD * lagMillis, spanMillis - lagMillis);
        double shareBeforeZero = beforeWatts / (beforeWatts - afterWatts);
        double first = Math.abs(beforeWatts) * (lagMillis - halfRampMillis * (1 - shareBeforeZero));
        double second = Math.abs(afterWatts) * (spanMillis - lagMillis - halfRampMillis * shareBeforeZero);
        return Math.round(Math.min(first, second));
    }
}
