package tidewell.planner.proof;

import static tidewell.planner.proof.ProofMargins.LASTING_DRAW_DEVIATIONS;
import static tidewell.planner.proof.ProofMargins.SUDDEN_DRAW_DEVIATIONS;
import static tidewell.planner.proof.ProofMargins.SURE_DRAW_DEVIATIONS;
import static tidewell.planner.proof.ProofTicks.index;

import tidewell.planner.estimate.UnaskedPower;

/**
 * What the units at rest meter, summed for each kept tick. Each reading may be mere noise, and yet a draw that they share
 * adds up. So the sum is judged as a whole. See journal/decisions/unasked-power.md.
 */
final class RestReadings {
    // A tick is also judged by the mean of so many on either side, which have at least so many quick readings.
    private static final int NEAR_TICKS = 12;
    private static final int NEAR_READINGS = 6;

    private final double[] watts = new double[ProofTicks.KEPT];
    private final double[] noise = new double[ProofTicks.KEPT];
    private final double[] variance = new double[ProofTicks.KEPT];

    // How many show just 0, and how many anything else.
    private final int[] blank = new int[ProofTicks.KEPT];
    private final int[] telling = new int[ProofTicks.KEPT];

    void clear(long tick) {
        blank[index(tick)] = telling[index(tick)] = 0;
        watts[index(tick)] = noise[index(tick)] = variance[index(tick)] = 0;
    }

    void clear() {
        for (int at = 0; at < ProofTicks.KEPT; at++) {
            clear(at);
        }
    }

    void add(long tick, double readWatts, double itsNoise, double itsVariance) {
        watts[index(tick)] += readWatts;
        noise[index(tick)] += itsNoise;
        variance[index(tick)] += itsVariance;
        (readWatts == 0 ? blank : telling)[index(tick)]++;
    }

    private void add(int at, RestReadings other, int from) {
        watts[at] += other.watts[from];
        noise[at] += other.noise[from];
        variance[at] += other.variance[from];
        blank[at] += other.blank[from];
        telling[at] += other.telling[from];
    }

    /** What was added here is made to stand for all later ticks too, and the other's is added for its own. */
    void holdAndAdd(RestReadings other, ProofTicks ticks) {
        for (long tick = ticks.oldest(); tick < ticks.newest(); tick++) {
            add(index(tick + 1), this, index(tick));
        }
        for (int at = 0; at < ProofTicks.KEPT; at++) {
            add(at, other, at);
        }
    }

    /** A sum that surely shows a draw counts with its noise. Any other may be that noise, or true, and the bounds allow for both. */
    void addTo(ProofSums sums, ProofTicks ticks) {
        double meanWatts = meanWatts(ticks.oldest(), ticks.newest());
        for (long tick = ticks.oldest(); tick <= ticks.newest(); tick++) {
            int at = index(tick);
            double nearWatts =
                    meanWatts(Math.max(ticks.oldest(), tick - NEAR_TICKS), Math.min(ticks.newest(), tick + NEAR_TICKS));
            double deviationWatts = Math.sqrt(noise[at] + variance[at]);
            boolean sure = Math.abs(meanWatts) > LASTING_DRAW_DEVIATIONS * deviationWatts
                    || Math.abs(watts[at]) > SURE_DRAW_DEVIATIONS * deviationWatts;
            if (sure
                    || Math.abs(watts[at]) > SUDDEN_DRAW_DEVIATIONS * deviationWatts
                    || Math.abs(nearWatts)
                            > SUDDEN_DRAW_DEVIATIONS * Math.sqrt(noise[at] / NEAR_READINGS + variance[at])) {
                double hiddenWatts = UnaskedPower.hiddenWatts(watts[at], telling[at], blank[at]);
                double nearestWatts = sure ? watts[at] : 0;
                sums.bound(
                        tick,
                        Math.min(nearestWatts, watts[at] + Math.min(0, hiddenWatts)),
                        Math.max(nearestWatts, watts[at] + Math.max(0, hiddenWatts)));
                sums.blur(tick, noise[at], variance[at]);
            } else {
                // A target has many draws of quick meters' noise, and the best counts. Of slow ones' it may have just
                // one.
                double slowWatts = Math.sqrt(variance[at]);
                double highWatts = Math.max(meanWatts, Math.max(watts[at], nearWatts) - slowWatts);
                double lowWatts = Math.min(meanWatts, Math.min(watts[at], nearWatts) + slowWatts);
                sums.bound(tick, Math.min(0, lowWatts), Math.max(0, highWatts));
            }
        }
    }

    private double meanWatts(long first, long last) {
        double sum = 0;
        for (long tick = first; tick <= last; tick++) {
            sum += watts[index(tick)];
        }
        return sum / (double) (last - first + 1);
    }
}
