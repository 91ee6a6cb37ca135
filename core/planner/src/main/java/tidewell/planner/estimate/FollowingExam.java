package tidewell.planner.estimate;

import static tidewell.planner.tuning.EstimateTuning.NOISE_DEVIATIONS;

import tidewell.protocol.ReportRow;

/**
 * Settles whether one unit follows at all. It fails only by standing still under a load that no minimum, sleep, rest or
 * late meter explains. The pool's work brings most units such a load, and the others are given one for the purpose.
 */
final class FollowingExam {
    /** The slowest home system has long got going by then. */
    private static final double START_SECONDS = 6;

    /** The pool's work has this long to settle the question, before a load is given for it. */
    private static final double PATIENCE_SECONDS = 60;

    /** At first it has longer, since the trials of idle units may need the band until then. */
    private static final double FIRST_PATIENCE_SECONDS = 120;

    /** A unit that has failed is asked again after this long. */
    private static final double AGAIN_SECONDS = 300;

    /** One that has followed, and has had no load since, after this long. */
    private static final double TRUSTED_SECONDS = 3_600;

    /** A load shows in readings if it is this many times their doubt. */
    private static final double TELLING_DOUBTS = 3;

    /** A meter that has only shown zero may count in steps of 200 W, so no smaller load than this can be failed. */
    private static final double LEAST_FAILED_WATTS = TELLING_DOUBTS * 200;

    /** A load that is given for the purpose is this much above the least that tells, since baselines wander. */
    private static final double MARGIN = 1.1;

    /** A sound unit gives at least this share of its setpoint. */
    private static final double WEAKEST_GAIN = 0.8;

    private final TrackedUnit unit;

    /** From when a load is wanted. It is not a number until the unit is first heard. */
    private double dueSeconds = Double.NaN;

    private boolean failed;

    /** It has stood still under a small load, so only one that is above any minimum tells. */
    private boolean strict;

    // The side of zero that total power is asked to be on, and since when no pause can have kept it from there.
    private int side;
    private double freeSeconds;

    // The newest stretch of reports with a telling load: whether it goes on, whether it was above any minimum, its
    // sign, when the unit must have got
    // going, and its end so far.
    private boolean lasts;
    private boolean large;
    private int sign;
    private double goingSeconds = Double.POSITIVE_INFINITY;
    private double untilSeconds = Double.NEGATIVE_INFINITY;

    FollowingExam(TrackedUnit unit) {
        this.unit = unit;
    }

    /** Takes each setpoint that is sent or reported, since a rare report may miss one. Says whether it is telling. */
    boolean asked(int setpointWatts, double atSeconds) {
        int newSide = side(setpointWatts);
        if (newSide != side) {
            side = newSide;
            freeSeconds = atSeconds + Stalls.LONGEST_PAUSE_SECONDS;
            lasts = false;
        }
        boolean telling = newSide != 0 && wouldShow(setpointWatts);
        lasts &= sign * setpointWatts > 0 && telling;
        return telling;
    }

    /** @param fromSeconds when the report before was made */
    void reported(int setpointWatts, double fromSeconds) {
        double atSeconds = unit.link.reportSeconds();
        if (Double.isNaN(dueSeconds)) {
            dueSeconds = atSeconds + FIRST_PATIENCE_SECONDS;
        }
        // In a silence its setpoint may have run out.
        side = atSeconds < fromSeconds + 2 * unit.link.periodSeconds() ? side : 0;
        if (asked(setpointWatts, atSeconds)) {
            goingSeconds = lasts ? goingSeconds : Math.max(atSeconds, freeSeconds) + START_SECONDS;
            large = (large || !lasts)
                    && totalWatts(setpointWatts) >= Stalls.MOST_MIN_WATTS
                    && Math.abs(setpointWatts) >= LEAST_FAILED_WATTS;
            lasts = true;
            sign = setpointWatts > 0 ? 1 : -1;
            untilSeconds = atSeconds;
        }
    }

    /** Takes a sound reading for the time between these two. */
    void read(ReportRow report, double fromSeconds, double toSeconds) {
        int watts = report.getDeliveredW();
        boolean loaded = toSeconds <= untilSeconds;
        // A unit that stalls gives up its baseline, which is no answer.
        boolean moved = Math.min(Math.abs(watts), Math.abs(watts + unit.charge.baselineWatts())) > 2 * doubtWatts();
        if (moved && (double) watts * (loaded ? sign : report.getSetpointW()) > 0) {
            failed = strict = false;
            dueSeconds = toSeconds + TRUSTED_SECONDS;
        } else if (loaded && fromSeconds > goingSeconds && sign * (double) watts < doubtWatts()) {
            failed |= large;
            dueSeconds = large ? toSeconds + AGAIN_SECONDS : Math.min(dueSeconds, toSeconds);
            lasts &= large;
            strict = true;
        }
    }

    /** A reading has fallen short, which may have an innocent cause. */
    void doubt(double atSeconds) {
        dueSeconds = Math.min(dueSeconds, failed ? dueSeconds : atSeconds + PATIENCE_SECONDS);
    }

    double touch() {
        return dueSeconds + sign;
    }

    double dueSeconds() {
        return dueSeconds;
    }

    boolean hasFailed() {
        return failed;
    }

    /** The load that would settle the question, or 0 if none is wanted or possible. On the baseline's side no rest is due. */
    double wantedWatts() {
        if (!(unit.link.reportSeconds() > dueSeconds) || unit.isSetAside()) {
            return 0;
        }
        int first = unit.charge.baselineWatts() < 0 ? -1 : 1;
        double watts = loadWatts(first);
        return watts != 0 ? watts : loadWatts(-first);
    }

    private double loadWatts(int way) {
        double watts =
                MARGIN * Math.max(tellingWatts(), (leastWatts() - way * unit.charge.baselineWatts()) / WEAKEST_GAIN);
        return watts < Math.min(unit.charge.usableWatts(way), unit.quotaWatts(way)) ? way * watts : 0;
    }

    boolean isTelling(double setpointWatts) {
        return side(setpointWatts) != 0 && wouldShow(setpointWatts);
    }

    private boolean wouldShow(double setpointWatts) {
        return Math.abs(setpointWatts) >= tellingWatts() && unit.charge.allows(setpointWatts) && !unit.isSetAside();
    }

    /** The side of zero that a setpoint puts total power on, or 0 if the inverter may stay off. */
    private int side(double setpointWatts) {
        boolean off = totalWatts(setpointWatts) < (setpointWatts == 0 ? Stalls.IDLE_WATTS : leastWatts());
        return off ? 0 : way(setpointWatts);
    }

    private int way(double setpointWatts) {
        return unit.charge.baselineWatts() + setpointWatts > 0 ? 1 : -1;
    }

    /** The least total power that a setpoint brings. */
    private double totalWatts(double setpointWatts) {
        int way = way(setpointWatts);
        return way * unit.charge.baselineWatts() + Math.min(way * setpointWatts, way * WEAKEST_GAIN * setpointWatts);
    }

    private double tellingWatts() {
        return Math.max(TELLING_DOUBTS * doubtWatts(), strict ? LEAST_FAILED_WATTS : 0);
    }

    private double leastWatts() {
        return strict ? Stalls.MOST_MIN_WATTS : unit.stalls.likelyMostMinWatts();
    }

    private double doubtWatts() {
        return NOISE_DEVIATIONS * unit.response.noiseWatts() + unit.register.stepWatts();
    }

    void recall(Lesson lesson) {
        dueSeconds = lesson.time(dueSeconds);
        failed = lesson.flag(failed);
        strict = lesson.flag(strict);
    }
}
