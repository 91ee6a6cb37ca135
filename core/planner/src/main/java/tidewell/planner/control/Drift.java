package tidewell.planner.control;

import java.util.List;
import java.util.stream.IntStream;

/**
 * How far each tier moves toward its duty in one revision. While a slow tier moves, the sum of the setpoints runs ahead
 * of power by its speed times its lag. That sum should stay in the band, so the pace is set by what the band leaves,
 * and by how far power may trail a target that ramps.
 */
final class Drift {
    /** In one round a tier goes this share of the way to its duty. */
    private static final double ROUND_SHARE = 0.2;

    /** How far one tier's drift may put the sum ahead of power, in bands. */
    private static final double AHEAD_BANDS = 0.2;

    /** Load is shed this much faster, since what is left when the target has gone works against the other tiers. */
    private static final double SHEDDING_HASTE = 2;

    /** Load is taken up this much faster while the reserve is being built. */
private static final double RESERVE_HASTE = 3;

    /** Power may trail a ramp by this long for the sake of the slow tiers, and still reach each target in time. */
    private static final double TRAILING_SECONDS = 1.5;

    /** At a jump, slow tiers go as far as leaves this many bands on their way when quick ones must have made up for them. */
    private static final double TAIL_BANDS = 1;

    private static final double TAIL_SECONDS = 3;

    /** A tier within this share of its duty stays where it is. */
    private static final double SLACK_SHARE = 0.25;

    /** Even a tier as quick as the others counts as lagging them by this much. */
    private static final double LEAST_LAG_SECONDS = 0.25;

    private Drift() {}

    /**
     * In bands, by the tiers' places.
     *
     * @param first whether the revision is the first of its target
     */
    static double[] bands(List<Tier> tiers, Targets targets, Duties duties, boolean first, boolean round) {
        double bandWatts = targets.newest().bandWatts;
        double ramp = targets.rampWattsPerSecond() / bandWatts;
        double jump = first ? targets.jumpWatts() / bandWatts : 0;
        double quickLagSeconds = quickLagSeconds(tiers);
        double[] away = IntStream.range(0, tiers.size())
                .mapToDouble(i -> awayWatts(duties.restingWatts(i), tiers.get(i).levelWatts) / bandWatts)
                .toArray();
        double[] drifts = new double[away.length];
        for (int i = 0; i < away.length; i++) {
            Tier tier = tiers.get(i);
            double lagSeconds = LEAST_LAG_SECONDS + Math.max(0, tier.lagSeconds() - quickLagSeconds);
            double haste =
                    away[i] * tier.levelWatts < 0 ? SHEDDING_HASTE : duties.isBuildingReserve() ? RESERVE_HASTE : 1;
            double ahead = haste * AHEAD_BANDS + TRAILING_SECONDS * Math.abs(ramp) * share(away, i, ramp);
            double most = ahead / lagSeconds * Holds.ROUND_SECONDS;
            double drift = round ? Math.clamp(ROUND_SHARE * away[i], -most, most) : 0;
            double leap = share(away, i, jump)
                    * Math.min(Math.abs(jump), TAIL_BANDS / Math.max(0.01, 1 - tier.shareAfter(TAIL_SECONDS)));
            drifts[i] = drift + Math.clamp(away[i] - drift, -leap, leap);
        }
        return drifts;
    }

    private static double awayWatts(double dutyWatts, double levelWatts) {
        double slackWatts = SLACK_SHARE * Math.abs(dutyWatts);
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
    private static double quickLagSeconds(List<Tier> tiers) {
        return tiers.stream()
                        .mapToDouble(tier -> tier.pull() * tier.lagSeconds())
                        .sum()
                / tiers.stream().mapToDouble(Tier::pull).sum();
    }
}
