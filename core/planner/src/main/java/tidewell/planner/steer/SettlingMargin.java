package tidewell.planner.steer;

import static tidewell.planner.tuning.BoundTuning.SMALL_TARGET_SHARE;
import static tidewell.planner.tuning.MarginTuning.FALLEN_SHARE;
import static tidewell.planner.tuning.MarginTuning.LARGE_SHARDS_FALLEN_SHARE;
import static tidewell.planner.tuning.MarginTuning.LARGE_SHARDS_MEMORY_SECONDS;
import static tidewell.planner.tuning.MarginTuning.MOST_FALLEN_SHARE;
import static tidewell.planner.tuning.MarginTuning.MOST_RISEN_BANDS;
import static tidewell.planner.tuning.MarginTuning.MOST_RISING_SHARE;
import static tidewell.planner.tuning.MarginTuning.QUICK_LAG_SECONDS;
import static tidewell.planner.tuning.MarginTuning.RISEN_SHARE;
import static tidewell.planner.tuning.MarginTuning.RISING_SHARE;
import static tidewell.planner.tuning.MarginTuning.SETTLING_SECONDS;
import static tidewell.planner.tuning.MarginTuning.SWINGING_SHARE;

import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Survey;
import tidewell.planner.survey.Tier;
import tidewell.planner.tuning.PoolSizes;
import tidewell.planner.tuning.SteeringRule;

/**
 * How far power is kept toward zero while a large move settles. The forecast gets a share of any move wrong, and this
 * leaves that error on the side of the target that was asked for. See journal/decisions/overdrive.md.
 */
final class SettlingMargin {

    private double fallenWatts;
    private double risenWatts;

    /**
     * It is positive, and follows a survey that came so many seconds after the last.
     *
     * @param mayBeLast the next target is overdue. Until then the band has room for the error of a rise.
     */
    double watts(Survey survey, RecentTargets.Target target, double seconds, boolean mayBeLast) {
        double sign = Math.signum(target.watts);
        boolean largeShard = survey.isSplit && survey.table.rows() > PoolSizes.SMALL;
        boolean lasts = largeShard && Math.abs(target.watts) < SMALL_TARGET_SHARE * survey.soldWatts;
        double kept = Math.exp(-seconds / (lasts ? LARGE_SHARDS_MEMORY_SECONDS : SETTLING_SECONDS));
        double risingWatts = sign * Tier.sum(survey.usedTiers(), tier -> tier.levelWatts - tier.meteredWatts);
        risenWatts = Math.max(risingWatts, kept * risenWatts);
        double fallingWatts =
                Math.max(0, -sign * Tier.sum(survey.usedTiers(), tier -> isQuick(tier) ? 0 : tier.unreadWatts()));
        fallenWatts = Math.max(fallingWatts, kept * fallenWatts);
        double mostShare = (largeShard ? LARGE_SHARDS_FALLEN_SHARE : MOST_FALLEN_SHARE)
                - SWINGING_SHARE * fallingWatts / Math.max(1, fallenWatts);
        double errorWatts = FALLEN_SHARE
                * fallenWatts
                * Math.min(1, Math.pow((double) PoolSizes.FULL_FALL_MARGIN / survey.table.rows(), 2));
        double fallWatts = survey.follows(SteeringRule.FALL_MARGIN)
                ? Math.clamp(errorWatts - target.bandWatts, 0, mostShare * Math.abs(target.watts))
                : 0;
        if (!mayBeLast || !survey.follows(SteeringRule.RISE_MARGIN)) {
            return fallWatts;
        }
        double riseWatts = Math.max(
                RISING_SHARE * risingWatts, Math.min(RISEN_SHARE * risenWatts, MOST_RISEN_BANDS * target.bandWatts));
        return Math.max(fallWatts, Math.min(slowness(survey) * riseWatts, MOST_RISING_SHARE * Math.abs(target.watts)));
    }

    /** It has no tail, however late its meters are. The lag of a tier that cannot be moved is not known. */
    private static boolean isQuick(Tier tier) {
        return tier.swingWatts() > 0 && tier.lagSeconds() < QUICK_LAG_SECONDS;
    }

    private static double slowness(Survey survey) {
        return survey.movableTiers().isEmpty()
                ? 0
                : Math.clamp(TierDrift.quickLagSeconds(survey.movableTiers()) - QUICK_LAG_SECONDS, 0, 1);
    }
}
