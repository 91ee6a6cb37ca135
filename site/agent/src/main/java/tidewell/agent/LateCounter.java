package tidewell.agent;

/**
 * Finds an energy counter that is late, though its noise keeps it from standing still. After a rest no reading is of an
 * earlier load, so readings that are seconds ahead of the counter's first watt-hour are not merely late themselves.
 */
final class LateCounter {
    /** Longer than any meter is late. */
    private static final int REST_MILLIS = 20_000;

    private static final double LEAST_LATE_SECONDS = 2;

    private long restedFromMillis = Long.MIN_VALUE;

    /** From the first load after a rest, until the counter has shown it. The sums are of that time, and have no sign. */
    private boolean judging;

    private double readJoules;
    private double countedJoules;
    private double mostReadWatts;
    private boolean late;

    void steered(int fromWatts, int toWatts, long nowMillis) {
        if (fromWatts != 0) {
            restedFromMillis = nowMillis + REST_MILLIS;
        } else if (toWatts != 0 && nowMillis >= restedFromMillis) {
            judging = true;
            readJoules = countedJoules = mostReadWatts = 0;
        }
    }

    void read(double joules, double seconds) {
        if (judging && seconds > 0) {
            readJoules += Math.abs(joules);
            mostReadWatts = Math.max(mostReadWatts, Math.abs(joules) / seconds);
        }
    }

    /** Takes a step of the counter, and gives how much energy it may have put at the wrong time. */
    double doubtOf(double movedJoules, double byReadingsJoules) {
        if (judging) {
            countedJoules += Math.abs(movedJoules);
            if (countedJoules >= EnergyTally.STEP_JOULES) {
                judging = false;
                double aheadJoules = readJoules - countedJoules;
                late = aheadJoules > Math.max(EnergyTally.STEP_JOULES, LEAST_LATE_SECONDS * mostReadWatts);
                return late ? aheadJoules : 0;
            }
        }
        return late ? Math.abs(movedJoules - byReadingsJoules) : 0;
    }
}
