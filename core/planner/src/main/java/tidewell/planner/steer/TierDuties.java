package tidewell.planner.steer;

import static tidewell.planner.tuning.SteeringTuning.BASE_FROM;
import static tidewell.planner.tuning.SteeringTuning.BASE_TO;
import static tidewell.planner.tuning.SteeringTuning.COVER_SECONDS;
import static tidewell.planner.tuning.SteeringTuning.FOLLOWING_LOAD;
import static tidewell.planner.tuning.SteeringTuning.LASTING_SECONDS;
import static tidewell.planner.tuning.SteeringTuning.LATEST_COVER_SECONDS;
import static tidewell.planner.tuning.SteeringTuning.PLATEAU_RESERVES;
import static tidewell.planner.tuning.SteeringTuning.RESERVE_ENERGY_FACTOR;
import static tidewell.planner.tuning.SteeringTuning.RESERVE_HASTE;
import static tidewell.planner.tuning.SteeringTuning.RESERVE_LOAD;
import static tidewell.planner.tuning.SteeringTuning.STEADY_RESERVE_HASTE;
import static tidewell.planner.tuning.SteeringTuning.STEADY_SHARE;
import static tidewell.planner.tuning.SteeringTuning.SUDDEN_COVER_SECONDS;
import static tidewell.planner.tuning.SteeringTuning.TRUSTED_LOAD;
import static tidewell.planner.tuning.SteeringTuning.WELL_HEARD_SHARE;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import tidewell.planner.survey.FailureCover;
import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Survey;
import tidewell.planner.survey.Tier;
import tidewell.planner.tuning.SteeringRule;

/**
 * Where each tier should come to rest. Load stays on the quick units that took it, since handing it on is wear. Slow
 * units get what is too much for those, their share of a target that has lasted, and as much more as frees a reserve.
 * See journal/decisions/slow-first.md.
 */
public final class TierDuties {

    private final List<Tier> tiers;
    private final int sign;
    private final double[] loadWatts;
    private final double reserveShare;
    private final boolean steady;
    private final double coveredShare;

    public TierDuties(Survey survey, RecentTargets targets) {
        double nowSeconds = survey.nowSeconds();
        double targetWatts = targets.newest().watts;
        double lastingWatts = targets.lastingWatts(nowSeconds - LASTING_SECONDS);
        double lastingShare = lastingWatts / survey.soldWatts;
        tiers = survey.movableTiers();
        coveredShare = survey.coveredShare;
        sign = targetWatts > 0 ? 1 : -1;
        double watts = Math.abs(targetWatts);
        double[] following = fill(watts, tier -> tiers.get(tier).pull(), FOLLOWING_LOAD);
        double evenShare = Math.clamp((lastingShare - BASE_FROM) / (BASE_TO - BASE_FROM), 0, 1);
        double[] usual = evenShare == 0
                ? following
                : blend(following, fill(watts, tier -> side(tier).preferredWatts + 1, 1), evenShare);
        boolean slowFirst = targets.isOnPlateau(survey.soldWatts, nowSeconds)
                && areWellHeard(tiers, sign)
                && survey.follows(SteeringRule.SLOW_FIRST);
        steady = slowFirst || lastingWatts >= STEADY_SHARE * watts;
        var cover = new FailureCover(tiers, sign, steady ? SUDDEN_COVER_SECONDS : COVER_SECONDS, coveredShare);
        double[] safest = slowestFirst(watts, cover);
        double neededShare = survey.follows(SteeringRule.RESERVE)
                ? leastShareThatCovers(cover.uncoveredWatts(usual), cover.uncoveredWatts(safest))
                : 0;
        reserveShare = slowFirst ? Math.min(1, PLATEAU_RESERVES * neededShare) : neededShare;
        loadWatts = blend(usual, safest, reserveShare);
    }

    /** Whether most of the trusted power in the direction of the sign soon shows what it does. */
    static boolean areWellHeard(List<Tier> tiers, int sign) {
        double promptWatts = Tier.sum(tiers, tier -> tier.kind == Tier.Kind.FREE ? tier.side(sign).usableWatts : 0);
        double allWatts = Tier.sum(tiers, tier -> tier.kind == Tier.Kind.PROBATION ? 0 : tier.side(sign).usableWatts);
        return promptWatts >= WELL_HEARD_SHARE * allWatts;
    }

