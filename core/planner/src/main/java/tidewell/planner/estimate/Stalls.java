package tidewell.planner.estimate;

import static tidewell.planner.tuning.EstimateTuning.LATEST_START_SECONDS;
import static tidewell.planner.tuning.EstimateTuning.LIKELY_MIN_WATTS;
import static tidewell.planner.tuning.EstimateTuning.SHORTEST_REST_SECONDS;
import static tidewell.planner.tuning.EstimateTuning.UNANSWERED_SECONDS;
import static tidewell.planner.tuning.EstimateTuning.UNSEEN_REST_SECONDS;

/**
 * When one inverter's total power stays at zero although more is asked: while it wakes, while it rests before a change
 * of sign, and under its minimum power. Nobody states these, so they are learned from the readings that show a stall.
 */
final class Stalls {
    /** A unit that stays at zero beyond these is not following, and shows nothing of its hardware. */
    static final double MOST_MIN_WATTS = 1_200;

    static final double LONGEST_PAUSE_SECONDS = 40;

    /** An inverter may fall asleep after so long under so little power. */
    private static final double SLEEP_SECONDS = 60;

    /** The news of a pause may be 8 s old, and a plan looks 4 s ahead. */
    private static final double PAUSE_LEAD_SECONDS = 12;

    /** Another idle unit is tried this long before what the last has shown runs out. */
    private static final double RETRY_AHEAD_SECONDS = 8;

    static final double IDLE_WATTS = 20;

    /** The slowest meters have shown a reversal by then, if there was no rest in it. */
    private static final double QUICK_REVERSAL_SECONDS = 6;
    /** A meter shows a start about this much after it. */
    private static final double SHOWS_SECONDS = 0.3;

    /** The newest occasion for a pause. A unit that does not pause has them too, with a length of zero. */
    private enum Pause {
        NONE,
        WAKING,
        REVERSING
    }

    private Kind kind;
    private Threshold.Bounds minimum;
    private Threshold.Bounds rest;
    private Threshold.Bounds wake;

    // Their values, which every report needs, and the version of the kind's that they rest on.
    private float minWatts;
    private float restSeconds;
    private float wakeSeconds;
    private int version;

    private Pause pause = Pause.NONE;

    // On the schedule: when the pause's time began to count, when it first held power back, and when it surely ended.
    private double originSeconds;
    private double fromSeconds;
    private double overSeconds;

    /** The sign of the total power that is asked, and the last such sign that was not zero. */
    private int heading;

    private int side;
    private boolean hasMoved;
    private boolean neverSteered;

    /** The same by the meter, and when it last showed that. */
    private int readSide;

    private double readSideSeconds;

    private double zeroSeconds;
    private double busySeconds = Double.NEGATIVE_INFINITY;

    Stalls(Kind kind) {
        learnWith(kind);
    }

    /** The thresholds are learned anew with another kind. A pause that has begun goes on. */
    void join(Kind other) {
        learnWith(other);
        version = other.version();
        takeValues();
    }

    private void learnWith(Kind kind) {
        this.kind = kind;
        minimum = kind.minWatts.new Bounds();
        rest = kind.restSeconds.new Bounds();
        wake = kind.wakeSeconds.new Bounds();
    }

    /** A guess at a minimum that is known only to be above this. */
    static double likelyMinWatts(double leastWatts) {
        return 1.4 * leastWatts + 2 * IDLE_WATTS;
    }

    /** The same for a pause. */
    static double likelyPauseSeconds(double leastSeconds) {
        return leastSeconds + Math.min(PAUSE_LEAD_SECONDS, 1 + 4 * leastSeconds);
    }

    /** Says whether anything that the kind has learned was new to it. */
    boolean followKind() {
        if (version == kind.version()) {
            return false;
        }
        version = kind.version();
        takeValues();
        return true;
    }

