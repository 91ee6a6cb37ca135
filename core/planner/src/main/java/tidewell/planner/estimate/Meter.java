package tidewell.planner.estimate;

import tidewell.protocol.unit.Report;

/**
 * Judges one unit's meter readings against what its commands should have produced. A plausible reading is believed over
 * any claim, and one that falls short puts a ceiling on the unit. An implausible one is left out.
 */
public final class Meter {
    /** Differences below this share of nameplate are never held against a unit. */
    private static final double SLACK = 0.015;

    private static final double SHORT_DEVIATIONS = 4.5;
    private static final double WILD_SHARE = 0.1;
    private static final double FIRST_RETEST_SECONDS = 8;
    private static final double LONGEST_RETEST_SECONDS = 64;
    private static final float RETEST_STEP = 0.03f;
    private static final float NO_CEILING = Float.MAX_VALUE;

    public enum Verdict {
        /** Believed, and fit to learn from. */
        SOUND,
        /** Believed, but the unit is not doing what it was asked. */
        SHORT,
        /** Not believed: the prediction stands in for it. */
        REJECTED
    }

    private final float nameplateWatts;

    /** Spreads the retests of units that failed together. */
    private final float retestStagger;

    private int lastReadingWatts;
    private int repeats;
    private int rejectedInARow;
    private boolean stuck;
    private double distrustedUntilSeconds = Double.NEGATIVE_INFINITY;
    private float upCeilingWatts = NO_CEILING;
    private float downCeilingWatts = NO_CEILING;
    private float retestAfterSeconds;
    private double retestSeconds = Double.NEGATIVE_INFINITY;

    Meter(double nameplateWatts, double phase) {
        this.nameplateWatts = (float) nameplateWatts;
        retestStagger = (float) (1 + phase);
    }

    /**
     * @param askedWatts how far the unit has lately been asked to go, or already was, in the reading's direction
     * @param goalWatts where its power should be heading
     */
    public Verdict judge(
            Report report, Response.Prediction expected, double askedWatts, double goalWatts, double atSeconds) {
        int watts = report.getDeliveredW();
        countRepeats(watts);
        double errorWatts = watts - expected.watts();
        double slackWatts = SLACK * nameplateWatts;
        stuck = repeats > 0 && (stuck || (repeats > 1 && Math.abs(errorWatts) > slackWatts));
        if (atSeconds > retestSeconds && hasCeiling()) {
            upCeilingWatts = raised(upCeilingWatts);
            downCeilingWatts = raised(downCeilingWatts);
        }
        if (!report.hasDeliveredW() || isWild(watts, expected.watts(), askedWatts)) {
            if (++rejectedInARow > 1) {
                distrustedUntilSeconds = atSeconds + LONGEST_RETEST_SECONDS * retestStagger;
            }
            return Verdict.REJECTED;
        }
        rejectedInARow = 0;
        if (isFaulty(atSeconds) || (repeats > 0 && Math.abs(errorWatts) > slackWatts)) {
            return Verdict.REJECTED;
        }
        int sign = goalWatts > 0 ? 1 : -1;
        if (Math.abs(watts) > ceilingWatts(watts > 0 ? 1 : -1) + slackWatts) {
            setCeiling(watts > 0 ? 1 : -1, NO_CEILING);
        } else if (sign * (goalWatts - watts) > slackWatts
                && sign * expected.watts() > slackWatts
                && -sign * errorWatts > Math.max(slackWatts, SHORT_DEVIATIONS * expected.deviationWatts())) {
            fellShort(sign, watts, atSeconds);
            return Verdict.SHORT;
        }
        return Verdict.SOUND;
    }

    /** Takes a reading that is so near its prediction that a healthy meter's verdict can only be sound. */
    void agreed(int watts) {
        countRepeats(watts);
        rejectedInARow = 0;
    }

    private void countRepeats(int watts) {
        repeats = watts == lastReadingWatts ? repeats + 1 : 0;
        lastReadingWatts = watts;
    }

    /** No command explains it. A mirror image of the prediction is suspect sooner: that is a meter wired backwards. */
    private boolean isWild(double watts, double expectedWatts, double askedWatts) {
        boolean mirrored = Math.abs(watts + expectedWatts) < Math.abs(watts - expectedWatts) / 4;
        return Math.abs(watts) - Response.MOST_GAIN * askedWatts > (mirrored ? 2 * SLACK : WILD_SHARE) * nameplateWatts;
    }

    /** A battery that has stopped reads noise around zero, and only by chance a thousandth of what was expected. */
    static boolean mayCountKilowatts(int watts, double expectedWatts) {
        return watts != 0 && Math.abs(watts - expectedWatts / 1e3) < 1;
    }

    /** A retest lifts a ceiling little by little, so that a unit which still fails does so under a light load. */
    private float raised(float ceilingWatts) {
        return ceilingWatts > nameplateWatts ? NO_CEILING : ceilingWatts + RETEST_STEP * nameplateWatts;
    }

    private void fellShort(int sign, int watts, double atSeconds) {
        if (atSeconds > retestSeconds) {
            boolean again = atSeconds < retestSeconds + LONGEST_RETEST_SECONDS;
            retestAfterSeconds =
                    (float) (again ? Math.min(2 * retestAfterSeconds, LONGEST_RETEST_SECONDS) : FIRST_RETEST_SECONDS);
        }
        retestSeconds = atSeconds + retestAfterSeconds * retestStagger;
        setCeiling(sign, sign * watts > SLACK * nameplateWatts ? sign * watts : 0);
    }

    private void setCeiling(int sign, float watts) {
        if (sign > 0) {
            upCeilingWatts = watts;
        } else {
            downCeilingWatts = watts;
        }
    }

    /** The most that the unit has shown it will deliver in the direction of the sign. */
    double ceilingWatts(int sign) {
        return sign > 0 ? upCeilingWatts : downCeilingWatts;
    }

    public boolean hasCeiling() {
        return upCeilingWatts < NO_CEILING || downCeilingWatts < NO_CEILING;
    }

    boolean isHealthy(double nowSeconds) {
        return !hasCeiling() && !isFaulty(nowSeconds);
    }

    public double touch() {
        return distrustedUntilSeconds + (stuck ? 1 : 0);
    }

    public boolean isStuck() {
        return stuck;
    }

    /** The meter says nothing true, so the unit cannot be given load. */
    public boolean isFaulty(double nowSeconds) {
        return stuck || nowSeconds < distrustedUntilSeconds;
    }
}
