package tidewell.planner.survey;

/** How much later than usual the next round of renewals may come. A crowded node asks for a revision only every 400 ms. */
final class RenewalRhythm {
    /** Usual ticks are never this far apart three times running. */
    private static final double LONG_SECONDS = 0.25;

    private static final double LONG_TICK_SECONDS = 0.4;
    private static final double LATER_SECONDS = 0.3;
    private static final int GAPS_TO_BELIEVE = 3;

    private double askedSeconds = Double.NEGATIVE_INFINITY;
    private int longGaps;

    /** @param commitSeconds none is asked for while the last is being committed */
    void asked(double nowSeconds, double commitSeconds) {
        boolean isLong = nowSeconds - askedSeconds - commitSeconds > LONG_SECONDS;
        longGaps = isLong ? Math.min(longGaps + 1, GAPS_TO_BELIEVE) : 0;
        askedSeconds = nowSeconds;
    }

    double longTickSeconds() {
        return longGaps == GAPS_TO_BELIEVE ? LONG_TICK_SECONDS : 0;
    }

    double laterSeconds() {
        return longGaps == GAPS_TO_BELIEVE ? LATER_SECONDS : 0;
    }
}
