package tidewell.planner.estimate;

/**
 * The share of a unit's metered power that its energy counter shows: 1 if they agree, and 0 if the counter is stuck. It is
 * learned over spans that each last until the meter has caught up with their start. A fault that the meter is yet to show
 * can touch two of them, so only what three in a row have shown is the counter's own error.
 */
final class CounterGain {
    /** A span lasts until the meter has shown this much of it. */
    private static final double SHOWN_SECONDS = 1.5;

    private float gain = 1;

    // What the last two spans showed.
    private float older = 1;
    private float newer = 1;

    // The open span, with the sums of a least-squares fit.
    private double startSeconds = Double.NEGATIVE_INFINITY;
    private float products;
    private float squares;

    void add(double countedWatts, double believedWatts, double seconds) {
        products += (float) (countedWatts * believedWatts * seconds);
        squares += (float) (believedWatts * believedWatts * seconds);
    }

    /**
     * The meter has shown the unit's power up to a time.
     *
     * @param leastWatts a span with less power than this tells nothing
     */
    void metered(double untilSeconds, double nowSeconds, double leastWatts) {
        if (untilSeconds < startSeconds + SHOWN_SECONDS) {
            return;
        }
        float shown = squares > leastWatts * leastWatts * (nowSeconds - startSeconds) ? products / squares : gain;
        gain = Math.clamp(gain, Math.min(shown, Math.min(older, newer)), Math.max(shown, Math.max(older, newer)));
        older = newer;
        newer = shown;
        startSeconds = nowSeconds;
        products = squares = 0;
    }

    double touch() {
        return startSeconds + squares;
    }

    /** How much more was counted than believed, beyond what the gain explains. The counter may be sound again by now. */
    double unexplainedWatts(double countedWatts, double believedWatts) {
        double usualWatts = gain * believedWatts;
        return countedWatts
                - Math.max(
                        Math.min(usualWatts, believedWatts),
                        Math.min(countedWatts, Math.max(usualWatts, believedWatts)));
    }

    void recall(Lesson lesson) {
        gain = lesson.real(gain);
        older = lesson.real(older);
        newer = lesson.real(newer);
    }
}
