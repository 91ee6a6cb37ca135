package tidewell.planner.steer;

import static tidewell.planner.survey.SteeringTuning.LIMIT_BANDS;
import static tidewell.planner.survey.SteeringTuning.LIMIT_MEMORY_SECONDS;
import static tidewell.planner.survey.SteeringTuning.MOST_SURPRISE_BANDS;
import static tidewell.planner.survey.SteeringTuning.SURPRISE_MARGIN;
import static tidewell.planner.survey.SteeringTuning.SURPRISE_MEMORY_SECONDS;
import static tidewell.planner.survey.SteeringTuning.SURPRISE_SECONDS;
import static tidewell.planner.survey.SteeringTuning.UNREAD_SHARE_AT_LIMIT;
import static tidewell.planner.survey.SteeringTuning.UNSEEN_BANDS;
import static tidewell.planner.survey.SteeringTuning.UNSEEN_SHARE;
import static tidewell.planner.survey.SteeringTuning.UNSEEN_SHARE_AT_LIMIT;

import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Survey;
import tidewell.planner.survey.Tier;
import tidewell.protocol.Aim;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;

/**
 * How far power is steered short of its aim on purpose. Units with late meters make a large move unseen, and the forecast
 * gets a share of that move wrong. An aim that is a limit must not be passed even then.
 */
public final class AimClearance {

    /** The side on which the aim is a limit, or 0. */
    private int limitSign;

    private int shardsInPool = 1;

    private double recentWatts;
    private final SettlingMargin settling = new SettlingMargin();

    // The fading sum of the readings' errors, and its recent peak.
    private double surprisedWatts;
    private double mostSurprisedWatts;

    private double observedSeconds = Double.NEGATIVE_INFINITY;

    public void settings(PoolSettings settings) {
        shardsInPool = Shards.slotsOf(settings).getModulus();
    }

    public void aimed(Aim aim) {
        limitSign = aim.atLimit() ? Long.signum(aim.targetWatts()) : 0;
    }

    /** Readings were this far from their predictions, summed. */
    public void surprised(double watts) {
        surprisedWatts += watts;
    }

    /** Returns what to add to the forecast. */
    public double watts(Survey survey, RecentTargets.Target target, LoadUnwinding unwinding) {
        double seconds = Math.max(0, survey.nowSeconds() - observedSeconds);
        observedSeconds = survey.nowSeconds();
        surprisedWatts *= Math.exp(-seconds / SURPRISE_SECONDS);
        mostSurprisedWatts =
                Math.max(Math.abs(surprisedWatts), Math.exp(-seconds / SURPRISE_MEMORY_SECONDS) * mostSurprisedWatts);
        double unseenWatts = 0;
        for (Tier tier : survey.tiers) {
            unseenWatts += tier.kind == Tier.Kind.SELDOM_HEARD ? tier.levelWatts - tier.meteredWatts : 0;
        }
        recentWatts = Math.max(Math.abs(unseenWatts), Math.exp(-seconds / LIMIT_MEMORY_SECONDS) * recentWatts);
        if (limitSign != 0) {
            double errorWatts = Math.max(
                    UNREAD_SHARE_AT_LIMIT * Math.abs(unreadWatts(survey)),
                    Math.min(SURPRISE_MARGIN * mostSurprisedWatts, MOST_SURPRISE_BANDS * target.bandWatts));
            // Each shard learns other units, so their errors partly cancel.
            return limitSign
                    * (LIMIT_BANDS * target.bandWatts
                            + Math.max(UNSEEN_SHARE_AT_LIMIT * recentWatts, errorWatts / Math.sqrt(shardsInPool)));
        }
        double sign = Math.signum(target.watts);
        double shortWatts =
                UNSEEN_SHARE * (sign * unseenWatts - unwinding.underWayWatts()) - UNSEEN_BANDS * target.bandWatts;
        // After a reversal to a small target, more would keep power on the wrong side of zero.
        double mostWatts = Math.abs(target.watts) + UNSEEN_BANDS * target.bandWatts;
        return sign * Math.max(settling.watts(survey, target, seconds), Math.min(shortWatts, mostWatts));
    }

    /** How far units with late meters have gone, or will go, from their newest readings. */
    private static double unreadWatts(Survey survey) {
        double watts = 0;
        for (Tier tier : survey.tiers) {
            if (tier.kind == Tier.Kind.SELDOM_HEARD) {
                watts += tier.levelWatts - tier.anchorWatts;
            }
        }
        return watts;
    }
}
