package tidewell.planner.control;

import java.util.Arrays;
import tidewell.planner.estimate.UnitLink;

/**
 * Dates recent silences. Units that were cut off together were last heard evenly over the report period before the cut,
 * so their mean says when it was, and with that which commands still got through.
 */
final class Silences {
    private static final double BIN_SECONDS = 0.1;
    private static final int BINS = 40;
    private static final int NEIGHBOURS = (int) Math.round(UnitLink.REPORT_PERIOD_SECONDS / BIN_SECONDS);

    private final int[] counts = new int[BINS];
    private final double[] ageSums = new double[BINS];

    /** Over each bin and its neighbours, once it has been asked for. */
    private final double[] meanAges = new double[2 * BINS + 1];

    private double nowSeconds;

    void clear(double nowSeconds) {
        this.nowSeconds = nowSeconds;
        Arrays.fill(counts, 0);
        Arrays.fill(ageSums, 0);
        Arrays.fill(meanAges, Double.NaN);
    }

    void add(double lastHeardSeconds) {
        int bin = bin(lastHeardSeconds);
        if (bin < BINS) {
            counts[bin]++;
            ageSums[bin] += nowSeconds - lastHeardSeconds;
        }
    }

    /** Whether all who fell silent together with such a unit are still counted here. */
    boolean isRecent(double lastHeardSeconds) {
        return bin(lastHeardSeconds) < BINS - NEIGHBOURS;
    }

    /** When the silence of a unit that was last heard at this time most likely began. It comes after every add. */
    double beganSeconds(double lastHeardSeconds) {
        int bin = bin(lastHeardSeconds);
        if (Double.isNaN(meanAges[bin])) {
            int count = 0;
            double ageSum = 0;
            for (int near = Math.max(0, bin - NEIGHBOURS); near <= Math.min(bin + NEIGHBOURS, BINS - 1); near++) {
                count += counts[near];
                ageSum += ageSums[near];
            }
            if (count == 0) {
                return beganAloneSeconds(lastHeardSeconds);
            }
            meanAges[bin] = ageSum / count;
        }
        return Math.max(lastHeardSeconds, beganAloneSeconds(nowSeconds - meanAges[bin]));
    }

    /** The same, with no other unit to go by. */
    static double beganAloneSeconds(double lastHeardSeconds) {
        return lastHeardSeconds + UnitLink.REPORT_PERIOD_SECONDS / 2;
    }

    private int bin(double lastHeardSeconds) {
        return (int) Math.clamp((nowSeconds - lastHeardSeconds) * (1 / BIN_SECONDS), 0, 2 * BINS);
    }
}
