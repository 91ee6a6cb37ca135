package tidewell.planner.steer;

import static tidewell.planner.tuning.SteeringTuning.LIMIT_BANDS;
import static tidewell.planner.tuning.SteeringTuning.UNSEEN_BANDS;
import static tidewell.planner.tuning.SteeringTuning.UNSEEN_SHARE;
import static tidewell.planner.tuning.SteeringTuning.UNSEEN_SHARE_AT_LIMIT;

import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Survey;
import tidewell.planner.survey.Tier;
import tidewell.planner.tuning.SteeringRule;

/**
 * How far power is steered short of its aim on purpose. Units with late meters make a large move unseen, and the forecast
 * gets a share of that move wrong. An aim that is a limit must not be passed even then.
 */
public final class AimClearance {
    private final SettlingMargin settling = new SettlingMargin();
    private double observedSeconds = Double.NEGATIVE_INFINITY;

    /** Returns what to add to the forecast. */
    public double watts(Survey survey, RecentTargets targets, LoadUnwinding unwinding, boolean mayBeLast) {
        RecentTargets.Target target = targets.newest();
        double seconds = Math.max(0, survey.nowSeconds() - observedSeconds);
        observedSeconds = survey.nowSeconds();
        double unseenWatts = Tier.sum(
                survey.usedTiers(),
                tier -> tier.kind == Tier.Kind.SELDOM_HEARD ? tier.levelWatts - tier.meteredWatts : 0);
        if (targets.newestAim().atLimit() && survey.follows(SteeringRule.AWARD_CLEARANCE)) {
            int side = Long.signum(targets.newestAim().targetWatts());
            return side * (LIMIT_BANDS * target.bandWatts + UNSEEN_SHARE_AT_LIMIT * Math.max(0, side * unseenWatts));
        }
        double sign = Math.signum(target.watts);
        double shortWatts =
                UNSEEN_SHARE * (sign * unseenWatts - unwinding.underWayWatts()) - UNSEEN_BANDS * target.bandWatts;
        // After a reversal to a small target, more would keep power on the wrong side of zero.
        double mostWatts = survey.follows(SteeringRule.UNSEEN_CLEARANCE)
                ? Math.abs(target.watts) + UNSEEN_BANDS * target.bandWatts
                : 0;
        return sign * Math.max(settling.watts(survey, target, seconds, mayBeLast), Math.min(shortWatts, mostWatts));
    }
}
