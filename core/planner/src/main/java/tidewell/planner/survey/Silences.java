package tidewell.planner.survey;

import java.util.Arrays;
import tidewell.planner.estimate.LinkEstimate;

/**
 * Dates recent silences. Units that were cut off together were last heard evenly over their report period before the
 * cut, so their mean says when it was, and with that which commands still got through.
 */
final class Silences {
    private static final double BIN_SECONDS = 0.1;
    private static final int BINS = 40;

    /** Units that report less often than this date a cut too roughly to help. They take the date from the others. */
    private static final double TELLING_PERIOD_SECONDS = 1.5 * LinkEstimate.REPORT_PERIOD_SECONDS;

    /** A silence is dated late by so many standard errors. A renewal that is wrongly taken for lost is delivered twice. */
    private static final double LATE_ERRORS = 2;

    // By the middle of the period in which a unit's silence began.
    private final int[] counts = new int[BINS + 1];
    private final double[] ageSums = new double[BINS + 1];
    private boolean summed;
    private double nowSeconds;

    void clear(double nowSeconds) {
        this.nowSeconds = nowSeconds;
        Arrays.fill(counts, 0);
        Arrays.fill(ageSums, 0);
        summed = false;
    }

    void add(double lastHeardSeconds, double periodSeconds) {
        double beganSeconds = beganAloneSeconds(lastHeardSeconds, periodSeconds);
        if (periodSeconds < TELLING_PERIOD_SECONDS && bin(beganSeconds) < BINS) {
            counts[bin(beganSeconds) + 1]++;
            ageSums[bin(beganSeconds) + 1] += nowSeconds - beganSeconds;
        }
    }

    /** Whether all who fell silent together with such a unit are still counted here. */
    boolean isRecent(double lastHeardSeconds, double periodSeconds) {
        return bin(beganAloneSeconds(lastHeardSeconds, periodSeconds) - LinkEstimate.REPORT_PERIOD_SECONDS) < BINS;
    }

    /** When the silence of a unit that was last heard at this time most likely began. It comes after every add. */
    double beganSeconds(double lastHeardSeconds, double periodSeconds) {
        if (!summed) {
            for (int bin = 1; bin <= BINS; bin++) {
                counts[bin] += counts[bin - 1];
                ageSums[bin] += ageSums[bin - 1];
            }
            summed = true;
        }
        double reachSeconds = LinkEstimate.REPORT_PERIOD_SECONDS / 2;
        int first = Math.min(BINS, bin(lastHeardSeconds + periodSeconds + reachSeconds));
        int end = Math.min(BINS, bin(lastHeardSeconds - reachSeconds) + 1);
        int count = counts[end] - counts[first];
        if (count == 0) {
            return beganAloneSeconds(lastHeardSeconds, periodSeconds);
        }
        double doubtSeconds = LinkEstimate.REPORT_PERIOD_SECONDS * Math.min(0.5, LATE_ERRORS / Math.sqrt(12.0 * count));
        return Math.max(lastHeardSeconds, nowSeconds - (ageSums[end] - ageSums[first]) / count + doubtSeconds);
    }

    /** The same, with no other unit to go by. */
    static double beganAloneSeconds(double lastHeardSeconds, double periodSeconds) {
        return lastHeardSeconds + periodSeconds / 2;
    }

    private int bin(double seconds) {
        return (int) Math.clamp((nowSeconds - seconds) * (1 / BIN_SECONDS), 0, BINS);
    }
}
