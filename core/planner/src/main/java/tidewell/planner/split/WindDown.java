package tidewell.planner.split;

import static tidewell.planner.tuning.UnloadTuning.ANSWER_STEP;
import static tidewell.planner.tuning.UnloadTuning.FIRST_CAUGHT_STEP;
import static tidewell.planner.tuning.UnloadTuning.HALTING_SHARE;
import static tidewell.planner.tuning.UnloadTuning.LAST_CATCH_SECONDS;
import static tidewell.planner.tuning.UnloadTuning.LAST_CAUGHT_STEP;
import static tidewell.planner.tuning.UnloadTuning.LEAST_ANSWER;
import static tidewell.planner.tuning.UnloadTuning.LEAST_LEFT_SECONDS;
import static tidewell.planner.tuning.UnloadTuning.LEAST_PACE_WATTS;
import static tidewell.planner.tuning.UnloadTuning.PACE_SHARE;
import static tidewell.planner.tuning.UnloadTuning.RELEASED_SHARE;
import static tidewell.planner.tuning.UnloadTuning.RINGING_MARGIN;
import static tidewell.planner.tuning.UnloadTuning.SLOW_HASTE;
import static tidewell.planner.tuning.UnloadTuning.SLOW_LAGS;
import static tidewell.planner.tuning.UnloadTuning.STRAY_BANDS;
import static tidewell.planner.tuning.UnloadTuning.TAPER_SECONDS;

import java.util.List;
import java.util.stream.IntStream;
import tidewell.planner.survey.Forecast;
import tidewell.planner.survey.Holds;
import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Tier;
import tidewell.planner.tuning.SteeringTuning;

/**
 * One round of lowering a pool whose operator has fallen silent. No deadline is left to meet, so every load moves toward zero,
 * and load is added only to catch power that would stray from between the last target and zero.
 * Loads that cancel each other come off slowly, since their errors do not cancel, and the units are released once
 * those are gone.
 */
public final class WindDown {

    private final List<Tier> tiers;
    private final double[] forecastWatts;
    private final RecentTargets targets;
    private final boolean catches;

    private final boolean tapers;

    /** Of the loads that cancel each other, or of all in a taper. */
    private final double evenShare;

    private final double opposedWatts;

    /** How far each tier has been moved in this round. */
    private final double[] movedWatts;

    /**
     * @param tiers in the order in which they are moved, which ends with the one that has most pull
     * @param leftSeconds until the leader rests, after which holds would run out in any order
     */
    public WindDown(
            List<Tier> tiers, double[] forecastWatts, RecentTargets targets, double soldWatts, double leftSeconds) {
        this.tiers = tiers;
        this.forecastWatts = forecastWatts;
        this.targets = targets;
        movedWatts = new double[tiers.size()];
        opposedWatts = Tier.opposedWatts(tiers);
        double pacedShare = Math.min(1, Math.max(PACE_SHARE * soldWatts, LEAST_PACE_WATTS) / Math.max(1, opposedWatts));
        double strayShare = Math.abs(backWatts(movedWatts, FIRST_CAUGHT_STEP, 0)) / soldWatts;
        boolean released = targets.newest().watts == 0 && pacedShare == 1 && staysIfReleased(soldWatts);
        catches = !released && leftSeconds > LAST_CATCH_SECONDS;
        tapers = released || leftSeconds <= TAPER_SECONDS;
        evenShare = tapers
                ? shareToEndIn(released ? 0 : leftSeconds + Holds.ROUND_SECONDS)
                : Math.max(
                        shareToEndIn(leftSeconds - LEAST_LEFT_SECONDS), (1 - strayShare / HALTING_SHARE) * pacedShare);
    }

    private static double shareToEndIn(double seconds) {
        return Holds.ROUND_SECONDS / Math.max(Holds.ROUND_SECONDS, seconds);
    }

