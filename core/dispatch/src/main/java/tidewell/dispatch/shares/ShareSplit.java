package tidewell.dispatch.shares;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Divides power among shards in proportion to their weights, and gives what one cannot deliver to those that can. */
final class ShareSplit {
    /** What a shard can do in the direction that is asked. Both are positive or 0. */
    record Offer(int shard, double weight, double mostWatts) {
        /** Once it has been given so much. */
        Offer beyond(long watts) {
            return new Offer(shard, weight, mostWatts - (double) watts);
        }

        private double fullAt() {
            return weight == 0 ? Double.POSITIVE_INFINITY : mostWatts / weight;
        }
    }

    private ShareSplit() {}

    /**
     * Shares that sum to the power, but for rounding. If it is more than they all can give, each is asked for its most
     * and a part of the excess, so that none holds back on an estimate.
     */
    static Map<Integer, Long> of(long watts, List<Offer> offers) {
        double mostWatts = offers.stream().mapToDouble(Offer::mostWatts).sum();
        double leftWatts = Math.abs((double) watts);
        var shares = new HashMap<Integer, Long>();
        if (leftWatts >= mostWatts) {
            for (Offer offer : offers) {
                double part = mostWatts == 0 ? 1.0 / offers.size() : offer.mostWatts() / mostWatts;
                shares.put(offer.shard(), Math.round(watts * part));
            }
            return shares;
        }
        double leftWeight = offers.stream().mapToDouble(Offer::weight).sum();
        for (Offer offer : offers.stream()
                .sorted(Comparator.comparingDouble(Offer::fullAt))
                .toList()) {
            double fairWatts = offer.weight() >= leftWeight ? leftWatts : leftWatts * offer.weight() / leftWeight;
            double shareWatts = Math.min(offer.mostWatts(), fairWatts);
            shares.put(offer.shard(), Math.round(Math.signum((double) watts) * shareWatts));
            leftWatts -= shareWatts;
            leftWeight -= offer.weight();
        }
        return shares;
    }
}
