package tidewell.planner.steer;

import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Survey;
import tidewell.planner.survey.Tier;

/**
 * How far power is kept toward zero while a large move settles. The forecast gets a share of any move wrong, and this
 * leaves that error on the side of the target that was asked for. See journal/decisions/overdrive.md.
 */
final class SettlingMargin {
    /** The slowest units' tails last about this long. */
    private static final double MEMORY_SECONDS = 6;

    /** The forecast is off by up to this share of a fall that no reading has shown yet. */
    private static final double FALLEN_SHARE = 0.05;

    /** In a log of more units the errors cancel, and the slowest keep their load. */
    private static final double FEW_UNITS = 300;

    /** Power is kept below the target by up to this share of it, so that an error the other way does not pass zero. */
    private static final double MOST_FALLEN_SHARE = 0.55;

    /** A shard of over so many units keeps the second share instead. A smaller one may be left with load against its tail. */
    private static final int LARGE_SHARD_UNITS = 150;

    private static final double LARGE_SHARDS_FALLEN_SHARE = 0.9;

    /** Its homes swing back about 7 s after a fall, so at a small target it keeps that for longer. */
    private static final double LARGE_SHARDS_MEMORY_SECONDS = 10;

    /** By this much less while the fall is still unread: homes first swing too far, and their tails come later. */
    private static final double SWINGING_SHARE = 0.5;

    /** With no quick units, it is off by this share of what is on its way before that can be taken back. */
    private static final double RISING_SHARE = 0.06;

    /** But by no more than this share of the target, or a reversal would be late to pass zero. */
    private static final double MOST_RISING_SHARE = 0.2;

    /** Power then swings by this share of what was lately on its way. */
    private static final double RISEN_SHARE = 0.06;

    /** With steering's own slack, more than this would leave the band. */
    private static final double MOST_RISEN_BANDS = 0.55;

    /** Units with up to this lag correct an error in time. With a second more they do not. */
    private static final double QUICK_LAG_SECONDS = 1.5;

    private double fallenWatts;
    private double risenWatts;

    /**
     * It is positive, and follows a survey that came so many seconds after the last.
     *
     * @param mayBeLast the next target is overdue. Until then the band has room for the error of a rise.
     */
    double watts(Survey survey, RecentTargets.Target target, double seconds, boolean mayBeLast) {
        double sign = Math.signum(target.watts);
        boolean largeShard = survey.isSplit && survey.table.rows() > LARGE_SHARD_UNITS;
        boolean lasts = largeShard && Math.abs(target.watts) < OverdriveLimit.SMALL_SHARE * survey.soldWatts;
        double kept = Math.exp(-seconds / (lasts ? LARGE_SHARDS_MEMORY_SECONDS : MEMORY_SECONDS));
        double risingWatts = sign * Tier.sum(survey.usedTiers(), tier -> tier.levelWatts - tier.meteredWatts);
        risenWatts = Math.max(risingWatts, kept * risenWatts);
        double fallingWatts =
                Math.max(0, -sign * Tier.sum(survey.usedTiers(), tier -> isQuick(tier) ? 0 : tier.unreadWatts()));
        fallenWatts = Math.max(fallingWatts, kept * fallenWatts);
        double mostShare = (largeShard ? LARGE_SHARDS_FALLEN_SHARE : MOST_FALLEN_SHARE)
                - SWINGING_SHARE * fallingWatts / Math.max(1, fallenWatts);
        double errorWatts = FALLEN_SHARE * fallenWatts * Math.min(1, Math.pow(FEW_UNITS / survey.table.rows(), 2));
        double fallWatts = Math.clamp(errorWatts - target.bandWatts, 0, mostShare * Math.abs(target.watts));
        if (!mayBeLast) {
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
