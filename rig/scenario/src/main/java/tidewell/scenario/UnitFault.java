package tidewell.scenario;

import tidewell.common.Default;
import tidewell.common.Range;

/**
 * What an event does to units. Each record is also the syntax: its name goes under {@code do}, and its components are
 * keys.
 */
public sealed interface UnitFault {
    /** An instant has no length, so {@code for_s} does not apply. */
    default boolean isInstant() {
        return this instanceof Drain || this instanceof Replay;
    }

    /** Whether a unit's power may fall at once as it begins, with no ramp. */
    default boolean cutsPower() {
        return this instanceof Trip || this instanceof InverterTrip || this instanceof Derate || this instanceof Drain;
    }

    /** Up is from the unit to the dispatcher. */
    enum Direction {
        BOTH,
        UP,
        DOWN;

        public boolean up() {
            return this != DOWN;
        }

        public boolean down() {
            return this != UP;
        }
    }

    /** Messages vanish and sockets stay open. */
    record Silence(@Default("both") Direction direction) implements UnitFault {}

    /** Sockets close, and at the end all the units come back at once. */
    record Disconnect() implements UnitFault {}

    /** The units lose power, and reboot with what they had saved. */
    record Trip() implements UnitFault {}

    /** The agents die, and start again with what they had saved. Their inverters go on until their own timers end. */
    record AgentDies() implements UnitFault {}

    /** The inverters stop and forget their setpoints. Their agents run on, and see it after so long. */
    record InverterTrip(@Default("0.3") @Range double seenAfterSeconds) implements UnitFault {}

    record Delay(
            @Range double delaySeconds, @Default("both") Direction direction) implements UnitFault {}

    /** Reports repeat the last charge level and availability. Metered power stays true. */
    record Freeze() implements UnitFault {}

    /** True power limits fall to this share of nameplate. */
    record Derate(@Range(max = 100) double toPct) implements UnitFault {}

    /** True charge jumps to this level. */
    record Drain(@Range(max = 100) double toPct) implements UnitFault {}

    /** The commands sent in the 2 s up to this long ago are handed to the units again. */
    record Replay(@Range double ageSeconds) implements UnitFault {}

    /** A cloud repeats one whole reading, meter included, with fresh timestamps. */
    record Repeat() implements UnitFault {}

    /** The charge report sticks, while the other readings stay true. */
    record StuckCharge() implements UnitFault {}

    /** One report in each period gives this wild charge level. */
    record JumpCharge(
            @Default("0") @Range(max = 100) double toPct,
            @Default("5") @Range(min = 0.1) double everySeconds) implements UnitFault {}

    /** Charge and limits read zero in place of unknown. */
    record ZeroReadings() implements UnitFault {}

    /** The meter is multiplied by this factor: -1 is a wrong sign, 0.001 a wrong unit and 1.08 a bias. */
    record Misscale(@Range(min = -1e6, max = 1e6) double factor) implements UnitFault {}

    /** One report in each period meters a wild power. */
    record MeterBlip(@Default("5") @Range(min = 0.1) double everySeconds) implements UnitFault {}

    /** Commands are acknowledged, but the inverter does not follow them. */
    record Ignore() implements UnitFault {}

    /** The agents lose the link to their inverters, which go on as they were. Reports come with no readings. */
    record InverterLost() implements UnitFault {}

    /** With no setpoint, the units draw this share of their nameplate beyond their baseline. */
    record Standby(@Default("0.5") @Range(max = 100) double drawPct) implements UnitFault {}

    /** Whatever they are told, the units deliver this share of their nameplate. It is negative if they charge. */
    record OwnPower(@Range(min = -100, max = 100) double toPct) implements UnitFault {}

    /** Charge and limits are this old when they are reported. Metered power stays prompt. */
    record LateCharge(@Range double delaySeconds) implements UnitFault {}

    /** The owners take their batteries back, and the reports say so. */
    record Withdraw() implements UnitFault {}

    /** Reports come without their delivery records, which pile up on the units. */
    record WithholdRecords() implements UnitFault {}

    /** The owners keep this much charge for backup. */
    record Backup(@Range(max = 100) double toPct) implements UnitFault {}

    /** The link goes down and up again, over and over. */
    record Flap(@Default("3") @Range(min = 0.1) double everySeconds) implements UnitFault {}

    /** The cloud passes each unit one command in each period. */
    record Throttle(@Default("3") @Range(min = 0.1) double everySeconds) implements UnitFault {}
}
