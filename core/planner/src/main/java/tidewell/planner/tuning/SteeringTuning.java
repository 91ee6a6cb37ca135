package tidewell.planner.tuning;

/** The values that steering was tuned to in the lab. None depends on a fleet: what differs between fleets is learned. */
public final class SteeringTuning {

    // ---- When to plan ----

    /** A revision needs this long to show in any report. */
    public static final double LEAST_REVISION_GAP_SECONDS = 0.12;

    /** A log with few quick units is revised only in its rounds. */
    public static final double SPARING_REVISION_GAP_SECONDS = 0.45;

    /** They are few up to this many, in a log of up to {@link PoolSizes#RESTS_ON_QUICK_UNITS}. */
    public static final int FEW_QUICK_UNITS = 32;

    /** A round goes this far ahead of each target, so that its first revision need renew nothing. */
    public static final double AHEAD_OF_TARGET_SECONDS = 0.22;

    /** A calm pool is surveyed this often. */
    public static final double CALM_SURVEY_SECONDS = 0.25;

    /** Readings that are this far from their predictions in all, as a share of the band, call for a survey. */
    public static final double ALARM_BANDS = 0.15;

    /** After a move of this many bands the pool is watched closely. */
    public static final double LARGE_MOVE_BANDS = 5;

    // ---- What is wanted of power ----

    /** Steering keeps to this share of the band, and leaves the rest for what the forecast gets wrong. */
    public static final double BAND_SHARE = 0.3;

    /** Power is steered this far inside a limit, so that the share of the band that it keeps to ends short of that. */
    public static final double LIMIT_BANDS = 0.4;

    /** And by this share of what units with late meters still have on its way. */
    public static final double UNSEEN_SHARE_AT_LIMIT = 0.1;

    /** A target is approached short by this share of what units with late meters still have on its way. More would miss its deadline. */
    public static final double UNSEEN_SHARE = 0.15;

    /** Less this many bands, which an error may take up. */
    public static final double UNSEEN_BANDS = 1;

    /** Standing orders may bring this many bands uncounted, which fit between steering's share of the band and its edge. */
    public static final double STANDING_BANDS = 0.6;

    /** Deadlines are taken to come this much sooner, and the corridor to narrow this much sooner. */
    public static final double EARLY_SECONDS = 0.4;

    /** For each second a band outside the corridor, against 1 for as long a band from the target. */
    public static final double CORRIDOR_WEIGHT = 30;

    /** The same for each band by which a target is not reached. */
    public static final double REACH_WEIGHT = 30;

    /** An older target is no longer steered for once the newest lies this many bands the other way. */
    public static final double TURN_BACK_BANDS = 10;

    /** A target reached this long before its deadline can be proved by the meters in time to spare a notice. */
    public static final double PROOF_SECONDS = 1.6;

    /** Sparing a notice counts for far less than delivering. */
    public static final double PROOF_WEIGHT = 2;

    /** A course that is off by less than this many bands can wait for the next round. */
    public static final double NEGLIGIBLE_BANDS = 0.1;

    /** While the aim leans, power keeps to this share of the band on that side. */
    public static final double HEDGED_BAND_SHARE = 0.9;

    /**
     * The aim goes ahead to where the next target is expected by so many bands at most, and so long after it is due.
     */
    public static final double LEAD_BANDS = 1.5;

    /** It goes there this long after that target is due. */
    public static final double LEAD_AFTER_SECONDS = 0.15;

    /** The corridor gives way to that by this much of the band, so that a wrong guess still leaves power inside it. */
    public static final double LEAD_BAND_SHARE = 0.4;

    /** So much overshoot, in bands, fits between the share that steering keeps to and the edge of the band. */
    public static final double HARMLESS_OVERSHOOT_BANDS = 0.2;

    /** Units peak at different ages, so a kind's mean response shows less overshoot than there is, by about this factor. */
    public static final double OVERSHOOT_MARGIN = 2;

    /** A ringing tier has passed its peak so many lags after a step. */
    public static final double PEAK_LAGS = 4;

    /** The rest of a step that stopped short is made over this long. */
    public static final double RELEASE_SECONDS = 0.8;

    /** A step overshoots no more than one that the ramp limit allows in so many settling times. */
    public static final double RINGING_RAMP_TAUS = 3;

    /** Moves are at least so many commits apart. */
    public static final double COMMITS_PER_MOVE = 2;

    /** A move must be harmless for this long if none follows: a failover, and the lag of the successor's move. */
    public static final double ABANDONED_SECONDS = 2.5;

    /** Overshoot on that path weighs a third as much as on the planned one. */
    public static final double ABANDONED_WEIGHT = 10;

