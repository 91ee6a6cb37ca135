package tidewell.planner;

import java.util.HashMap;
import java.util.Map;

/** Firm power: what is left of some units' power after losing the worst failure domain, and random dropouts. */
final class Reserve {
    /** Random dropouts take more than this many deviations one time in a thousand. */
    private static final double DEVIATIONS = 3.09;

    private static final class Sums {
        double meanWatts;
        double variance;

        void add(double watts, double dropoutChance) {
            meanWatts += (1 - dropoutChance) * watts;
            variance += dropoutChance * (1 - dropoutChance) * watts * watts;
        }
    }

    private final Sums all = new Sums();
    private final Map<Maker, Sums> domains = new HashMap<>();

    void add(Maker domain, double watts, double dropoutChance) {
        all.add(watts, dropoutChance);
        domains.computeIfAbsent(domain, _ -> new Sums()).add(watts, dropoutChance);
    }

    long firmWatts() {
        double firmWatts = domains.values().stream()
                .mapToDouble(lost -> all.meanWatts
                        - lost.meanWatts
                        - DEVIATIONS * Math.sqrt(Math.max(0, all.variance - lost.variance)))
                .min()
                .orElse(0);
        return (long) Math.max(0, firmWatts);
    }
}