    private void takeValues() {
        minWatts = (float) Math.min(minimum.value(), MOST_MIN_WATTS);
        // The fit times a short rest far better than votes can, and knows nothing of a long one.
        double fittedSeconds = kind.response.mean().restSeconds();
        boolean isShort = fittedSeconds > SHORTEST_REST_SECONDS && rest.value() < 2 * KindShape.LONGEST_DEAD_SECONDS;
        restSeconds = (float) (isShort ? fittedSeconds : rest.value());
        wakeSeconds = (float) wake.value();
    }

    /** From a time on the unit is asked for this total power, and it will then have about that. */
    void asked(double toWatts, boolean steered, double fromWatts, double atSeconds, UnitResponse response) {
        int sign = sign(toWatts, steered);
        if (sign == heading) {
            return;
        }
        boolean paused = atSeconds < untilSeconds();
        if (sign == 0) {
            zeroSeconds = paused ? originSeconds : atSeconds + 3 * response.tauSeconds();
        } else if (paused) {
            // Only a change of sign needs a rest, so a unit that is sent back sets out at once.
            overSeconds = pause == Pause.REVERSING && sign != side ? atSeconds : overSeconds;
        } else if (steered && isAsleep(atSeconds)) {
            begin(Pause.WAKING, atSeconds, atSeconds);
        } else if (sign == -side) {
            double reachedSeconds = heading == 0 ? zeroSeconds : atSeconds + response.secondsToZero(fromWatts, toWatts);
            begin(Pause.REVERSING, reachedSeconds, heading == 0 ? atSeconds : reachedSeconds);
        }
        heading = sign;
        side = sign == 0 ? side : sign;
    }

    private int sign(double totalWatts, boolean steered) {
        return Math.abs(totalWatts) < offWatts(steered) ? 0 : totalWatts > 0 ? 1 : -1;
    }

    private double offWatts(boolean steered) {
        return Math.max(IDLE_WATTS, steered ? minWatts() : 0);
    }

    /** How far the total power that is asked may go in the direction of the sign, with no change of heading. */
    double headingBoundWatts(int sign, boolean steered) {
        return heading == sign ? Double.POSITIVE_INFINITY : heading == 0 ? IDLE_WATTS : -offWatts(steered);
    }

    /** It is asked for no power, and its like have not shown that they stay awake. */
    boolean mayFallAsleep() {
        return heading == 0 && (wakeSeconds > 0 || !kind.startsFromIdle());
    }

    /** The kind's, as it was last followed. */
    int version() {
        return version;
    }

    /** Whether being {@linkplain #asked asked} for this would change nothing. */
    boolean isHeadingFor(double toWatts, boolean steered) {
        return sign(toWatts, steered) == heading;
    }

    private void begin(Pause cause, double originSeconds, double fromSeconds) {
        pause = cause;
        this.originSeconds = originSeconds;
        this.fromSeconds = fromSeconds;
        overSeconds = Double.POSITIVE_INFINITY;
    }

    /** It had applied no command when it was first heard, so no work of the pool's can have kept it awake. */
    void neverSteered() {
        neverSteered = true;
    }

    /** The unit is believed to have had this total power. */
    void had(double totalWatts, double atSeconds) {
        if (Math.abs(totalWatts) >= IDLE_WATTS) {
            busySeconds = atSeconds;
        }
    }

    private boolean isAsleep(double atSeconds) {
        return atSeconds > busySeconds + SLEEP_SECONDS;
    }

    private Threshold.Bounds length() {
        return pause == Pause.WAKING ? wake : rest;
    }

    /** When the newest pause ends, on the schedule. */
    double untilSeconds() {
        return untilSeconds(pause == Pause.WAKING ? expectedWakeSeconds() : 0);
    }

    private double expectedWakeSeconds() {
        return kind.presumesSleep() && wake.isOpenEnded() ? Math.max(wakeSeconds, PAUSE_LEAD_SECONDS) : wakeSeconds;
    }

    private double untilSeconds(double wakingSeconds) {
        if (pause == Pause.NONE) {
            return Double.NEGATIVE_INFINITY;
        }
        double untilSeconds =
                Math.min(overSeconds, originSeconds + (pause == Pause.WAKING ? wakingSeconds : restSeconds));
        return untilSeconds > fromSeconds ? untilSeconds : Double.NEGATIVE_INFINITY;
    }