    /** Overshoot is priced from this far beyond the share of the band that steering keeps to. */
    public static final double ABANDONED_BANDS = 0.7;

    /** Several times the lag of quick units, so that the trim does not hunt. */
    public static final double TRIM_LEARNING_SECONDS = 2;

    /** The cause of a steady error passes within some tens of seconds. */
    public static final double TRIM_FORGETTING_SECONDS = 8;

    /** A trim that has become wrong must leave power inside the band. */
    public static final double TRIM_MOST_BANDS = 0.5;

    /** Power that is further off than this has had a loss, which the forecast knows of. */
    public static final double TRIM_STEADY_BANDS = 1;

    // ---- The price of moves ----

    /** The price of moving the whole pool. A lower one overdrives more: less energy error, and more wear. */
    public static final double EFFORT = 0.4;

    /** A tier counts as full if it lacks the room for this many times its share of a move, since moves overdrive. */
    public static final double ROOM_MARGIN = 1.5;

    /** At 1, the tiers that still have room would be as cheap as the whole pool is. Slow ones are worse predicted. */
    public static final double FULL_PRICE_EXPONENT = 0.8;

    /** The units of a tier start to move over about this long. */
    public static final double SPREAD_SECONDS = 0.2;

    /** A lag counts the time to ramp through this share of nameplate. */
    public static final double TYPICAL_MOVE = 0.1;

    /** The price of a move grows with a tier's lag to this power: a slow tail is hard to predict, and to cancel. */
    public static final double LAG_EXPONENT = 2.7;

    // ---- A revision and its sum ----

    /** Between rounds, a correction smaller than this share of the band is not worth a revision. */
    public static final double LEAST_CORRECTION_BANDS = 0.2;

    /** Setpoints are whole watts and gains differ, so steering keeps further inside the band than the plan must. */
    public static final double STEERED_BAND_SHARE = 0.8;

    /** The sum of setpoints counts as in the band up to this share, which allows for rounding. */
    public static final double ALLOCATED_BAND_SHARE = 0.98;

    /** How much more {@code PowerCourse.risk} is borne to spare the operator a notice. */
    public static final double BEARABLE_RISK = 0.05;

    /** On a ramp the sum always runs ahead of slow units, and the next revision undoes a dip before it matters. */
    public static final double CALM_RAMP_RISK = 0.4;

    /** That holds while fewer than this share of the units are out of reach. */
    public static final double CALM_ABSENT_SHARE = 0.05;

    /** How much is borne to spare a tier a change of direction. */
    public static final double TURNING_RISK = 0.05;

    /** What has been asked for this long is a base that slow units can carry. */
    public static final double LASTING_SECONDS = 25;

    /** While the pool is on course, moves that come to less than this many bands would only chase noise. */
    public static final double STILL_BANDS = 0.1;

    // ---- Where tiers rest, and the reserve ----

    /** Beyond this share of their power, units keep the rest for the next move of the target. */
    public static final double FOLLOWING_LOAD = 0.7;

    /** Units on probation get only what the others cannot carry with this share of their power. */
    public static final double TRUSTED_LOAD = 0.9;

    /** Slow units take a growing share as the lasting part of the target goes between these shares of sold power. */
    public static final double BASE_FROM = 0.6;

    /** From here on their share is even. */
    public static final double BASE_TO = 0.85;

    /** Holds run out over about this long after a silence is noticed, and substitutes must keep up with that. */
    public static final double COVER_SECONDS = 1.7;

    /** A loss with no warning is noticed in 0.6 s. Made up within this much more, it costs one target and seldom two. */
    public static final double SUDDEN_COVER_SECONDS = 1.1;

    /** What the other units cannot add within this time is beyond cover. */
    public static final double LATEST_COVER_SECONDS = 4;

    /** A target is steady if this share of it has lasted. Slow units that carry it are then no drag on the next jump. */
    public static final double STEADY_SHARE = 0.75;

    /** A target is on a plateau from this share of the sold power, once it has been steady for this long. */
    public static final double PLATEAU_SHARE = 0.7;

    public static final double PLATEAU_SECONDS = 8;

    /** But not while the signal makes steps of this share. Slow units would still be coming down long after the next. */
    public static final double JUMP_SHARE = 0.25;

    /** On a plateau, so many times the load that cover needs goes to slow units. What quick ones keep is then soon made up too. */
    public static final double PLATEAU_RESERVES = 2;

    /** That takes a pool with this share of its power on prompt meters. Load behind a late one is lost unseen. */
    public static final double WELL_HEARD_SHARE = 0.75;

