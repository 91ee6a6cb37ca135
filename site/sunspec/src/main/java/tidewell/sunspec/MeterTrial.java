package tidewell.sunspec;

/**
 * Learns whether a site meter shows the battery's steps, and with which sign. One that is elsewhere in the house, or
 * has the wrong scale, does not. Each load from a rest tries it again.
 */
final class MeterTrial {
    private static final double MATCH_SHARE = 0.15;
    private static final int MATCHES = 5;
    /** A house can hide a step or two. */
    private static final int MOST_SCORE = 3;

    private final long patienceMillis;
    private int score;
    private boolean open;
    private boolean stepped;
    private int matches;
    private double fromWatts;
    private double fromMeterWatts;
    private long endMillis;

    MeterTrial(long patienceMillis) {
        this.patienceMillis = patienceMillis;
    }

    /** What the meter's value is multiplied by to give the import, or 0 while the meter is not believed. */
    int importSign() {
        return Integer.signum(score);
    }

    /** @param atRest no setpoint shows in these readings */
    void see(double watts, double meterWatts, double tellingWatts, boolean atRest, long nowMillis) {
        if (atRest || (!open && score == 0)) {
            open = true;
            stepped = false;
            matches = 0;
            fromWatts = watts;
            fromMeterWatts = meterWatts;
            endMillis = nowMillis + patienceMillis;
        }
        double stepWatts = watts - fromWatts;
        if (open && Math.abs(stepWatts) >= tellingWatts) {
            double share = (fromMeterWatts - meterWatts) / stepWatts;
            stepped = true;
            matches += Math.abs(Math.abs(share) - 1) <= MATCH_SHARE ? (int) Math.signum(share) : 0;
        }
        if (open && (Math.abs(matches) == MATCHES || nowMillis > endMillis)) {
            open = false;
            score += Math.abs(matches) == MATCHES ? Integer.signum(matches) : stepped ? -importSign() : 0;
            score = Math.clamp(score, -MOST_SCORE, MOST_SCORE);
        }
    }
}
