package tidewell.planner.figures;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Firm power: what is left of some units' power after losing the worst failure domain, and random dropouts. */
public final class Reserve {
    /** A normal loss takes more than this many deviations one time in a thousand. */
    private static final double DEVIATIONS = 3.09;

    /** Sums over units: the power that is expected to be left, and the second and third cumulants of what drops out. */
    private static final class Dropouts {
        double meanWatts;
        double variance;
        double skew;

        void add(int times, double watts, double chance) {
            double unitVariance = chance * (1 - chance) * watts * watts;
            meanWatts += times * (1 - chance) * watts;
            variance += times * unitVariance;
            skew += times * unitVariance * (1 - 2 * chance) * watts;
        }

        void add(int times, Dropouts other) {
            meanWatts += times * other.meanWatts;
            variance += times * other.variance;
            skew += times * other.skew;
        }

        /** Rare losses have a longer tail than a normal curve. The second term is Cornish and Fisher's for that. */
        double firmWatts() {
            return variance < 1
                    ? meanWatts
                    : meanWatts
                            - DEVIATIONS * Math.sqrt(variance)
                            - (DEVIATIONS * DEVIATIONS - 1) / 6 * skew / variance;
        }
    }

    private final Dropouts[] domains;
    // Of each domain's largest unit that may drop out.
    private final double[] largestWatts;
    private final double[] largestChance;

    public Reserve(int count) {
        domains = new Dropouts[count];
        Arrays.setAll(domains, _ -> new Dropouts());
        largestWatts = new double[count];
        largestChance = new double[count];
    }

    public void add(int domain, double watts, double dropoutChance) {
        domains[domain].add(1, watts, dropoutChance);
        if (dropoutChance > 0 && watts > largestWatts[domain]) {
            largestWatts[domain] = watts;
            largestChance[domain] = dropoutChance;
        }
    }

    public long firmWatts() {
        var all = new Dropouts();
        Arrays.stream(domains).forEach(domain -> all.add(1, domain));
        List<Integer> byLargest = IntStream.range(0, domains.length)
                .boxed()
                .sorted(Comparator.comparingDouble(domain -> -largestWatts[domain]))
                .toList();
        double firmWatts = domains.length < 2 ? 0 : all.meanWatts;
        for (int lost = 0; lost < domains.length && firmWatts > 0; lost++) {
            var rest = new Dropouts();
            rest.add(1, all);
            rest.add(-1, domains[lost]);
            double withLargestWatts = rest.firmWatts();
            // One unit that outweighs all others can take no more than its own power, so it may be written off instead.
            int largest = byLargest.get(byLargest.getFirst() == lost ? 1 : 0);
            rest.add(-1, largestWatts[largest], largestChance[largest]);
            firmWatts = Math.min(firmWatts, Math.max(withLargestWatts, rest.firmWatts()));
        }
        return (long) Math.max(0, firmWatts);
    }
}
