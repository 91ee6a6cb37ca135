package tidewell.planner.estimate;

import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Notices that many units have lost power at one moment, from the first reports that show it. The {@link LossIncident} then
 * tells which makers to give up.
 */
public final class SuddenLoss {
    private static final double BIN_SECONDS = 0.025;
    private static final int BINS = 32;

    /** A loss that began longer ago than this has been reported by nearly all prompt units. */
    private static final int ONSET_BINS = 30;

    /** Fewer units than this, or a smaller share of those that reported, may have troubles of their own. */
    private static final int FEWEST_UNITS = 3;

    private static final double LEAST_SHARE = 0.01;

    private static final double JUDGE_EVERY_SECONDS = 0.4;

    /** A unit that was struck too has shown it by then, even if a reversal hid it at first. */
    private static final double HIDDEN_SECONDS = 6;

    /** To a planner this young, slow units seem to lose power in their first move. It needs just those readings. */
    private static final double UNTAUGHT_SECONDS = 15;

    // By when the reports were made.
    private final int[] reports = new int[BINS];
    private final int[] losses = new int[BINS];
    private final int[] statedLosses = new int[BINS];
    private final double[] keptShares = new double[BINS];
    private final double[] lostWatts = new double[BINS];
    private long newestBin = Long.MIN_VALUE / 2;
    private double judgedSeconds = Double.NEGATIVE_INFINITY;
    private double turnSeconds = Double.NEGATIVE_INFINITY;
    private @Nullable LossIncident incident;

    /** A unit has reported, with or without a loss. */
    void reported(double reportSeconds) {
        long bin = advanceTo(reportSeconds);
        reports[index(bin)] += bin > newestBin - BINS ? 1 : 0;
    }

    /**
     * That report showed a loss.
     *
     * @param keptShare what the unit still delivers, of its nameplate
     * @param stated whether it was by a lower limit, and not only by the meter
     */
    void lost(double reportSeconds, double watts, double keptShare, boolean stated) {
        long bin = advanceTo(reportSeconds);
        if (bin > newestBin - BINS) {
            losses[index(bin)]++;
            statedLosses[index(bin)] += stated ? 1 : 0;
            keptShares[index(bin)] += keptShare;
            lostWatts[index(bin)] += watts;
            lookForOnset();
        }
    }

    /** Tells the slot of each unit that gets a ceiling by the newest loss. One that reports state needs none. */
    public void judge(List<TrackedUnit> units, int makers, double nowSeconds, IntConsumer capped) {
        judgedSeconds = nowSeconds;
        if (incident != null && !incident.stated() && !incident.isOver(nowSeconds)) {
            incident.judge(units, makers, nowSeconds, capped);
        }
    }

    /** Whether any unit may have stopped following at this time, though its readings have yet to show that. */
    boolean mayHideMore(double atSeconds) {
        return incident != null
                && !incident.stated()
                && incident.onsetSeconds() > UNTAUGHT_SECONDS
                && atSeconds < incident.onsetSeconds() + HIDDEN_SECONDS;
    }

    /**
     * Says whether a report that is heard now is the occasion for a judgement, and then gives no other for a while. A replica
     * that makes no plans must judge by the clock, since ceilings are presumed soon after a loss or never. The time that
     * it judges by may be far behind this one, while its reports wait to be read.
     */
    public boolean takeTurnToJudge(double heardSeconds) {
        boolean due = incident != null
                && incident.isFresh(heardSeconds)
                && heardSeconds > Math.max(judgedSeconds, turnSeconds) + JUDGE_EVERY_SECONDS;
        turnSeconds = due ? heardSeconds : turnSeconds;
        return due;
    }

    /** It is the start of the span in which losses stand out most against the reports. */
    private void lookForOnset() {
        LossIncident likeliest = null;
        double best = 0;
        int lost = 0;
        int stated = 0;
        double reported = 1;
        double kept = 0;
        double watts = 0;
        for (long bin = newestBin; bin > newestBin - ONSET_BINS; bin--) {
            lost += losses[index(bin)];
            stated += statedLosses[index(bin)];
            reported += reports[index(bin)];
            kept += keptShares[index(bin)];
            watts += lostWatts[index(bin)];
            // Reports are dated a little apart, and the first to show a loss must not be left before its onset.
            double standsOut = (double) lost * lost / Math.sqrt(reported);
            if (standsOut > best && lost >= Math.max(FEWEST_UNITS, LEAST_SHARE * reported)) {
                best = standsOut;
                likeliest =
                        new LossIncident(bin * BIN_SECONDS, lost, watts > 0 ? 1 : -1, kept / lost, 2 * stated > lost);
            }
        }
        if (likeliest != null && (incident == null || likeliest.replaces(incident))) {
            incident = likeliest;
        }
    }

    private long advanceTo(double seconds) {
        long bin = (long) Math.floor(seconds * (1 / BIN_SECONDS));
        for (long fresh = Math.max(newestBin, bin - BINS) + 1; fresh <= bin; fresh++) {
            reports[index(fresh)] = losses[index(fresh)] = statedLosses[index(fresh)] = 0;
            keptShares[index(fresh)] = lostWatts[index(fresh)] = 0;
            newestBin = fresh;
        }
        return bin;
    }

    private static int index(long bin) {
        return (int) (bin & (BINS - 1));
    }
}
