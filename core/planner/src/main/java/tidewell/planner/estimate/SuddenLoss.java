package tidewell.planner.estimate;

/**
 * Estimates a sudden loss of power before every unit has reported it. Units report at evenly spread moments, so those
 * that have reported since the loss began are a fair sample of the rest.
 */
public final class SuddenLoss {
    private static final double BIN_SECONDS = 0.025;
    private static final int BINS = 64;
    private static final int PERIOD_BINS = (int) Math.round(UnitLink.REPORT_PERIOD_SECONDS / BIN_SECONDS);

    /** A loss that began longer ago than this has been reported by nearly all. */
    private static final int ONSET_BINS = PERIOD_BINS * 3 / 2;

    /** The sample's loss is taken less this many deviations, so that a few units' own troubles count for nothing. */
    private static final double DEVIATIONS = 1;

    /** A sample of less than this share of the load is taken to be this large. */
    private static final double LEAST_SAMPLE = 0.1;

    // By when the reports were made.
    private final double[] loadWatts = new double[BINS];
    private final double[] lostWatts = new double[BINS];
    private final double[] lostSquares = new double[BINS];
    private long newestBin = Long.MIN_VALUE / 2;

    /** A unit that carried this load has reported, and has lost this much of it all at once. */
    public void add(double reportSeconds, double watts, double unitLostWatts) {
        long bin = bin(reportSeconds);
        advanceTo(bin);
        if (bin > newestBin - BINS) {
            loadWatts[index(bin)] += Math.abs(watts);
            lostWatts[index(bin)] += unitLostWatts;
            lostSquares[index(bin)] += unitLostWatts * unitLostWatts;
        }
    }

    /** What the units that have yet to report have most likely lost. */
    public double unseenWatts(double nowSeconds) {
        advanceTo(bin(nowSeconds));
        long onset = likeliestOnset();
        long end = Math.min(onset + PERIOD_BINS, newestBin + 1);
        double seenWatts = sum(lostWatts, onset, end);
        double sureWatts = Math.max(0, Math.abs(seenWatts) - DEVIATIONS * Math.sqrt(sum(lostSquares, onset, end)));
        double sample = sum(loadWatts, onset, end) / Math.max(1, sum(loadWatts, onset - PERIOD_BINS, onset));
        return Math.copySign(sureWatts, seenWatts) * Math.max(0, 1 - sample) / Math.max(LEAST_SAMPLE, sample);
    }

    /** The start of the span in which losses stand out most against the load that was reported. */
    private long likeliestOnset() {
        long onset = newestBin;
        double best = 0;
        double lost = 0;
        double load = 1;
        for (long bin = newestBin; bin > newestBin - ONSET_BINS; bin--) {
            lost += lostWatts[index(bin)];
            load += loadWatts[index(bin)];
            if (lost * lost / load > best) {
                best = lost * lost / load;
                onset = bin;
            }
        }
        return onset;
    }

    private void advanceTo(long bin) {
        for (long fresh = Math.max(newestBin, bin - BINS) + 1; fresh <= bin; fresh++) {
            loadWatts[index(fresh)] = lostWatts[index(fresh)] = lostSquares[index(fresh)] = 0;
            newestBin = fresh;
        }
    }

    private static double sum(double[] bins, long from, long to) {
        double sum = 0;
        for (long bin = from; bin < to; bin++) {
            sum += bins[index(bin)];
        }
        return sum;
    }

    private static long bin(double seconds) {
        return (long) Math.floor(seconds * (1 / BIN_SECONDS));
    }

    private static int index(long bin) {
        return (int) (bin & (BINS - 1));
    }
}