    /** Whether the unit is free to stand at this goal from a time of the schedule on. */
    boolean allows(double goalWatts, double baselineWatts, double fromSeconds) {
        return (pause == Pause.NONE || fromSeconds > untilSeconds())
                && (goalWatts == 0 || Math.abs(goalWatts + baselineWatts) >= minWatts());
    }

    /** Writes what holds the unit at zero into a trajectory. */
    void shape(Trajectory trajectory, double baselineWatts) {
        trajectory.minimum(baselineWatts, minWatts());
        if (pause != Pause.NONE) {
            trajectory.pause(fromSeconds, untilSeconds());
        }
    }

    /** Whether no reading has yet shown the unit to be past its newest occasion for a pause. */
    boolean isOpen() {
        return pause != Pause.NONE && overSeconds == Double.POSITIVE_INFINITY;
    }

    /**
     * Learns from a reading for the end of the trajectory's span, and shapes the trajectory anew. Says whether the unit
     * has stalled, in which case the reading teaches nothing of its response.
     */
    boolean read(Trajectory trajectory, UnitResponse response, double baselineWatts, double watts, double atSeconds) {
        double onScheduleSeconds = atSeconds - response.deadSeconds();
        int step = trajectory.schedule.stepAt(onScheduleSeconds);
        double setpointWatts = trajectory.schedule.watts(step);
        double askedWatts = Math.abs(baselineWatts + response.gain() * setpointWatts);
        double nearWatts = 3 * response.noiseWatts();
        hasMoved |= setpointWatts != 0 && Math.min(Math.abs(watts), Math.abs(watts + baselineWatts)) > 2 * nearWatts;
        boolean stalled = false;
        watchSide(watts + baselineWatts, baselineWatts + setpointWatts, nearWatts, onScheduleSeconds);
        boolean mayRest = pause == Pause.REVERSING && onScheduleSeconds < originSeconds + UNSEEN_REST_SECONDS;
        boolean unresolved = pause != Pause.NONE && onScheduleSeconds < overSeconds;
        boolean mayPause = unresolved && (length().value() > UNSEEN_REST_SECONDS || askedWatts > LIKELY_MIN_WATTS);
        if (setpointWatts != 0 && !mayRest && !mayPause && askedWatts < MOST_MIN_WATTS && askedWatts > 2 * nearWatts) {
            stalled = readMinimum(trajectory, response, baselineWatts, watts, askedWatts);
        }
        if (!stalled && pause != Pause.NONE && onScheduleSeconds > fromSeconds) {
            stalled = readPause(
                    trajectory, response, baselineWatts, watts, onScheduleSeconds, setpointWatts == 0 ? 0 : askedWatts);
        }
        shape(trajectory, baselineWatts);
        return stalled;
    }

    /** Commands that go back and forth can hide a change of sign from {@link #asked}. The meter shows it all the same. */
    private void watchSide(double totalWatts, double askedWatts, double nearWatts, double onScheduleSeconds) {
        if (Math.abs(totalWatts) > 1.5 * nearWatts) {
            readSide = totalWatts > 0 ? 1 : -1;
            readSideSeconds = onScheduleSeconds;
        } else if (restSeconds > 0
                && -readSide * askedWatts > 2 * nearWatts
                && heading == -readSide
                && (pause == Pause.NONE || onScheduleSeconds > overSeconds)
                && onScheduleSeconds < readSideSeconds + restSeconds) {
            begin(Pause.REVERSING, readSideSeconds, readSideSeconds);
        }
    }

