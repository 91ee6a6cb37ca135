package tidewell.modbus;

/**
 * Learns whether a site meter shows the battery's steps, and with which sign. One that is elsewhere in the house, or
 * has the wrong scale, does not. Each load from a rest tries it again, and each later step checks the sign.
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

    /** The step under trial began under load, where only a clear sign counts. */
    private boolean checking;

    private boolean questioned;

    private double levelWatts;
    private long levelSinceMillis;

    MeterTrial(long patienceMillis) {
        this.patienceMillis = patienceMillis;
    }

    /** What the meter's value is multiplied by to give the import, or 0 while the meter is not believed. */
    int importSign() {
        return Integer.signum(score);
    }

    boolean isSure() {
        return Math.abs(score) > 1;
    }

    /** The load is about to end. The sign is forgotten unless that step shows it again. */
    void question(double watts, double meterWatts, long nowMillis) {
        if (score == 0) {
            open = false;
        } else if (!questioned) {
            questioned = true;
            begin(watts, meterWatts, true, nowMillis);
        }
    }

    /** @param atRest no setpoint shows in these readings */
    void see(double watts, double meterWatts, double tellingWatts, boolean atRest, long nowMillis) {
        if (Math.abs(watts - levelWatts) > MATCH_SHARE * tellingWatts) {
            levelWatts = watts;
            levelSinceMillis = nowMillis;
        }
        if (questioned && atRest) {
            questioned = false;
            score = isSure() ? score : 0;
        }
        if (atRest || (!open && score == 0)) {
            begin(watts, meterWatts, false, nowMillis);
        } else if (!open && nowMillis - levelSinceMillis > patienceMillis) {
            begin(watts, meterWatts, true, nowMillis);
        }
        double stepWatts = watts - fromWatts;
        if (open && Math.abs(stepWatts) >= tellingWatts) {
            double share = (fromMeterWatts - meterWatts) / stepWatts;
            stepped = true;
            matches += Math.abs(Math.abs(share) - 1) <= MATCH_SHARE ? (int) Math.signum(share) : 0;
        }
        if (open && Math.abs(matches) == MATCHES) {
            score = matches * score < 0
                    ? 0
                    : Math.clamp(score + (long) Integer.signum(matches), -MOST_SCORE, MOST_SCORE);
            // The meter has just caught up, so the next step can be judged from here.
            begin(watts, meterWatts, score != 0, nowMillis);
        } else if (open && nowMillis > endMillis) {
            open = false;
            score -= stepped && !checking ? importSign() : 0;
        }
    }

    private void begin(double watts, double meterWatts, boolean underLoad, long nowMillis) {
        open = true;
        checking = underLoad;
        stepped = false;
        matches = 0;
        fromWatts = watts;
        fromMeterWatts = meterWatts;
        endMillis = nowMillis + patienceMillis;
    }
}
