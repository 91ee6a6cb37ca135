package tidewell.planner.estimate;

/** The values that trade one kind of error against another, and were chosen in the lab. None depends on the fleet. */
final class Tuning {
    // Learning a response.

    /** A reading this many deviations from its prediction means that the filter was too sure. */
    static final double SURPRISE = 3;

    /** Below this share of nameplate a movement is lost in the meter's noise, and teaches only the gain. */
    static final double TELLING_MOVE = 0.015;

    /** A unit is not held to fall short while a response this many deviations slower would explain its reading. */
    static final double SLOW_DEVIATIONS = 2.75;

    /** A lesson costs nine predictions, so a unit that is timed as well as this takes one from only some readings. */
    static final double WELL_TIMED_SECONDS = 0.12;

    /** Such a unit still follows a change in its response within a few moves. */
    static final int READINGS_PER_LESSON = 4;

    // Learning from a kind.

    /** Early readings are judged by a guess that may be far off, so the filter must be able to leave them behind. */
    static final double WANDER_SHARE = 0.05;

    /** Units follow the mean only once it has moved by this many deviations, which spares them most of the work. */
    static final double NEWS_DEVIATIONS = 0.06;

    /** A kind's jitter settles within about a hundred moving readings. */
    static final double JITTER_LEARNING = 0.015;

    /** Readings cannot tell timing from ringing, so one figure is learned, and this gives the other. */
    static final double MISFIT_PER_JITTER_SECOND = 0.3;

    // Learning a kind's overshoot.

    /** A kind rings once so many readings have been clearly beyond all that was asked. */
    static final int TELLING_CRESTS = 3;

    /** That is by this share, and by twice the usual allowance for noise. */
    static final double TELLING_CREST_SHARE = 0.03;

    /** A step shows its overshoot if it is this many deviations of the meter's noise. */
    static final double TELLING_STEP_DEVIATIONS = 15;

    /** A change of less than this share of a step, while that still rings, is taken as part of it. */
    static final double SAME_STEP_SHARE = 0.1;

    /** Each point of a kind's step response starts from so many readings of zero. */
    static final int OVERSHOOT_PRIOR_READINGS = 4;

    /** It rests on about this many at most, so that it follows a change of firmware. */
    static final int OVERSHOOT_READINGS = 100;

    /** Noise and wrong gains make kinds that do not ring seem to overshoot by up to this share of a step. */
    static final double LEAST_OVERSHOOT = 0.03;

    // Judging a reading.

    /** A reading within this many deviations of the meter's noise is no news. */
    static final double NOISE_DEVIATIONS = 3;

    /** After so many steady seconds under load, a reading goes the long way, so that the gain is still learned. */
    static final double STEADY_RUN_SECONDS = 6;

    /** An inverter that rings, or whose cycle has just passed, is off its course by up to this share of its last move. */
    static final double SWING_SHARE = 0.35;

    /** Ringing dies away in about so many times the unit's lag. */
    static final double RINGING_LAGS = 3;

    /** It takes at least this long, since a first-order fit to prompt readings of a swing shows hardly any lag. */
    static final double LEAST_RINGING_SECONDS = 3;

    /** A reading beyond its goal by up to this share of the last move may be the top of a swing. */
    static final double CREST_SHARE = 0.5;

    /** A reading that falls short by up to this share of the last move, and is still falling, may be the way back. */
    static final double REBOUND_SHARE = 1;

    /** No response is so slow that nothing happens for this long. A slow one could otherwise explain any failure. */
    static final double LONGEST_STILL_SECONDS = 3.5;

    // Ceilings and retests.

    /** A reading that is this share of nameplate beyond any command is not believed. */
    static final double WILD_SHARE = 0.1;

    /** Long enough for substitutes to have settled. */
    static final double FIRST_RETEST_SECONDS = 8;

    /** The wait doubles with each failure up to this, so that a mended unit is back within minutes. */
    static final double LONGEST_RETEST_SECONDS = 32;

    /** Units that failed together are retested over this many times the wait, so that few fail again at once. */
    static final double RETEST_SPREAD = 5;

    /** A retest asks for more than the ceiling little by little, so that a unit which still fails costs little. */
    static final double RETEST_SHARE_PER_SECOND = 0.06;

    /** Enough to pass a ceiling even when the pool is only lightly loaded. */
    static final double MOST_RETEST_SHARE = 0.3;

    /** A unit that delivers this share of nameplate more than its ceiling has none. */
    static final double BREAKTHROUGH_SHARE = 0.04;

    // Frozen meters.

    /** Noise repeats a value about one time in 50, and so three times running hardly ever. */
    static final double FROZEN_BEATS = 2.6;

    /** A register is refreshed on time to within this many of its periods. */
    static final double LATE_BEATS = 1.3;

    // Stalls.

    /** A shorter stall is put down to a slow unit. */
    static final double UNANSWERED_SECONDS = 3;

    /** A rest of up to this long may be too short for a meter to have shown it, and is no sign of a minimum. */
    static final double UNSEEN_REST_SECONDS = 3;

    private Tuning() {}
}
