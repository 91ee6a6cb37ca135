package tidewell.planner.survey;

import static tidewell.planner.tuning.SteeringTuning.COVERED_RANDOM_SHARE;

import java.util.BitSet;
import java.util.List;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;

/**
 * Whether the pool would ride out the loss of any one failure domain: a maker, a shard, or a share of units at random. What the
 * domain carries must fit into what the others can add in time.
 */
public final class FailureCover {

    private final List<Tier> tiers;
    private final int sign;
    private final double randomShare;
    private final double[] promptShares;
    private int makers;

    /** @param withinSeconds how soon after their commands leave the substitutes must deliver */
    public FailureCover(List<Tier> tiers, int sign, double withinSeconds, double randomShare) {
        this.randomShare = randomShare;
        this.tiers = tiers;
        this.sign = sign;
        promptShares = new double[tiers.size()];
        for (int i = 0; i < promptShares.length; i++) {
            Tier tier = tiers.get(i);
            promptShares[i] = tier.kind == Tier.Kind.PROBATION ? 0 : tier.shareAfter(withinSeconds);
            makers = Math.max(makers, tier.makers());
        }
    }

    /** Shards are alike, so taking over a part of a lost one asks of each what the same loss at random would. */
    public static double randomShare(PoolSettings settings) {
        int shards = settings.getShard().getModulus();
        return Math.max(COVERED_RANDOM_SHARE, shards >= Shards.LEAST_TO_SPARE_ONE ? 1.0 / shards : 0);
    }

    /** What the loss of the worst domain would leave uncovered at the tiers' present loads, or 0. */
    double uncoveredNowWatts() {
        double worstWatts = 0;
        for (double watts : uncoveredWatts(presentLoadWatts())) {
            worstWatts = Math.max(worstWatts, watts);
        }
        return worstWatts;
    }

    /** The numbers of the makers whose loss would leave anything uncovered at those loads. */
    public BitSet uncoveredMakers() {
        double[] watts = uncoveredWatts(presentLoadWatts());
        var uncovered = new BitSet();
        for (int maker = 0; maker < makers; maker++) {
            uncovered.set(maker, watts[maker] > 0);
        }
        return uncovered;
    }

    private double[] presentLoadWatts() {
        double[] watts = new double[tiers.size()];
        for (int i = 0; i < watts.length; i++) {
            watts[i] = sign * tiers.get(i).levelWatts;
        }
        return watts;
    }

    /** The share of its headroom that a tier gives in time. */
    public double promptShare(int tier) {
        return promptShares[tier];
    }

    /**
     * For each domain, how much of its loss would stay uncovered if the tiers carried these loads. It is negative
     * where there is room to spare, and linear in the loads.
     */
    public double[] uncoveredWatts(double[] loadWatts) {

        double[] watts = new double[makers + 1];
        for (int i = 0; i < loadWatts.length; i++) {
            Tier tier = tiers.get(i);
            double usableWatts = tier.side(sign).usableWatts;
            double promptWatts = promptShares[i] * (usableWatts - loadWatts[i]);
            for (int domain = 0; domain <= makers; domain++) {
                double lost =
                        domain == makers ? randomShare : tier.side(sign).makerWatts(domain) / Math.max(1, usableWatts);
                watts[domain] += lost * loadWatts[i] - (1 - lost) * promptWatts;
            }
        }
        return watts;
    }
}
