package tidewell.planner.steer;

import static tidewell.planner.tuning.SteeringTuning.DRIFT_AHEAD_BANDS;
import static tidewell.planner.tuning.SteeringTuning.DRIFT_SHARE;
import static tidewell.planner.tuning.SteeringTuning.DUTY_SLACK_SHARE;
import static tidewell.planner.tuning.SteeringTuning.LEAST_LAG_SECONDS;
import static tidewell.planner.tuning.SteeringTuning.SHEDDING_HASTE;
import static tidewell.planner.tuning.SteeringTuning.TAIL_BANDS;
import static tidewell.planner.tuning.SteeringTuning.TAIL_SECONDS;
import static tidewell.planner.tuning.SteeringTuning.TRAILING_SECONDS;

import java.util.List;
import tidewell.planner.survey.Holds;
import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Tier;

/**
 * How far each tier moves toward its duty in one revision. While a slow tier moves, the sum of the setpoints runs ahead
 * of power by its speed times its lag. That sum should stay in the band, so the pace is set by what the band leaves,
 * and by how far power may trail a target that ramps. Only an {@link LoadUnwinding} goes faster.
 */
final class TierDrift {

    private TierDrift() {}

    /**
     * In bands, by the tiers' places.
     *
     * @param unwoundShare see {@link LoadUnwinding#share}
     * @param first whether the revision is the first of its target
     */
    static double[] bands(
            List<Tier> tiers,
            RecentTargets targets,
            TierDuties duties,
            double unwoundShare,
            boolean first,
            boolean round) {
        double bandWatts = targets.newest().bandWatts;
        double ramp = targets.rampWattsPerSecond() / bandWatts;
        double jump = first ? targets.jumpWatts() / bandWatts : 0;
        double quickLagSeconds = quickLagSeconds(tiers);
        // Slack would swallow the reserve, which moves a tier's duty by less than that.
        double slackShare = duties.isBuildingReserve() ? 0 : DUTY_SLACK_SHARE;
        double[] away = new double[tiers.size()];
        for (int i = 0; i < away.length; i++) {
            away[i] = awayWatts(duties.restingWatts(i), tiers.get(i).levelWatts, slackShare) / bandWatts;
        }
        double[] drifts = new double[away.length];
        for (int i = 0; i < away.length; i++) {
            Tier tier = tiers.get(i);
            double lagSeconds = LEAST_LAG_SECONDS + Math.max(0, tier.lagSeconds() - quickLagSeconds);
            boolean sheds = away[i] * tier.levelWatts < 0;
            double haste = sheds ? SHEDDING_HASTE : duties.haste();
            double ahead = haste * DRIFT_AHEAD_BANDS + TRAILING_SECONDS * Math.abs(ramp) * share(away, i, ramp);
            double unwound =
                    sheds ? unwoundShare * Math.min(Math.abs(away[i]), Math.abs(tier.levelWatts) / bandWatts) : 0;
            double most = Math.max(unwound, ahead / lagSeconds * Holds.ROUND_SECONDS);
            double drift = round ? Math.clamp(DRIFT_SHARE * away[i], -most, most) : 0;
            double leap = share(away, i, jump)
                    * Math.min(Math.abs(jump), TAIL_BANDS / Math.max(0.01, 1 - tier.shareAfter(TAIL_SECONDS)));
            drifts[i] = drift + Math.clamp(away[i] - drift, -leap, leap);
        }
        return drifts;
    }

    private static double awayWatts(double dutyWatts, double levelWatts, double slackShare) {
        double slackWatts = slackShare * Math.abs(dutyWatts);
        return Math.clamp(levelWatts, dutyWatts - slackWatts, dutyWatts + slackWatts) - levelWatts;
    }

    /** One tier's part of all the way that the tiers have to go in a direction. */
    private static double share(double[] away, int tier, double direction) {
        double all = 0;
        for (double bands : away) {
            all += bands * direction > 0 ? bands : 0;
        }
        return away[tier] * direction > 0 ? away[tier] / all : 0;
    }

    /** The lag of the tiers that follow the target, by their claims on a move. */
    static double quickLagSeconds(List<Tier> tiers) {
        return Tier.sum(tiers, tier -> tier.pull() * tier.lagSeconds()) / Tier.sum(tiers, Tier::pull);
    }
}