    /** The share that comes off those of a tier's loads that lie in the direction of the sign. */
    double shedShare(Tier tier, int sign) {
        if (tapers) {
            return evenShare;
        }
        RecentTargets.Target aim = targets.newest();
        double beyondWatts = Math.min(sign * forecastWatts[ANSWER_STEP], sign * forecastWatts[Forecast.STEPS])
                - Math.max(0, sign * aim.watts);
        double watts = evenShare * opposedWatts + Math.max(haste(tier) * beyondWatts, comingStrayWatts(sign));
        double loadedWatts = Tier.loadedWatts(tiers, sign);
        boolean last = aim.watts == 0 && loadedWatts - watts < aim.bandWatts;
        return Math.min(mostShare(tier), last ? 1 : watts / Math.max(1, loadedWatts));
    }

    private double haste(Tier tier) {
        boolean slow = tier.kind == Tier.Kind.FREE
                && tier.lagSeconds() > SLOW_LAGS * tiers.getLast().lagSeconds();
        return slow ? SLOW_HASTE : 1;
    }

    /**
     * How far power will have strayed this way by the end of the forecast, as slow units come down and leave what cancelled
     * them. That load comes off ahead of time, as far as power does not then stray the other way.
     */
    private double comingStrayWatts(int sign) {
        double strayWatts = sign * forecastWatts[Forecast.STEPS] - Math.max(0, sign * targets.firstWatts());
        double roomWatts = sign * forecastWatts[ANSWER_STEP] + Math.max(0, -sign * targets.firstWatts());
        return Math.max(0, Math.min(strayWatts, roomWatts));
    }

    /** The load that a tier takes on, once shedding has moved it this far. Only the last takes any. */
    double catchingWatts(Tier tier, double shedWatts) {
        movedWatts[tiers.indexOf(tier)] = shedWatts;
        if (!catches || tier != tiers.getLast() || tier.swingWatts() == 0) {
            return 0;
        }
        double neededWatts = 0;
        for (int step = FIRST_CAUGHT_STEP; step <= LAST_CAUGHT_STEP; step++) {
            double askedWatts = backWatts(movedWatts, step, STRAY_BANDS * targets.newest().bandWatts)
                    / Math.max(LEAST_ANSWER, tier.shareAfter(step * Forecast.STEP_SECONDS));
            neededWatts = Math.abs(askedWatts) > Math.abs(neededWatts) ? askedWatts : neededWatts;
        }
        return neededWatts;
    }

    private boolean staysIfReleased(double soldWatts) {
        double[] moves = tiers.stream().mapToDouble(tier -> -tier.loadWatts()).toArray();
        // A swing that is under way goes further than the forecast shows.
        boolean rings = tiers.stream().anyMatch(tier -> tier.overshootShare() > Tier.NOISE_SHARE);
        double slackWatts = RELEASED_SHARE * soldWatts / (rings ? SteeringTuning.OVERSHOOT_MARGIN : 1)
                - tiers.stream().mapToDouble(WindDown::swingPastWatts).sum();
        return slackWatts > 0
                && IntStream.rangeClosed(FIRST_CAUGHT_STEP, Forecast.STEPS)
                        .allMatch(step -> backWatts(moves, step, slackWatts) == 0);
    }

    /** What would bring power back to between the last target and zero at a step, if the tiers made these moves. */
    private double backWatts(double[] moves, int step, double slackWatts) {
        double watts = forecastWatts[step];
        for (int i = 0; i < moves.length; i++) {
            Tier tier = tiers.get(i);
            watts += tier.swingWatts() > 0 ? moves[i] * tier.shareAfter(step * Forecast.STEP_SECONDS) : 0;
        }
        double lowWatts = Math.min(0, targets.firstWatts()) - slackWatts;
        double highWatts = Math.max(0, targets.firstWatts()) + slackWatts;
        return Math.clamp(watts, lowWatts, highWatts) - watts;
    }

    /** Units that ring would swing past zero from a last large step. */
    private static double mostShare(Tier tier) {
        return tier.loadWatts() == 0 ? 1 : 1 / (1 + swingPastWatts(tier) / Math.abs(tier.loadWatts()));
    }

    private static double swingPastWatts(Tier tier) {
        return tier.swingWatts() > 0 ? RINGING_MARGIN * tier.overshootWatts(Math.abs(tier.loadWatts())) : 0;
    }
}
