package tidewell.planner.estimate;

import static tidewell.planner.tuning.EstimateTuning.BREAKTHROUGH_SHARE;
import static tidewell.planner.tuning.EstimateTuning.FIRST_RETEST_SECONDS;
import static tidewell.planner.tuning.EstimateTuning.LONGEST_RETEST_SECONDS;
import static tidewell.planner.tuning.EstimateTuning.MOST_BREAKTHROUGH_FACTOR;
import static tidewell.planner.tuning.EstimateTuning.MOST_RETEST_SHARE;
import static tidewell.planner.tuning.EstimateTuning.RETEST_SHARE_PER_SECOND;
import static tidewell.planner.tuning.EstimateTuning.RETEST_SPREAD;
import static tidewell.planner.tuning.EstimateTuning.WILD_SHARE;

/**
 * Judges one unit's meter readings against what its commands should have produced. A plausible reading is believed over
 * any claim, and one that falls short puts a ceiling on the unit. An implausible one is left out.
 */
public final class Meter {
    /** Differences below this share of nameplate are never held against a unit. */
    static final double SLACK = 0.015;

    private static final double DISTRUSTED_SECONDS = 64;

    private static final float NO_CEILING = Float.MAX_VALUE;

    public enum Health {
        SOUND,
        /** It repeats one value. */
        STUCK,
        /** Its readings are missing, or no command explains them. */
        WRONG
    }

    private float nameplateWatts;

    /** Spreads the retests of units that failed together. */
    private final float phase;

    private Kind kind;

    private Health health = Health.SOUND;
    private double plainSinceSeconds = Double.POSITIVE_INFINITY;
    private boolean beyondAnyStall;
    private boolean failedUnderWay;
    private boolean failedAgain;
    private boolean movedSinceFailing;
    private int wildInARow;
    private double wrongUntilSeconds = Double.NEGATIVE_INFINITY;
    private float upCeilingWatts = NO_CEILING;
    private float downCeilingWatts = NO_CEILING;
    private double failedSeconds;
    private float retestWatts;
    private float retestAfterSeconds;
    private double retestSeconds = Double.NEGATIVE_INFINITY;

    Meter(double nameplateWatts, double phase, Kind kind) {
        this.kind = kind;
        this.nameplateWatts = (float) nameplateWatts;
        this.phase = (float) phase;
    }

    void amend(double nameplateWatts, Kind kind) {
        this.kind = kind;
        this.nameplateWatts = (float) nameplateWatts;
    }

    void froze() {
        health = Health.STUCK;
    }

    /**
     * No command explains it. A mirror image of the prediction is suspect sooner: that is a meter wired backwards.
     *
     * @param askedWatts how far the unit has lately been asked to go, or already was, in the reading's direction
     */
    boolean isWild(double watts, double expectedWatts, double askedWatts) {
        boolean mirrored = Math.abs(watts + expectedWatts) < Math.abs(watts - expectedWatts) / 4;
        return Math.abs(watts) - UnitResponse.MOST_GAIN * askedWatts
                > (mirrored ? 2 * SLACK : WILD_SHARE) * nameplateWatts;
    }

    /** One wild or missing reading is a blip. A second in a row is the meter's fault. */
    void readWild(double atSeconds) {
        if (++wildInARow > 1) {
            health = Health.WRONG;
            wrongUntilSeconds = atSeconds + DISTRUSTED_SECONDS * (1 + phase);
        }
    }

    void readPlausible(double atSeconds) {
        wildInARow = 0;
        Health next = atSeconds < wrongUntilSeconds ? Health.WRONG : Health.SOUND;
        // Storing a reference costs the collector a scan, even if it is the same.
        if (next != health) {
            health = next;
        }
    }

    /** Lifts a ceiling that the reading has passed, and says whether there was one. A unit whose failure would show only seconds later is retested more slowly, and must pass by more. */
    boolean breaksThrough(double watts, double noiseWatts, double atSeconds, double staleSeconds) {
        if (!hasCeiling()) {
            return false;
        }
        if (atSeconds < retestSeconds && atSeconds > failedSeconds + FIRST_RETEST_SECONDS && kind.takeSpareRetest()) {
            retestSeconds = atSeconds;
        }
        double retestShare = Math.clamp(
                (atSeconds - retestSeconds) * RETEST_SHARE_PER_SECOND / Math.max(1, staleSeconds),
                0,
                MOST_RETEST_SHARE);
        retestWatts = (float) (retestShare * nameplateWatts);
        int sign = watts > 0 ? 1 : -1;
        double shownWatts = shownWatts(sign);
        double clearWatts = Math.min(
                BREAKTHROUGH_SHARE * Math.clamp(staleSeconds, 1, MOST_BREAKTHROUGH_FACTOR) * nameplateWatts
                        + noiseWatts,
                (nameplateWatts - shownWatts) / 2);
        if (shownWatts == NO_CEILING || sign * watts < shownWatts + clearWatts) {
            return false;
        }
        if (atSeconds > retestSeconds) {
            kind.retestPassed();
        }
        setCeiling(sign, NO_CEILING);
        clear();
        return true;
    }

