package tidewell.agent;

/**
 * Finds an energy counter that is late, though its noise keeps it from standing still. After a rest no reading is of an
 * earlier load, so readings that show the next one before the counter does are not merely late themselves.
 */
final class LateCounter {
    /** Longer than any meter is late. */
    private static final int REST_MILLIS = 20_000;

    private static final double LEAST_LATE_SECONDS = 0.3;

    /** Of the rated span. So much of a reading may be noise or rounding. */
    static final double BLUR_SHARE = 0.005;

    /** A counter is prompt once it has kept up with so long of that blur. */
    private static final int TELLING_SECONDS = 60;

    private long restedFromMillis = Long.MIN_VALUE;

    /** From the first load after a rest, until the counter is known. The sums are of that time. */
    private boolean judging;

    // These have no sign.
    private double restWatts;
    private double readJoules;
    private double countedJoules;
    private double mostReadWatts;
    /** For how long the readings have shown the load. */
    private double readSeconds;
    /** What noise and the power at rest explain of the counter's steps. */
    private double restJoules;
    /** Its step as the load is applied is of the time before. */
    private double beforeJoules;
    /** What the counter had shown well beyond that, by about when the readings first showed the load. */
    private double promptJoules;

    private double aheadJoules;
    private double mostApartJoules;
    private boolean late;

    /** @param readingWatts as the setpoint changes. A frozen reading shows no new load */
    void steered(int fromWatts, int toWatts, int readingWatts, long nowMillis) {
        if (fromWatts != 0) {
            restedFromMillis = nowMillis + REST_MILLIS;
        } else if (toWatts != 0 && nowMillis >= restedFromMillis) {
            judging = true;
            restWatts = Math.abs((double) readingWatts);
            readJoules = countedJoules =
                    mostReadWatts = readSeconds = beforeJoules = promptJoules = restJoules = aheadJoules = 0;
        }
    }

    void read(double joules, double seconds, double spanWatts) {
        if (judging && seconds > 0) {
            double sureWatts = Math.max(0, Math.abs(joules) / seconds - restWatts - BLUR_SHARE * spanWatts);
            readJoules += sureWatts * seconds;
            readSeconds += readJoules > 0 ? seconds : 0;
            restJoules += (restWatts + BLUR_SHARE * spanWatts) * seconds;
            mostReadWatts = Math.max(mostReadWatts, Math.abs(joules) / seconds);
        }
    }

    /** Takes a step of the counter. If that first shows it late, it gives what the readings had shown before and the counter not. */
    double judge(double movedJoules, double byReadingsJoules, double digitJoules, double spanWatts) {
        if (!judging) {
            return 0;
        }
        countedJoules += Math.abs(movedJoules);
        if (restJoules == 0) {
            beforeJoules = countedJoules;
        } else if (readSeconds <= LEAST_LATE_SECONDS) {
            promptJoules = Math.max(promptJoules, countedJoules - beforeJoules - 2 * restJoules);
        }
        // A reading that is held for a second can show far more of a short load than there was, so their sums then tell
        // nothing.
        if (promptJoules > digitJoules) {
            judging = late = false;
            return 0;
        }
        if (readJoules - EnergyTally.MARGIN * countedJoules > LEAST_LATE_SECONDS * mostReadWatts) {
            double missedJoules = late ? 0 : aheadJoules;
            judging = false;
            late = true;
            return missedJoules;
        }
        if (countedJoules > Math.max(EnergyTally.STEP_JOULES, TELLING_SECONDS * BLUR_SHARE * spanWatts)) {
            judging = late = false;
        }
        aheadJoules += byReadingsJoules - movedJoules;
        return 0;
    }

    /**
     * What the counter and the readings differ by, beyond the fitted delay, may never be made good. If that is a second
     * of the largest load, the delay is wrong, and so may the correction be.
     */
    double doubtOf(double apartJoules, double correctionJoules, double largestWatts) {
        if (!late) {
            return 0;
        }
        double furtherJoules = Math.max(0, Math.abs(apartJoules) - mostApartJoules);
        mostApartJoules += furtherJoules;
        return furtherJoules + (Math.abs(apartJoules) > largestWatts ? 2 * Math.abs(correctionJoules) : 0);
    }

    boolean isLate() {
        return late;
    }
}
