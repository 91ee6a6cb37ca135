package tidewell.planner.tuning;

/**
 * The rules that steering adds to its plain search for the cheapest moves. A node follows all of them, and has no
 * setting for that. The lab can leave any out, to show what it is worth: journal/decisions/steering-rules.md names the
 * family that needs each. A new rule gets an entry here and a row there.
 */
public enum SteeringRule {
    // Where power is aimed.

    /** Power keeps inside a target that was cut to the award. */
    AWARD_CLEARANCE,
    /** Power stays short of the target by a share of what late meters have yet to show. */
    UNSEEN_CLEARANCE,
    /** Power errs toward zero after a deep fall. */
    FALL_MARGIN,
    /** With no quick units, power keeps inside a target that has risen, once the next is overdue. */
    RISE_MARGIN,
    /** Other units make room for inverters that their agents lost under load. */
    LOST_INVERTERS,
    /** The forecast's steady error is learned, and made up for. */
    FORECAST_TRIM,
    /** A step stops short by what ringing units will add. */
    RINGING,
    /** The aim leans toward covering silent units that may have tripped. */
    TRIP_HEDGE,
    /** Power sets out for the next target before it comes. */
    TARGET_LEAD,
    /** Orders that may yet be followed hold their substitutes back. */
    STANDING_ORDERS,
    /** A silent unit is taken to deliver until its hold ends. Without this, each silence is taken for a trip. */
    AWAIT_HOLD_END,

    // What a course costs.

    /** Unasked power costs ten times as much as leaving the corridor. */
    UNASKED_COST,
    /** A move costs what it would overshoot if no revision followed. */
    ABANDONED_COST,
    /** A target is reached early enough for meters to prove it. */
    EARLY_REACH,
    /** Moves are planned closer together while holds run out. */
    CLOSE_MOVES,
    /** An older target is given up once the newest lies far the other way. */
    NO_TURNING_BACK,

    // What bounds the setpoints.

    /** Their sum passes the corridor by little. */
    SUM_BOUND,
    /** So does that sum with the worst that unread orders may bring. */
    UNREAD_BOUND,
    /** All that silent units were told counts against unasked power. */
    IF_HEARD,
    /** Little load passes between tiers behind late meters. */
    TRADE_BOUND,
    /** A split that passes a bound is made again. */
    SECOND_SPLIT,
    /** The load in each direction is bounded. */
    LOAD_BOUND,
    /** A revision that may be the last is made harmless. */
    LAST_REVISION,

    // Which units carry the load.

    /** Idle units with late meters are taken to be asleep, while the pool can do without them. */
    PRESUMED_SLEEP,
    /** Load moves to slow units until the quick ones could cover a loss. */
    RESERVE,
    /** Twice as much moves under a high and steady target. */
    SLOW_FIRST,
    /** Loads that cancel each other come off as an even ramp. */
    UNWINDING,
    /** A tier turns against the target only if that is safer. */
    FEW_TURNS,
    /** A small log with few quick units is revised only in its rounds. */
    SPARING_REVISIONS,
    /** A pool that is on course makes no small moves. */
    STILLNESS,

    // How long setpoints last.

    /** Holds are fitted to the forecast, so that opposed loads end together. */
    FITTED_HOLDS,
    /** Holds are shorter after a trip. */
    SHORT_HOLDS,
    /** Holds are longer for a maker that nothing could replace. */
    LONG_HOLDS
}