    /** Whether the reading is further from both its prediction and its goal than is ever held against a unit. */
    boolean looksShort(double watts, double expectedWatts, double goalWatts) {
        int sign = goalWatts > 0 ? 1 : -1;
        return Math.min(sign * goalWatts, sign * expectedWatts) - Math.max(0, sign * watts) > SLACK * nameplateWatts;
    }

    /** A battery that has stopped reads noise around zero, and only by chance a thousandth of what was expected. */
    static boolean mayCountKilowatts(int watts, double expectedWatts) {
        return watts != 0 && Math.abs(watts - expectedWatts / 1e3) < 1;
    }

    /**
     * A ceiling is put on the first sign, which a sound unit can give too. This one is evidence.
     *
     * @param atZero it stood at zero, as in a stall
     */
    void failedPlainly(boolean atZero, double atSeconds) {
        plainSinceSeconds = Math.min(plainSinceSeconds, atSeconds);
        failedAgain |= failedUnderWay && !atZero && atSeconds > plainSinceSeconds + FIRST_RETEST_SECONDS;
        failedUnderWay |= !atZero;
        beyondAnyStall |= !atZero || atSeconds > plainSinceSeconds + Stalls.LONGEST_PAUSE_SECONDS;
    }

    /** It has left zero toward its goal, so its failures there were stalls. */
    void gotGoing() {
        movedSinceFailing = true;
        if (!failedUnderWay) {
            clear();
        }
    }

    private void clear() {
        plainSinceSeconds = Double.POSITIVE_INFINITY;
        beyondAnyStall = failedUnderWay = failedAgain = false;
    }

    void fellShort(int sign, int watts, double atSeconds) {
        if (atSeconds > retestSeconds) {
            boolean again = atSeconds < retestSeconds + DISTRUSTED_SECONDS;
            retestAfterSeconds =
                    (float) (again ? Math.min(2 * retestAfterSeconds, LONGEST_RETEST_SECONDS) : FIRST_RETEST_SECONDS);
        }
        retestSeconds = atSeconds + retestAfterSeconds * (1 + RETEST_SPREAD * phase);
        retestWatts = 0;
        failedSeconds = atSeconds;
        movedSinceFailing = false;
        setCeiling(sign, sign * watts > SLACK * nameplateWatts ? sign * watts : 0);
    }

    /** Something else explains why it fell short, so it need not prove itself again. */
    void excuse() {
        if (hasCeiling()) {
            upCeilingWatts = downCeilingWatts = NO_CEILING;
            clear();
        }
    }

    private void setCeiling(int sign, float watts) {
        if (sign > 0) {
            upCeilingWatts = watts;
        } else {
            downCeilingWatts = watts;
        }
    }

    /** The most that the unit has shown it will deliver in the direction of the sign. Only a load raises it. */
    double shownWatts(int sign) {
        return sign > 0 ? upCeilingWatts : downCeilingWatts;
    }

    /** The same, and what a retest may ask beyond it. */
    double ceilingWatts(int sign) {
        return shownWatts(sign) + retestWatts;
    }

    /** It has shown nothing in the direction of the sign, and has followed no load of either sign since. */
    boolean hasStoodSinceFailing(int sign) {
        return shownWatts(sign) == 0 && !movedSinceFailing;
    }

    boolean hasCeiling(int sign) {
        return shownWatts(sign) < NO_CEILING;
    }

    public boolean hasCeiling() {
        return upCeilingWatts < NO_CEILING || downCeilingWatts < NO_CEILING;
    }

    /** It has fallen short of a retest too, so the first time was no slow start. */
    boolean hasFailedAgainUnderWay() {
        return failedAgain;
    }

    boolean isFailing(boolean mayStall) {
        return mayStall ? beyondAnyStall : plainSinceSeconds < Double.POSITIVE_INFINITY;
    }

    /** Unless it is sound the meter says nothing true, so the unit cannot be given load. */
    public Health health() {
        return health;
    }

    double touch() {
        return wrongUntilSeconds + (health == Health.SOUND ? 0 : 1);
    }

    void recall(Lesson lesson) {
        if (lesson.flag(health != Health.SOUND)) {
            health = lesson.flag(health == Health.STUCK) ? Health.STUCK : Health.WRONG;
            wrongUntilSeconds = lesson.time(wrongUntilSeconds);
        }
        if (lesson.flag(retestSeconds > Double.NEGATIVE_INFINITY)) {
            upCeilingWatts = lesson.real(upCeilingWatts);
            downCeilingWatts = lesson.real(downCeilingWatts);
            retestAfterSeconds = lesson.real(retestAfterSeconds);
            failedSeconds = lesson.time(failedSeconds);
            retestSeconds = lesson.time(retestSeconds);
            plainSinceSeconds = lesson.time(plainSinceSeconds);
            beyondAnyStall = lesson.flag(beyondAnyStall);
            failedUnderWay = lesson.flag(failedUnderWay);
            failedAgain = lesson.flag(failedAgain);
            movedSinceFailing = lesson.flag(movedSinceFailing);
        }
    }
}
