package tidewell.planner.slow;

import java.util.Arrays;

/** The furthest setpoints that the pool's unfenced power and the grid's limits allow one slow unit. */
final class SlowQuota {
    // For charge, and then for discharge.
    private final double[] unfencedWatts = new double[2];
    private final double[] gridWatts = new double[2];

    void lift() {
        Arrays.fill(unfencedWatts, Double.POSITIVE_INFINITY);
        Arrays.fill(gridWatts, Double.POSITIVE_INFINITY);
    }

    void unfenced(int sign, double watts) {
        unfencedWatts[side(sign)] = watts;
    }

    void ofTheGrid(int sign, double watts) {
        gridWatts[side(sign)] = watts;
    }

    double unfencedWatts(int sign) {
        return unfencedWatts[side(sign)];
    }

    double watts(int sign) {
        return Math.min(unfencedWatts[side(sign)], gridWatts[side(sign)]);
    }

    private static int side(int sign) {
        return sign > 0 ? 1 : 0;
    }
}