    private boolean readMinimum(
            Trajectory trajectory, UnitResponse response, double baselineWatts, double watts, double askedWatts) {
        double nearWatts = 3 * response.noiseWatts();
        double totalWatts = Math.abs(watts + baselineWatts);
        if (totalWatts > nearWatts) {
            if (Math.abs(totalWatts - askedWatts) < nearWatts
                    && Math.abs(watts - trajectory.startWatts()) < nearWatts) {
                minimum.isBelow(askedWatts);
                takeValues();
            }
            return false;
        }
        // A unit that gave this much a moment ago has failed, unless its kind has a minimum that it may have crossed.
        boolean fell = minWatts() == 0
                && Math.abs(Math.abs(trajectory.startWatts() + baselineWatts) - askedWatts) < askedWatts / 2;
        trajectory.minimum(baselineWatts, 0);
        boolean stalled = !fell
                && !minimum.rulesOut(askedWatts)
                && Math.abs(response.followSlowly(trajectory) + baselineWatts) > 2 * nearWatts
                && Math.abs(response.follow(trajectory) + baselineWatts) > 2 * nearWatts;
        if (stalled) {
            minimum.isAbove(askedWatts);
            takeValues();
        }
        trajectory.minimum(baselineWatts, minWatts());
        return stalled;
    }

    private boolean readPause(
            Trajectory trajectory,
            UnitResponse response,
            double baselineWatts,
            double watts,
            double onScheduleSeconds,
            double askedWatts) {
        double pausedSeconds = onScheduleSeconds - originSeconds - SHOWS_SECONDS;
        if (onScheduleSeconds > overSeconds) {
            if (pause != Pause.NONE && onScheduleSeconds > untilSeconds() + SHOWS_SECONDS) {
                pause = Pause.NONE;
            }
            return false;
        }
        trajectory.pause(fromSeconds, Double.POSITIVE_INFINITY);
        double pausedWatts = response.follow(trajectory);
        double nearWatts = 3 * response.noiseWatts() + Math.abs(pausedWatts + baselineWatts) / 4;
        if (side * (watts - pausedWatts) > nearWatts && side * (watts + baselineWatts) > 1.5 * nearWatts) {
            if (pause == Pause.WAKING && pausedSeconds < LATEST_START_SECONDS) {
                if (originSeconds > SLEEP_SECONDS) {
                    kind.startedFromIdle();
                } else if (neverSteered) {
                    kind.wasAwake(onScheduleSeconds);
                }
            }
            length().isBelow(pausedSeconds > LONGEST_PAUSE_SECONDS ? 0 : pausedSeconds);
            takeValues();
            overSeconds = onScheduleSeconds;
            return false;
        }
        if (Math.abs(watts - pausedWatts) > nearWatts || length().rulesOut(pausedSeconds - 2)) {
            return false;
        }
        double movingSeconds = onScheduleSeconds - fromSeconds - trajectory.meanSeconds() / 2 - LATEST_START_SECONDS;
        double tauSeconds = 2 * Math.max(1, kind.response.mean().tauSeconds());
        boolean neverStarted = Math.abs(watts + baselineWatts) < 3 * response.noiseWatts()
                && askedWatts * -Math.expm1(-movingSeconds / tauSeconds) > 4 * response.noiseWatts();
        // Is there any doubt that it would have got going by now, had it not paused?
        trajectory.pause(fromSeconds, fromSeconds);
        boolean known = length().value() > 0 && Math.abs(watts + baselineWatts) < nearWatts;
        boolean stalled = side * (response.followSlowly(trajectory) - pausedWatts) > 2 * nearWatts
                || neverStarted
                || (known
                        && side * (response.followAtOnce(trajectory) + baselineWatts) > 2 * nearWatts
                        && onScheduleSeconds > untilSeconds() + 1);
        if (stalled) {
            length().isAbove(pausedSeconds);
            takeValues();
        }
        return stalled || pause == Pause.WAKING || known;
    }

    /** It or its like have been seen to stall, and to get going again. */
    boolean mayStall() {
        return (minWatts > 0 || restSeconds > 0 || wakeSeconds > 0) && !isUnanswered();
    }

    /** It may be in a pause of a sort that none of its kind has yet been seen to end, and has not outlasted any such. */
    boolean mayBePaused() {
        return isOpen()
                && length().most() == Double.POSITIVE_INFINITY
                && (hasKindStarted() || !hasOutlastedAnyPause(Double.POSITIVE_INFINITY));
    }

    /** Whether one of its kind has been seen to end a pause like its newest. */
    boolean hasKindStarted() {
        return length().hasAnyUnitBound();
    }

