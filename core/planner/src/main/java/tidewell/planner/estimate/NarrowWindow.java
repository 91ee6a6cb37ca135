package tidewell.planner.estimate;

/**
 * The shortest fence window that a pool's links allow, by how long its commands have lately taken. It is the whole
 * window until they are known, and for a while after any trouble. See journal/decisions/fence-window.md.
 */
final class NarrowWindow {
    static final int WHOLE_MILLIS = 1_500;

    private static final int STEP_MILLIS = 50;
    /** A command is timed by a report, which is dated late by its own way up. */
    private static final double WAY_DOWN_SHARE = 0.6;
    /** The window opens at its holder's echo, before the plan and its commit. */
    private static final int BEFORE_SENDING_MILLIS = 150;

    private static final double SLOWEST_SHARE = 0.001;
    private static final int FEWEST_TIMED = 200;
    private static final int MOST_TIMED = 8_000;
    private static final double SMOOTHING = 0.005;
    private static final double TROUBLED_SHARE = 0.02;
    private static final double STAYS_WHOLE_SECONDS = 10;

    // More units than these have fallen silent together, beyond those that have been for about this long.
    private static final double SILENT_SHARE = 0.01;
    private static final int FEW_SILENT = 2;
    private static final double SILENCE_USUAL_SECONDS = 5;

    /** By the window that each needed. */
    private final int[] commands = new int[WHOLE_MILLIS / STEP_MILLIS + 1];

    private int timed;
    private double missedShare;
    private boolean troubled = true;
    private double wholeUntilSeconds;
    private int millis = WHOLE_MILLIS;
    private double usualSilent;
    private double surveyedSeconds = Double.NEGATIVE_INFINITY;

    int millis() {
        return millis;
    }

    /** For ever, if it was lost. */
    void took(double seconds) {
        double neededMillis = BEFORE_SENDING_MILLIS + WAY_DOWN_SHARE * seconds * 1e3;
        missedShare += SMOOTHING * ((neededMillis > millis ? 1 : 0) - missedShare);
        if (missedShare > TROUBLED_SHARE) {
            widen();
        }
        if (Double.isFinite(seconds)) {
            commands[(int) Math.ceil(Math.min(neededMillis, WHOLE_MILLIS) / STEP_MILLIS)]++;
            timed++;
        }
    }

    /** Links that turn slow first seem silent. Their commands would be found lost only seconds later. */
    void outOfReach(int units, int ofUnits, double nowSeconds) {
        double learned = Math.min(1, (nowSeconds - surveyedSeconds) / SILENCE_USUAL_SECONDS);
        surveyedSeconds = nowSeconds;
        usualSilent = Math.min(units, usualSilent + learned * (units - usualSilent));
        if (units > usualSilent + Math.max(FEW_SILENT, SILENT_SHARE * ofUnits)) {
            widen();
        }
    }

    private void widen() {
        troubled = true;
        millis = WHOLE_MILLIS;
    }

    /** At each revision. */
    void review(double nowSeconds) {
        wholeUntilSeconds = troubled ? nowSeconds + STAYS_WHOLE_SECONDS : wholeUntilSeconds;
        troubled = false;
        millis = timed < FEWEST_TIMED || nowSeconds < wholeUntilSeconds ? WHOLE_MILLIS : neededMillis();
        if (timed > MOST_TIMED) {
            timed = 0;
            for (int step = 0; step < commands.length; step++) {
                commands[step] /= 2;
                timed += commands[step];
            }
        }
    }

    private int neededMillis() {
        int step = commands.length - 1;
        for (int slower = commands[step]; slower <= SLOWEST_SHARE * timed; slower += commands[step]) {
            step--;
        }
        return step * STEP_MILLIS;
    }
}
