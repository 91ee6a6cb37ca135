package tidewell.planner.control;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Lowers a pool whose operator has fallen silent. No deadline is left to meet, so tiers move toward zero, in an order
 * that keeps power between the last target and zero. Load is added only to catch power that would stray from there.
 */
final class WindDown {
    /** By about this step of the forecast, quick units have answered. */
    private static final int ANSWER_STEP = 10;

    /** A tier is quick if it lags no more than this many times the quickest. */
    private static final double QUICK_LAGS = 2;

    /** Power is caught if it would pass zero, or the last target, by this share of the band, between these steps of the forecast. */
    private static final double STRAY_BANDS = 0.3;

    private static final int FIRST_CAUGHT_STEP = 7;
    private static final int LAST_CAUGHT_STEP = 15;

    /** A tier that has hardly begun to move by then is not overdriven to make up for it. */
    private static final double LEAST_ANSWER = 0.5;

    /** Loads that still cancel each other are tapered together over this time, since no two units stop alike. */
    private static final double TAPER_SECONDS = 3;

    /** A load that is added later than this could not be tapered again. */
    static final double LAST_CATCH_SECONDS = 1;

    private WindDown() {}

    /** The share of its load that every unit keeps in one round, with this long left until all must be at zero. */
    static double keptShare(double leftSeconds) {
        return leftSeconds > TAPER_SECONDS
                ? 1
                : Math.max(0, leftSeconds) / (Math.max(0, leftSeconds) + Holds.ROUND_SECONDS);
    }

    /** The load that each tier takes on after it has shed its share. Only the one with most pull takes any. */
    static double[] catchingWatts(List<Tier> tiers, double[] shedShares, double[] forecastWatts, Targets targets) {
        double[] watts = new double[tiers.size()];
        Optional<Tier> catcher =
                tiers.stream().filter(tier -> tier.swingWatts() > 0).max(Comparator.comparingDouble(Tier::pull));
        if (catcher.isEmpty()) {
            return watts;
        }
        double slackWatts = STRAY_BANDS * targets.newest().bandWatts;
        double lowWatts = Math.min(0, targets.firstWatts()) - slackWatts;
        double highWatts = Math.max(0, targets.firstWatts()) + slackWatts;
        double neededWatts = 0;
        for (int step = FIRST_CAUGHT_STEP; step <= LAST_CAUGHT_STEP; step++) {
            double seconds = step * Forecast.STEP_SECONDS;
            double powerWatts = forecastWatts[step] - shedWatts(tiers, shedShares, seconds);
            double backWatts = (Math.clamp(powerWatts, lowWatts, highWatts) - powerWatts)
                    / Math.max(LEAST_ANSWER, catcher.get().shareAfter(seconds));
            neededWatts = Math.abs(backWatts) > Math.abs(neededWatts) ? backWatts : neededWatts;
        }
        watts[tiers.indexOf(catcher.get())] = neededWatts;
        return watts;
    }

    private static double shedWatts(List<Tier> tiers, double[] shedShares, double afterSeconds) {
        double watts = 0;
        for (int i = 0; i < shedShares.length; i++) {
            Tier tier = tiers.get(i);
            watts += tier.swingWatts() > 0 ? shedShares[i] * tier.levelWatts * tier.shareAfter(afterSeconds) : 0;
        }
        return watts;
    }

    /** The share of its load that each tier sheds now. The sign is that of the last target. */
    static double[] shedShares(
            List<Tier> tiers, double[] forecastWatts, Targets.Target aim, int sign, double leftSeconds) {
        // Loads that cancel each other come off evenly until the taper, since their errors do not cancel.
        double opposed = Holds.ROUND_SECONDS / Math.max(Holds.ROUND_SECONDS, leftSeconds - TAPER_SECONDS);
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
        double carried = share(Math.min(soonWatts, settledWatts) + opposed * cancellingWatts, carriedWatts, aim);
        // Quick units that cancel the load of slow ones may stop only as that load fades.
        double cancelling = share(-soonWatts, cancellingWatts, aim);
        return tiers.stream()
                .mapToDouble(tier ->
                        sign * tier.levelWatts > 0 ? carried : tier.lagSeconds() <= quickSeconds ? cancelling : opposed)
                .toArray();
    }

    private static double share(double watts, double ofWatts, Targets.Target aim) {
        return aim.watts == 0 && ofWatts - Math.max(0, watts) < aim.bandWatts
                ? 1
                : Math.clamp(watts / Math.max(1, ofWatts), 0, 1);
    }
}
