package tidewell.planner.tuning;

/** What bounds the setpoints, so that no power comes unasked. See journal/decisions/worst-case-of-a-move.md. */
public final class BoundTuning {

    // ---- The forecast ----

    /** Plans go this share of the sold power beyond the band at most. The rest of the promised 3% is for their errors. */
    public static final double PLANNED_UNASKED_SHARE = 0.005;

    /**
     * Of the power that silent units lose around a time, a share may come twice then. It is so many times that loss's own
     * share of the sold power, since large steps meet ramp limits that no reading has shown. Beyond a small log it is less.
     */
    public static final double MISTIMED_FACTOR = 2;

    public static final double MOST_MISTIMED_SHARE = 0.6;

    /** "Around" is within so many steps either way. A large unit may ramp down slowly, and slow substitutes rise early. */
    public static final int MISTIMED_STEPS = 10;

    /** A command may reach its unit this much sooner than is expected, and so just before a silence begins. */
    public static final double EARLY_COMMAND_SECONDS = 0.1;

    // ---- The sum of the setpoints ----

    /** This share of the sold power beyond the band is harmless even if all of it comes. */
    public static final double HARMLESS_SHARE = 0.01;

    /** An award bounds the sum itself. What is unread may pass it by this share of a tiny pool's room, or a reversal is late. */
    public static final double TIMES_AT_LIMIT = 0.4;

    /** A response is known for targets of up to so many times the power that meters have shown in that direction. */
    public static final double KNOWN_FACTOR = 2;

    /** For a target of up to this share of the sold power either direction will do, since it has little overdrive. */
    public static final double SMALL_TARGET_SHARE = 0.05;

    /** What meters show takes about this long to be learned. */
    public static final double LEARNING_SECONDS = 6;

    /** Units count as weak once they have given too little for so many times their lag. Until then they may be late. */
    public static final double WEAK_AFTER_LAGS = 4;

    /** Load that passes between tiers is unread on both, and a trade is soon traded back. So it gets this share of the room. */
    public static final double TRADED_SHARE = 0.25;

    // ---- Orders that no reading has shown ----

    /** A unit may swing past a rise by this share, until its kind is measured. */
    public static final double SWING_SHARE = 0.2;

    /** A tiny log with no quick unit cannot take a swing back, so it keeps this much of that share for good. */
    public static final double UNCORRECTED_SHARE = 0.5;

    /** One that starts from a stall behind a late meter makes its whole step unseen. */
    public static final double STALLED_SWING_SHARE = 0.3;

    /** The share of a load that was taken off which may outlast its substitutes' start. */
    public static final double LINGERING_SHARE = 0.4;

    /** An order may show this much later than its unit's dead time says, and a fence window later still if its link has failed. */
    public static final double LATE_SECONDS = 0.5;

    /** A unit whose reading is within this share of nameplate of its goal has nothing unread. */
    public static final double READ_SHARE = 0.02;

    // ---- A second split ----

    /** A split that passes its bound by no more than this share of the sold power is not worth making again. */
    public static final double BEARABLE_PASSING_SHARE = 0.005;

    // ---- The load in each direction ----

    /** Steering gets to a target sooner by asking for more, up to this many times as much. */
    public static final double OVERDRIVE = 1.6;

    /** This share of the sold power may always stand against other load. Test loads and readying come to as much. */
    public static final double LEAST_OPPOSED_SHARE = 0.005;

    /** Each unit beyond {@link PoolSizes#SMALL} allows this share more. */
    public static final double OPPOSED_SHARE_PER_UNIT = 0.001;

    /** Up to this one, and the load of units that have late meters or take few changes. Their stops are ill foreseen. */
    public static final double PROMPT_OPPOSED_SHARE = 0.12;

    public static final double MOST_OPPOSED_SHARE = 0.6;

    /** Units that do not ring are learned to swing past a step by less than this share of it. */
    public static final double RINGING_SHARE = 0.02;

    /** So much more may cancel the power of units that have been told to stop, and are slow to. */
    public static final double TAIL_SHARE = 0.035;

    /** A small shard keeps no load standing, so its tails are long. The errors of a larger pool's shards partly cancel. */
    public static final double SMALL_SHARDS_TAIL_SHARE = 0.062;

    /** And as much of it as prompt meters show will outlast a hold, which is this long on average. */
    public static final double MEAN_HOLD_SECONDS = 2.6;

    /** But no more than this for each unit. A few would only be turned against their own power. */
    public static final double TAIL_SHARE_PER_UNIT = 0.002;

    /** That power is read at this step of the forecast, by when quick units have answered. */
    public static final int TAIL_STEP = 10;

    /** A small shard may have no quick unit, and its homes answer only by this one. */
    public static final int SMALL_SHARDS_TAIL_STEP = 20;

    /** With this share of the units out of reach or on probation, nobody knows when the load that is cancelled will end. */
    public static final double UNSURE_SHARE = 0.25;

    /** Sleepers that were asked together wake within so long of the first. Until then some that seem ready are not. */
    public static final double WAKING_SECONDS = 4;

    /** A log that is being split has handed its share on once that is under this much of the sold power. */
    public static final double LEAVING_SHARE = 0.01;

    /** Each second, the bound of loads that stand falls by this share at most. Quick units would else stop before slow ones. */
    public static final double FALLING_SHARE = 0.02;

    // ---- A revision that may be the last ----

    /** Under the least time between the revisions of a starved pool, and over what a unit's budget needs for a command. */
    public static final double REPEAT_SECONDS = 0.8;

    /** The dead time and lag of a quick inverter. */
    public static final double QUICKEST_SECONDS = 0.4;

    private BoundTuning() {}
}
