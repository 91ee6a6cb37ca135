package tidewell.planner.steer;

import static tidewell.planner.tuning.MarginTuning.STRONG_RINGING_SHARE;
import static tidewell.planner.tuning.SteeringTuning.EARLY_SECONDS;
import static tidewell.planner.tuning.SteeringTuning.HARMLESS_OVERSHOOT_BANDS;
import static tidewell.planner.tuning.SteeringTuning.OVERSHOOT_MARGIN;
import static tidewell.planner.tuning.SteeringTuning.PEAK_LAGS;
import static tidewell.planner.tuning.SteeringTuning.PROOF_SECONDS;
import static tidewell.planner.tuning.SteeringTuning.RELEASE_SECONDS;

import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Survey;
import tidewell.planner.survey.Tier;
import tidewell.planner.tuning.SteeringRule;

/**
 * How far ringing inverters would carry the pool past the newest target, which no first-order forecast shows. Steering
 * makes such a step in two parts: it stops short by this much, and adds the rest as the swing turns back.
 *
 * @param bands with the sign of the step
 * @param fromSeconds when the swing turns back, or the target can wait no longer
 * @param untilSeconds when all the rest has been added
 * @param strong whether that rest would swing too far itself, so that it is added as slowly as the deadline allows
 */
record RingingOvershoot(double bands, double fromSeconds, double untilSeconds, boolean strong) {
    private static final RingingOvershoot NONE = new RingingOvershoot(0, 0, 1, false);

    /** That of the newest step, or a stronger one of a step before it that is still under way. */
    static RingingOvershoot of(Survey survey, RecentTargets targets) {
        if (!survey.follows(SteeringRule.RINGING)) {
            return NONE;
        }
        RingingOvershoot most = NONE;
        for (RecentTargets.Target target : targets.open(survey.nowSeconds())) {
            RingingOvershoot ringing = of(survey, target, targets);
            if ((target == targets.newest() || ringing.strong)
                    && Math.abs(ringing.bandsAt(survey.nowSeconds())) > Math.abs(most.bandsAt(survey.nowSeconds()))) {
                most = ringing;
            }
        }
        return most;
    }

    /** The tiers are taken to share the step by their claims on a move. */
    private static RingingOvershoot of(Survey survey, RecentTargets.Target target, RecentTargets targets) {
        double stepWatts = targets.stepWatts(target);
        if (survey.isSplit && stepWatts * target.watts < 0 && Math.abs(stepWatts) < Math.abs(target.watts)) {
            // Another log may take this load up at once, and a swing toward zero makes room for that.
            return NONE;
        }
        double pull = Tier.sum(survey.movableTiers(), Tier::pull);
        double watts = 0;
        double lagWeighted = 0;
        for (Tier tier : survey.movableTiers()) {
            double tierWatts = tier.overshootWatts(Math.abs(stepWatts) * tier.pull() / pull);
            watts += tierWatts;
            lagWeighted += tierWatts * tier.lagSeconds();
        }
        double bandWatts = targets.newest().bandWatts;
        double bands = OVERSHOOT_MARGIN * watts / bandWatts - HARMLESS_OVERSHOOT_BANDS;
        if (bands <= 0) {
            return NONE;
        }
        double overSeconds =
                Math.min(target.dueSeconds + PEAK_LAGS * lagWeighted / watts, target.deadlineSeconds - PROOF_SECONDS);
        boolean strong = OVERSHOOT_MARGIN * watts > bandWatts + STRONG_RINGING_SHARE * survey.soldWatts;
        return new RingingOvershoot(
                Math.copySign(bands, stepWatts),
                overSeconds - RELEASE_SECONDS,
                overSeconds + (strong ? PROOF_SECONDS - EARLY_SECONDS : 0),
                strong);
    }

    double bandsAt(double atSeconds) {
        return bands * Math.clamp((untilSeconds - atSeconds) / (untilSeconds - fromSeconds), 0, 1);
    }
}
