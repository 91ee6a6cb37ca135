package tidewell.planner.tuning;

/** The values that trade one kind of error against another, and were chosen in the lab. None depends on the fleet. */
public final class EstimateTuning {
    // Learning a response.

    /** A reading this many deviations from its prediction means that the filter was too sure. */
    public static final double SURPRISE = 3;

    /** Below this share of nameplate a movement is lost in the meter's noise, and teaches only the gain. */
    public static final double TELLING_MOVE = 0.015;

    /** A unit is not held to fall short while a response this many deviations slower would explain its reading. */
    public static final double SLOW_DEVIATIONS = 2.75;

    /** A lesson costs five to nine predictions, so a unit that is timed as well as this takes one from only some readings. */
    public static final double WELL_TIMED_SECONDS = 0.12;

    /** Such a unit still follows a change in its response within a few moves. */
    public static final int READINGS_PER_LESSON = 4;

    /** The ramp limit is learned only from moves of this share of nameplate. In smaller ones it would soak up any misfit. */
    public static final double RAMPING_MOVE = 0.3;

    /** Through a late meter, the dead time must first be known this well. */
    public static final double RAMP_TIMING_SECONDS = 0.3;

    // Learning from a kind.

    /** Units follow the mean only once it has moved by this many deviations, which spares them most of the work. */
    public static final double NEWS_DEVIATIONS = 0.06;

    /** A kind's jitter settles within about a hundred moving readings. */
    public static final double JITTER_LEARNING = 0.015;

    /** Readings cannot tell timing from ringing, so one figure is learned, and this gives the other. */
    public static final double MISFIT_PER_JITTER_SECOND = 0.3;

    // Fitting a kind's response.

    /** Each episode is timed only to within an inverter's cycle, and so many bring that down to 40 ms. */
    public static final int EPISODES = 64;

    /** Units with prompt meters soon learn their own responses, and need only a rough start. */
    public static final int PROMPT_EPISODES = 16;

    /** Long enough for the slowest unit to settle, and for one that rings to swing back. */
    public static final double EPISODE_SECONDS = 10;

    /** A smaller move than this share of nameplate is lost in the steps of meters and inverters. */
    public static final double LEAST_EPISODE_SHARE = 0.05;

    /** An episode gives way to one of a third of its size after this long. */
    public static final double EPISODE_WORTH_SECONDS = 300;

    /** A new episode must be this many times as large as the one that it replaces, so that a settled fit costs nothing. */
    public static final double WORTH_REPLACING = 1.2;

    /** A unit is off its kind's response by about this share of a move. */
    public static final double EPISODE_MISFIT_SHARE = 0.1;

    /** Beyond this sum of squared deviations, an episode counts for less and less. */
    public static final double OUTLYING_MISFIT = 20;

    /** Rounds of the search are this far apart, so that no batch of reports waits for more than one. */
    public static final double FIT_ROUND_SECONDS = 0.1;

    /** New readings are weighed when they have grown by this share, or by one for each episode. */
    public static final double NEW_READINGS_SHARE = 0.125;

    /** So many take the strides from their longest to their shortest. */
    public static final int ROUNDS_PER_FIT = 4;

    /** For so long after a kind's first readings, all new ones get a whole search. Sharp steps were missed without that. */
    public static final double YOUNG_FIT_SECONDS = 45;

    /** Later one starts whenever the readings have grown so many times, since short strides cannot leave a false minimum. */
    public static final double SEARCHED_GROWTH = 2;

    /** New readings get a round if they raise the cost by this share, which is twice what their number explains. */
    public static final double TELLING_COST_SHARE = 0.25;

    /** They get one in any case when they have been weighed so many times. */
    public static final int MOST_UNFITTED_NEWS = 4;

    /** A round that lowers the cost by more squared deviations than this has found more than chance. */
    public static final double TELLING_FIT_GAIN = 2;

    /** How far a kind may be from the first guess, as standard deviations. Only large steps show the ramp, and seldom. */
    public static final double GUESSED_DEAD_SECONDS = 0.8;

    public static final double GUESSED_LOG_TAU = 0.7;
    public static final double GUESSED_LOG_LINEAR_SHARE = 0.3;

