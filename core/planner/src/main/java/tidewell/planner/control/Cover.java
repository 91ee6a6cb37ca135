package tidewell.planner.control;

import static tidewell.planner.control.Tuning.COVERED_RANDOM_SHARE;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;

/**
 * Whether the pool would ride out the loss of any one failure domain: a maker, a shard, or a share of units at random. What the
 * domain carries must fit into what the others can add in time.
 */
final class Cover {

    private final List<Tier> tiers;
    private final int sign;
    private final double randomShare;
    private final double[] promptShares;

    /** @param withinSeconds how soon after their commands leave the substitutes must deliver */
    Cover(List<Tier> tiers, int sign, double withinSeconds, double randomShare) {
        this.randomShare = randomShare;
        this.tiers = tiers;
        this.sign = sign;
        promptShares = tiers.stream()
                .mapToDouble(tier -> tier.kind == Tier.Kind.PROBATION ? 0 : tier.shareAfter(withinSeconds))
                .toArray();
    }

    /** Shards are alike, so taking over a part of a lost one asks of each what the same loss at random would. */
    static double randomShare(PoolSettings settings) {
        int shards = settings.getShard().getModulus();
        return Math.max(COVERED_RANDOM_SHARE, shards >= Shards.LEAST_TO_SPARE_ONE ? 1.0 / shards : 0);
    }

    /** What the loss of the worst domain would leave uncovered at the tiers' present loads, or 0. */
    double uncoveredNowWatts() {
        return Math.max(
                0, Arrays.stream(uncoveredWatts(presentLoadWatts())).max().orElse(0));
    }

    /** The numbers of the makers whose loss would leave anything uncovered at those loads. */
    BitSet uncoveredMakers() {
        double[] watts = uncoveredWatts(presentLoadWatts());
        var makers = new BitSet();
        IntStream.range(0, watts.length - 1).filter(maker -> watts[maker] > 0).forEach(makers::set);
        return makers;
    }

    private double[] presentLoadWatts() {
        return tiers.stream().mapToDouble(tier -> sign * tier.levelWatts).toArray();
    }

    /** The share of its headroom that a tier gives in time. */
    double promptShare(int tier) {
        return promptShares[tier];
    }

    /**
     * For each domain, how much of its loss would stay uncovered if the tiers carried these loads. It is negative
     * where there is room to spare, and linear in the loads.
     */
    double[] uncoveredWatts(double[] loadWatts) {
        int makers = tiers.stream().mapToInt(Tier::makers).max().orElse(0);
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