    /** Whether it may be off at this total power, for all that it and its kind have shown. */
    boolean mayBeUnderMinimum(double totalWatts) {
        return Math.abs(totalWatts) < Math.min(minimum.most(), MOST_MIN_WATTS);
    }

    double minWatts() {
        return minWatts;
    }

    /** Its minimum is unlikely to be above this. Its kind's bound can rest on one odd reading. */
    double likelyMostMinWatts() {
        return Math.clamp(minimum.most(), LIKELY_MIN_WATTS, MOST_MIN_WATTS);
    }

    double restSeconds() {
        return restSeconds;
    }

    /** How much later than usual a command that is applied at this time takes effect. */
    double delaySeconds(double atSeconds) {
        return delaySeconds(atSeconds, expectedWakeSeconds());
    }

    /** The same by what has been seen, with no sleep presumed. */
    double knownDelaySeconds(double atSeconds) {
        return delaySeconds(atSeconds, wakeSeconds);
    }

    private double delaySeconds(double atSeconds, double wakingSeconds) {
        double untilSeconds = untilSeconds(wakingSeconds);
        return untilSeconds > atSeconds ? untilSeconds - atSeconds : isAsleep(atSeconds) ? wakingSeconds : 0;
    }

    /** It has been idle, and its like have shown neither that they sleep nor that they do not. */
    boolean maySleepUnseen(double atSeconds) {
        return isUntried(atSeconds) && !kind.isAwake(atSeconds);
    }

    /** None of its like has shown that a change of sign takes little or no rest. */
    boolean mayRestUnseen() {
        return rest.most() > QUICK_REVERSAL_SECONDS;
    }

    /** It has left the side of this sign for zero, and any rest that it needs may not be over. */
    boolean hasLatelyLeft(int sign, double atSeconds) {
        return heading == 0 && side == sign && atSeconds < zeroSeconds + LONGEST_PAUSE_SECONDS;
    }

    private boolean isUntried(double atSeconds) {
        return wakeSeconds == 0 && isAsleep(atSeconds) && !kind.startsFromIdle();
    }

    /** A planner that is younger than a sleep does not know for how long a unit has been idle, if it was at work before. */
    boolean isWorthTrying(double atSeconds) {
        return (atSeconds > SLEEP_SECONDS || (neverSteered && !kind.isAwake(atSeconds + RETRY_AHEAD_SECONDS)))
                && isUntried(atSeconds);
    }

    /** It rests before a change of sign, and none of its kind has yet shown for how long. */
    boolean restsUnforeseen() {
        return pause == Pause.REVERSING && isOpen() && rest.most() == Double.POSITIVE_INFINITY;
    }

    /** It is waking, and none of its kind has yet shown how long that takes. */
    boolean wakesUnforeseen() {
        return pause == Pause.WAKING && isOpen() && wake.most() == Double.POSITIVE_INFINITY;
    }

    /** Whether the pause that a reading for this time of the schedule has shown is too long to be one. */
    boolean hasOutlastedAnyPause(double onScheduleSeconds) {
        return pause != Pause.NONE
                && length().exceeds(onScheduleSeconds - originSeconds - UNANSWERED_SECONDS, LONGEST_PAUSE_SECONDS);
    }

    /** It has been asked in vain, and neither it nor its kind has been seen to get going from such a stall. */
    boolean isUnanswered() {
        return Math.max(wake.unexplained(), rest.unexplained()) > UNANSWERED_SECONDS
                || (minimum.unexplained() > 0 && !hasMoved);
    }

    double touchMinimum() {
        return minimum.touch();
    }

    double touchPauses() {
        return rest.touch() + wake.touch();
    }

    double touch() {
        return originSeconds + minWatts + readSide;
    }

    void recall(Lesson lesson) {
        minimum.recall(lesson);
        rest.recall(lesson);
        wake.recall(lesson);
        hasMoved = lesson.flag(hasMoved);
        neverSteered = lesson.flag(neverSteered);
        busySeconds = lesson.time(busySeconds);
        if (lesson.isRead()) {
            version = kind.version() - 1;
        }
    }
}
