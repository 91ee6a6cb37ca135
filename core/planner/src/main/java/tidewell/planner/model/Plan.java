package tidewell.planner.model;

import tidewell.protocol.log.Setpoints;

/**
 * A split of the target in force. Allocated, held and short sum to the target, well within its band.
 *
 * @param setpoints for the units that change or need a refresh
 * @param allocatedWatts the sum of the setpoints in force on answering units, these included
 * @param heldWatts what silent units are expected still to deliver
 * @param shortWatts the rest of the target if that is outside the band, and otherwise 0. It has the opposite sign
 *     when setpoints run ahead of the target, for slow or weak units: only the outlook says that power is lacking
 * @param ifHeardWatts what units have been told beyond both. It is in force only if they hear, or is about to end
 * @param unknownWatts the nameplates of the units that may be under a command which this planner never saw
 */
public record Plan(
        Setpoints setpoints,
        long allocatedWatts,
        long heldWatts,
        long shortWatts,
        long ifHeardWatts,
        long unknownWatts) {
    /** No unit is silent with other orders than it is expected to follow. */
    public Plan(Setpoints setpoints, long allocatedWatts, long heldWatts, long shortWatts) {
        this(setpoints, allocatedWatts, heldWatts, shortWatts, 0, 0);
    }

    /** The same sums. */
    public Plan with(Setpoints others) {
        return new Plan(others, allocatedWatts, heldWatts, shortWatts, ifHeardWatts, unknownWatts);
    }

    public Plan withUnknown(long watts) {
        return new Plan(setpoints, allocatedWatts, heldWatts, shortWatts, ifHeardWatts, watts);
    }

    /** Commands no unit, so all of this power is short. */
    public static Plan nothingOf(long watts) {
        return new Plan(Setpoints.getDefaultInstance(), 0, 0, watts);
    }
}
