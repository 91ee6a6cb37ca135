package tidewell.planner.tuning;

/** How loads come off: those that cancel each other, those whose holds run out, and all at the end of a target. */
public final class UnloadTuning {

    // ---- Loads that cancel each other ----

    /** The most that was opposed comes off in this time. */
    public static final double UNWINDING_SECONDS = 45;

    /** The ramp ends as softly as a lag of this length. */
    public static final double ENDING_SECONDS = 4;

    /** Up to this share of the sold power is left to the tiers' drift. Test loads and readying come to as much. */
    public static final double BEARABLE_SHARE = 0.005;

    /** The drift is as fast as this by itself. */
    public static final double LEAST_BANDS_PER_SECOND = 0.3;

    /** The ramp waits while power is further from the target, since steering then needs the whole forecast. */
    public static final double SETTLED_BANDS = 4;

    /** A target stands once it has kept within this share of the sold power for this long. */
    public static final double STANDING_SHARE = 0.02;

    public static final double STANDING_SECONDS = 5;

    /** Under such a target, so many quick units have enough commands in their budgets to follow the ramp. */
    public static final double AMPLE_QUICK_UNITS = 8;

    /** In a log that rests on them, some are always out of budget, and the ramp is faster by this much to make up for their rounds. */
    public static final double FEW_UNITS_HASTE = 1.25;

    // ---- Holds that are fitted to the forecast ----

    /** What is still on its way at the end of the survey's forecast is the slowest units', which settle about so fast. */
    public static final double SLOWEST_LAG_SECONDS = 2.5;

    /** Holds are left alone while power would stray by less than this share of the sold power. */
    public static final double SLACK_SHARE = 0.003;

    /** And while less than this share of it is opposed. */
    public static final double FITTED_OPPOSED_SHARE = 0.01;

    /** Only where power would stray by this share is a hold made too short for a failover, or a setpoint repeated for its hold. */
    public static final double SERIOUS_SHARE = 0.01;

    /** It is repeated only while setpoints of this share oppose each other. With less, the moves have more need of that command. */
    public static final double MUCH_OPPOSED_SHARE = 0.15;

    /** The forecast is off by about this share of what is opposed, so power is kept that far inside its span. */
    public static final double ERROR_SHARE = 0.1;

    /** It is kept short of the target only once a failover would be over. */
    public static final double FAILOVER_SECONDS = 2;

    // ---- Winding down ----

    /** By about this step of the forecast, quick units have answered. */
    public static final int ANSWER_STEP = 10;

    /** Power is caught if it would pass zero, or the last target, by this share of the band, between these steps of the forecast. */
    public static final double STRAY_BANDS = 0.3;

    public static final int FIRST_CAUGHT_STEP = 7;

    public static final int LAST_CAUGHT_STEP = 11;

    /** A tier that has hardly begun to move by then is not overdriven to make up for it. */
    public static final double LEAST_ANSWER = 0.5;

    /** Loads that cancel each other come off by this share of the sold power in a round. */
    public static final double PACE_SHARE = 0.01;

    /** In a tiny pool that is less than a unit's least load, which would then never come off, or only on one side. */
    public static final double LEAST_PACE_WATTS = 1.1 * SteeringTuning.PRUDENT_MIN_WATTS;

    /** They slow down as power strays, and wait once it does so by this share of the sold power. */
    public static final double HALTING_SHARE = 0.0075;

    /** The units are released once power would then stray by less than this share of the sold power. */
    public static final double RELEASED_SHARE = 0.004;

    /** Nothing is in a hurry, so ringing is allowed for twice as amply as on the way to a target. */
    public static final double RINGING_MARGIN = 2 * SteeringTuning.OVERSHOOT_MARGIN;

    /** What is still loaded when time runs out is tapered over this long, since no two units stop alike. */
    public static final double TAPER_SECONDS = 3;

    /** A load that is added later than this could not be tapered again. */
    public static final double LAST_CATCH_SECONDS = 1;

    /** The pace is raised if the last of those loads would otherwise be left with less time than this. */
    public static final double LEAST_LEFT_SECONDS = 8;

    /** Units with so many times the lag of the quickest would have a tail long after the ramp. */
    public static final double SLOW_LAGS = 3;

    /** Their load comes off this much faster, if their meters are prompt. */
    public static final double SLOW_HASTE = 3;

    private UnloadTuning() {}
}
