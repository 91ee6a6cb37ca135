package tidewell.planner.survey;

import tidewell.planner.estimate.UnaskedPower;

/** What the units that have no load give together, by their meters. The forecast has it, so others make up for it. */
public final class RestPower {
    private static final double NOISE_DEVIATIONS = 4;

    /** Slow meters take this long to show what quick ones have. */
    private static final double SHOWING_SECONDS = 3;

    private double watts;
    private double hiddenWatts;
    private double absentWatts;
    private double formerWatts;
    private double takenSeconds = Double.NEGATIVE_INFINITY;

    /** A sum counts as 0 while noise explains it, and nearly in full from twice that on. */
    void take(Totals totals, double nowSeconds) {
        double sumWatts = totals.watts(Totals.REST);
        formerWatts += Math.clamp((nowSeconds - takenSeconds) / SHOWING_SECONDS, 0, 1) * (watts - formerWatts);
        takenSeconds = nowSeconds;
        double noiseSquare = NOISE_DEVIATIONS * NOISE_DEVIATIONS * totals.watts(Totals.REST_VARIANCE);
        double square = sumWatts * sumWatts;
        watts = square > noiseSquare ? sumWatts * (1 - Math.pow(noiseSquare / square, 2)) : 0;
        absentWatts = Math.max(0, Math.abs(totals.watts(Totals.ABSENT_REST)) - Math.sqrt(noiseSquare));
        hiddenWatts = UnaskedPower.hiddenWatts(watts, totals.watts(Totals.TELLING), totals.watts(Totals.BLANK));
    }

    public double watts() {
        return watts;
    }

    /** While it changes, as much again may be yet to show. Coarse meters may never show their part, and that of silent units may have ended. */
    public long doubtWatts() {
        return Math.round(Math.abs(watts - formerWatts) + Math.abs(hiddenWatts) + absentWatts);
    }
}
