package tidewell.planner.control;

import java.util.List;

/**
 * Lowers a pool whose operator has fallen silent. No deadline is left to meet, so every tier only ever moves toward
 * zero, in an order that keeps power between the last target and zero.
 */
final class WindDown {
    /** By about this step of the forecast, quick units have answered. */
    private static final int ANSWER_STEP = 10;

    /** A tier is quick if it lags no more than this many times the quickest. */
    private static final double QUICK_LAGS = 2;

    private WindDown() {}

    /** The share of its load that each tier sheds now. The sign is that of the last target. */
    static double[] shedShares(List<Tier> tiers, double[] forecastWatts, Targets.Target aim, int sign) {
        double quickSeconds = QUICK_LAGS
                * tiers.stream()
                        .filter(tier -> tier.swingWatts() > 0)
                        .mapToDouble(Tier::lagSeconds)
                        .min()
                        .orElse(0);
        double carriedWatts = 0;
        double cancellingWatts = 0;
        for (Tier tier : tiers) {
            carriedWatts += Math.max(0, sign * tier.levelWatts);
            cancellingWatts += tier.lagSeconds() <= quickSeconds ? Math.max(0, -sign * tier.levelWatts) : 0;
        }
        double soonWatts = sign * (forecastWatts[ANSWER_STEP] - aim.watts);
        double settledWatts = sign * (forecastWatts[Forecast.STEPS] - aim.watts);
        double carried = share(Math.min(soonWatts, settledWatts) + cancellingWatts, carriedWatts, aim);
        // Quick units that cancel the load of slow ones may stop only as that load fades.
        double cancelling = share(-soonWatts, cancellingWatts, aim);
        return tiers.stream()
                .mapToDouble(tier ->
                        sign * tier.levelWatts > 0 ? carried : tier.lagSeconds() <= quickSeconds ? cancelling : 1)
                .toArray();
    }

    private static double share(double watts, double ofWatts, Targets.Target aim) {
        return aim.watts == 0 && ofWatts - Math.max(0, watts) < aim.bandWatts
                ? 1
                : Math.clamp(watts / Math.max(1, ofWatts), 0, 1);
    }
}