    /** Cover is linear in the loads, so each domain says how far to go from the usual loads to the safest. */
    private static double leastShareThatCovers(double[] usualWatts, double[] safestWatts) {
        double share = 0;
        for (int domain = 0; domain < usualWatts.length; domain++) {
            if (usualWatts[domain] > Math.max(0, safestWatts[domain])) {
                share = Math.max(share, usualWatts[domain] / (usualWatts[domain] - safestWatts[domain]));
            }
        }
        return Math.min(1, share);
    }

    private static double[] blend(double[] from, double[] to, double share) {
        double[] blend = new double[from.length];
        for (int tier = 0; tier < from.length; tier++) {
            blend[tier] = from[tier] + share * (to[tier] - from[tier]);
        }
        return blend;
    }

    /** Loads the tiers in layers, each in proportion to the weights: first what their energy favours, up to a share. */
    private double[] fill(double watts, IntToDoubleFunction weight, double firstShare) {
        double[] loads = new double[tiers.size()];
        double leftWatts = watts;
        leftWatts = pour(
                leftWatts, loads, weight, tier -> Math.min(side(tier).preferredWatts, trustedWatts(tier) * firstShare));
        leftWatts = pour(leftWatts, loads, weight, tier -> trustedWatts(tier) * Math.min(firstShare, TRUSTED_LOAD));
        pourRest(leftWatts, loads, weight);
        assert Arrays.stream(loads).sum() <= watts + 1;
        return loads;
    }

    /** Units on probation get only what is too much for the others. */
    private void pourRest(double watts, double[] loads, IntToDoubleFunction weight) {
        double leftWatts = pour(watts, loads, weight, tier -> trustedWatts(tier) * TRUSTED_LOAD);
        leftWatts = pour(leftWatts, loads, weight, tier -> side(tier).usableWatts - trustedWatts(tier));
        pour(leftWatts, loads, weight, tier -> side(tier).usableWatts);
    }

    /** The loads that leave most room on quick units. Even charge gives way to that, but no tier is run empty. */
    private double[] slowestFirst(double watts, FailureCover cover) {
        double[] loads = new double[tiers.size()];
        IntToDoubleFunction weight = tier -> side(tier).usableWatts * (Math.pow(1 - cover.promptShare(tier), 4) + 1e-4);
        double leftWatts = pour(
                watts,
                loads,
                weight,
                tier -> Math.min(trustedWatts(tier) * RESERVE_LOAD, side(tier).preferredWatts * RESERVE_ENERGY_FACTOR));
        pourRest(leftWatts, loads, weight);
        return loads;
    }

    /** Raises the loads toward their ceilings, and returns what did not fit. */
    private static double pour(double watts, double[] loads, IntToDoubleFunction weight, IntToDoubleFunction ceiling) {
        if (watts <= 1) {
            return watts;
        }
        double[] weights = new double[loads.length];
        double[] ceilings = new double[loads.length];
        Arrays.setAll(weights, weight);
        Arrays.setAll(ceilings, ceiling);
        double leftWatts = watts;
        for (int pass = 0; pass < loads.length && leftWatts > 1; pass++) {
            double openWeight = 0;
            for (int tier = 0; tier < loads.length; tier++) {
                openWeight += loads[tier] < ceilings[tier] ? weights[tier] : 0;
            }
            double wattsPerWeight = leftWatts / openWeight;
            for (int tier = 0; tier < loads.length; tier++) {
                if (loads[tier] < ceilings[tier]) {
                    double raised = Math.min(ceilings[tier], loads[tier] + wattsPerWeight * weights[tier]);
                    leftWatts -= raised - loads[tier];
                    loads[tier] = raised;
                }
            }
        }
        return leftWatts;
    }

    private Tier.Side side(int tier) {
        return tiers.get(tier).side(sign);
    }

    private double trustedWatts(int tier) {
        return tiers.get(tier).kind == Tier.Kind.PROBATION ? 0 : side(tier).usableWatts;
    }

    /** By the tier's place in the list. */
    double restingWatts(int tier) {
        return sign * loadWatts[tier];
    }

    /** The makers that no reserve could replace. A target that may jump has none, since long holds would fight it. */
    public BitSet makersBeyondCover() {
        return steady
                ? new FailureCover(tiers, sign, LATEST_COVER_SECONDS, coveredShare).uncoveredMakers()
                : new BitSet();
    }

    /** How much faster than usual a tier takes up load. */
    double haste() {
        return !isBuildingReserve() ? 1 : steady ? STEADY_RESERVE_HASTE : RESERVE_HASTE;
    }

    /** Whether load is being moved so that a failure domain's loss could be covered. */
    boolean isBuildingReserve() {
        return reserveShare > 0;
    }
}
