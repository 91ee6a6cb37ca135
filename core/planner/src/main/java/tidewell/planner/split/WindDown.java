package tidewell.planner.split;

import java.util.List;
import java.util.stream.IntStream;
import tidewell.planner.survey.Forecast;
import tidewell.planner.survey.Holds;
import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.SteeringTuning;
import tidewell.planner.survey.Tier;

/**
 * One round of lowering a pool whose operator has fallen silent. No deadline is left to meet, so every load moves toward zero,
 * and load is added only to catch power that would stray from between the last target and zero.
 * Loads that cancel each other come off slowly, since their errors do not cancel, and the units are released once
 * those are gone.
 */
public final class WindDown {
    /** By about this step of the forecast, quick units have answered. */
    private static final int ANSWER_STEP = 10;

    /** Power is caught if it would pass zero, or the last target, by this share of the band, between these steps of the forecast. */
    private static final double STRAY_BANDS = 0.3;

    private static final int FIRST_CAUGHT_STEP = 7;
    private static final int LAST_CAUGHT_STEP = 11;

    /** A tier that has hardly begun to move by then is not overdriven to make up for it. */
    private static final double LEAST_ANSWER = 0.5;

    /** Loads that cancel each other come off by this share of the sold power in a round. */
    private static final double PACE_SHARE = 0.01;

    /** In a tiny pool that is less than a unit's least load, which would then never come off, or only on one side. */
    private static final double LEAST_PACE_WATTS = 1.1 * SteeringTuning.PRUDENT_MIN_WATTS;

    /** They slow down as power strays, and wait once it does so by this share of the sold power. */
    private static final double HALTING_SHARE = 0.0075;

    /** The units are released once power would then stray by less than this share of the sold power. */
    private static final double RELEASED_SHARE = 0.004;

    /** Nothing is in a hurry, so ringing is allowed for twice as amply as on the way to a target. */
    private static final double RINGING_MARGIN = 2 * SteeringTuning.OVERSHOOT_MARGIN;

    /** What is still loaded when time runs out is tapered over this long, since no two units stop alike. */
    private static final double TAPER_SECONDS = 3;

    /** A load that is added later than this could not be tapered again. */
    private static final double LAST_CATCH_SECONDS = 1;

    /** The pace is raised if the last of those loads would otherwise be left with less time than this. */
    private static final double TAIL_SECONDS = 8;

    /** Units with so many times the lag of the quickest would have a tail long after the ramp. */
    private static final double SLOW_LAGS = 3;

    /** Their load comes off this much faster, if their meters are prompt. */
    private static final double SLOW_HASTE = 3;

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
                : Math.max(shareToEndIn(leftSeconds - TAIL_SECONDS), (1 - strayShare / HALTING_SHARE) * pacedShare);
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