    /** For the sake of the reserve a slow unit is loaded this far, and keeps the rest to follow its baseline. */
    public static final double RESERVE_LOAD = 0.97;

    /** And with this many times the load that its energy favours, which still lasts half an hour. */
    public static final double RESERVE_ENERGY_FACTOR = 3;

    /** The share of units whose loss at random is covered. */
    public static final double COVERED_RANDOM_SHARE = 0.15;

    // ---- How fast tiers get there ----

    /** In one round a tier goes this share of the way to its duty. */
    public static final double DRIFT_SHARE = 0.2;

    /** How far one tier's drift may put the sum ahead of power, in bands. */
    public static final double DRIFT_AHEAD_BANDS = 0.2;

    /** Load is shed this much faster, since what is left when the target has gone works against the other tiers. */
    public static final double SHEDDING_HASTE = 2;

    /** Load is taken up this much faster while the reserve is being built. */
    public static final double RESERVE_HASTE = 3;

    /** And this much faster for a steady target. */
    public static final double STEADY_RESERVE_HASTE = 6;

    /** Power may trail a ramp by this long for the sake of the slow tiers, and still reach each target in time. */
    public static final double TRAILING_SECONDS = 1.5;

    /** At a jump, slow tiers go as far as leaves this many bands on their way when quick ones must have made up for them. */
    public static final double TAIL_BANDS = 1;

    /** Quick units must have made up for slow ones this long after a jump. */
    public static final double TAIL_SECONDS = 3;

    /** A tier within this share of its duty stays where it is. */
    public static final double DUTY_SLACK_SHARE = 0.25;

    /** Even a tier as quick as the others counts as lagging them by this much. */
    public static final double LEAST_LAG_SECONDS = 0.25;

    // ---- Sharing a move among units ----

    /** A unit's step in a small move, as a share of nameplate: well above its meter's noise, and within its ramp. */
    public static final double STRIDE = 0.14;

    /** A rationed unit is nearly full or off, since it may be switched off at any time, and changed only seldom. */
    public static final double RATIONED_STRIDE = 0.8;

    /** However small a move is, about this many units share it, so that the errors in what was learned cancel. */
    public static final double FEWEST_MOVED = 32;

    /** While opposed loads come off, every revision has a move. Sharing each so widely would use up the units' budgets. */
    public static final int FEWEST_UNWOUND = 3;

    /** And no more than one in so many of a tier's units. */
    public static final int UNITS_PER_UNWOUND = 8;

    /** How far the units of a tier are moved toward their fair shares in one round, in all, as a share of the band. */
    public static final double LEVELLING_BANDS = 0.25;

    /** One unit's errors in a step of this share of the band need not cancel, so a large log takes none smaller. */
    public static final double HARMLESS_STEP_BANDS = 0.05;

    /** Less than this share of the band is not worth a command. */
    public static final double LEAST_MOVE_BANDS = 0.004;

    /** A remainder of under this share of the band is left to the next tier or revision. */
    public static final double PRUDENT_BANDS = 0.2;

    /** A tier passes on this much of its move before it turns any unit against the others. */
    public static final double PASSED_ON_BANDS = 1;

    /** A setpoint this share of nameplate beyond usable power is lowered when it is renewed. */
    public static final double EXCESS_SHARE = 0.01;

    /** Lowering a rationed unit uses up its change, or takes it to zero. Its inverter clips this much by itself. */
    public static final double RATIONED_EXCESS_SHARE = 0.25;

    // ---- What hardware allows ----

    /** A unit that needs longer than this to wake or to reverse is no use to a plan until it has done so. */
    public static final double LONGEST_WAIT_SECONDS = 1.5;

    /** A minimum shows only once a unit has been asked for less, so loads keep above the largest that is sold. */
    public static final double PRUDENT_MIN_WATTS = 550;

    /** No minimum is more than this share of nameplate. */
    public static final double PRUDENT_MIN_SHARE = 0.12;

    /** The baseline wanders under a setpoint, and must not take the total under the minimum. */
    public static final double MIN_MARGIN = 1.1;

    /** The least setpoint that readies a unit, whatever its baseline. */
    public static final double WAKING_WATTS = 60;

    /** Ready units should have this many times the sold power. */
    public static final double READY_SHARE_OF_SOLD = 1.3;

    /** And this many times the target, which leaves enough to lose two makers at full activation. */
    public static final double READY_SHARE_OF_TARGET = 1.8;

    /** The most that the loads given in one round come to, as a share of the band. Nobody knows just when they come. */
    public static final double READYING_BANDS = 0.15;

    private SteeringTuning() {}
}