    /** It is held close, or ringing and rests would pass for gain. Each unit learns its own in seconds. */
    public static final double GUESSED_GAIN = 0.01;

    /** What starts late tends to settle slowly, which is all that the first readings of a step have to go by. */
    public static final double SLOWER_PER_SECOND_LATER = 0.8;

    /** The ramp limits of slow units are lower, but not in proportion. */
    public static final double WIDER_WITH_TAU = 0.3;

    /** Most kinds neither ring nor rest. These are in squared deviations, for a ratio of 1 and a second. */
    public static final double DAMPING_PRICE = 15;

    public static final double REST_PRICE = 3;

    /** A ringing unit costs several times as much to forecast, and prompt readings of one leave no doubt. */
    public static final double RINGING_PRICE = 5;

    /** A fit that another replica made counts as this many first guesses. */
    public static final double TAUGHT_WEIGHT = 10;

    /** What a late meter taught is void once the guess that it was judged by has moved so many deviations. */
    public static final double VOIDING_DEVIATIONS = 0.8;

    // Judging a reading.

    /** A reading within this many deviations of the meter's noise is no news. */
    public static final double NOISE_DEVIATIONS = 3;

    /** Steady readings whose mean is off their goal by this many deviations of one may show a wrong gain. */
    public static final double TELLING_BIAS = 0.75;

    /** After so many seconds of those, a reading goes the long way, so that the gain is learned. */
    public static final double STEADY_RUN_SECONDS = 6;

    /** After so many it does in any case, and a settled unit is looked at whole. */
    public static final double LONGEST_STEADY_RUN_SECONDS = 24;

    /** An inverter that rings, or whose cycle has just passed, is off its course by up to this share of its last move. */
    public static final double SWING_SHARE = 0.35;

    /** Ringing dies away in about so many times the unit's lag. */
    public static final double RINGING_LAGS = 3;

    /** No response is so slow that nothing happens for this long. A slow one could otherwise explain any failure. */
    public static final double LONGEST_STILL_SECONDS = 3.5;

    // Ceilings and retests.

    /** A reading that is this share of nameplate beyond any command is not believed. */
    public static final double WILD_SHARE = 0.1;

    /** Long enough for substitutes to have settled. */
    public static final double FIRST_RETEST_SECONDS = 8;

    /** The wait doubles with each failure up to this, so that a mended unit is back within minutes. */
    public static final double LONGEST_RETEST_SECONDS = 32;

    /** Units that failed together are retested over this many times the wait, so that few fail again at once. */
    public static final double RETEST_SPREAD = 5;

    /** A retest asks for more than the ceiling little by little, so that a unit which still fails costs little. */
    public static final double RETEST_SHARE_PER_SECOND = 0.06;

    /** Enough to pass a ceiling even when the pool is only lightly loaded. */
    public static final double MOST_RETEST_SHARE = 0.3;

    /** A unit that delivers this share of nameplate more than its ceiling has none. */
    public static final double BREAKTHROUGH_SHARE = 0.04;

    /** The margin grows with the seconds that a meter takes to show a failure, up to this many times. */
    public static final double MOST_BREAKTHROUGH_FACTOR = 3;

    // Frozen meters.

    /** Noise repeats a value about one time in 50, and so three times running hardly ever. */
    public static final double FROZEN_BEATS = 2.6;

    // Stalls.

    /** A shorter stall is put down to a slow unit. */
    public static final double UNANSWERED_SECONDS = 3;

    /** No unit that was at rest is held to a command sooner than this. Its reports may all have missed a shorter dead time. */
    public static final double SOONEST_DUE_SECONDS = 0.3;

    /** Any unit that is free to has started this long after its kind's dead time. */
    public static final double LATEST_START_SECONDS = 1.5;

    /** No inverter that is sold has a minimum above this. A stall there is a pause, if there is an occasion for one. */
    public static final double LIKELY_MIN_WATTS = 540;

    /** A fitted rest that is shorter than this is only an error in timing. */
    public static final double SHORTEST_REST_SECONDS = 0.4;

    /** A rest of up to this long may be too short for a meter to have shown it, and is no sign of a minimum. */
    public static final double UNSEEN_REST_SECONDS = 3;

    private EstimateTuning() {}
}
