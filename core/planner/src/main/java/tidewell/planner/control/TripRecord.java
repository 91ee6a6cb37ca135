package tidewell.planner.control;

/**
 * What the pool's recent silences turned out to be. Nothing tells a trip from a failed link while a unit is silent, but
 * a unit that tripped comes back with a new boot id.
 */
public final class TripRecord {
    /** The record follows the last returns of about this share of the units, so that one incident rewrites it. */
    private static final double RECALLED_SHARE = 0.015;

    private static final double FEWEST_RECALLED = 8;

    /** A wrong guess either way costs about the same, so the likelier one is made. */
    private static final double LIKELY_SHARE = 0.5;

    /** A cause that has not struck for this long has been mended. */
    private static final double RECALLED_SECONDS = 900;

    private double tripShare;
    private double trippedSeconds = Double.NEGATIVE_INFINITY;

    /** A unit of a pool of this size is heard again after a silence. */
    public void returned(boolean rebooted, int units, double nowSeconds) {
        tripShare += ((rebooted ? 1 : 0) - tripShare) / Math.max(FEWEST_RECALLED, RECALLED_SHARE * units);
        trippedSeconds = rebooted ? nowSeconds : trippedSeconds;
    }

    boolean areTripsLikely(double nowSeconds) {
        return tripShare > LIKELY_SHARE && nowSeconds < trippedSeconds + RECALLED_SECONDS;
    }
}
