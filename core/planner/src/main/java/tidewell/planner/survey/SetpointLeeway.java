package tidewell.planner.survey;

import static tidewell.planner.tuning.SteeringTuning.LONGEST_WAIT_SECONDS;
import static tidewell.planner.tuning.SteeringTuning.MIN_MARGIN;
import static tidewell.planner.tuning.SteeringTuning.PRUDENT_MIN_SHARE;
import static tidewell.planner.tuning.SteeringTuning.PRUDENT_MIN_WATTS;
import static tidewell.planner.tuning.SteeringTuning.WAKING_WATTS;

/**
 * Which setpoints one unit's hardware allows now. It may be asleep, face a long rest at zero, have changed too lately
 * for its maker's limit, do nothing under a minimum power, or take only whole steps.
 */
public final class SetpointLeeway {
    /** This much of its usable power is within a unit's rating, so a split need not fetch the unit to see that. */
    private static final double SURELY_RATED_SHARE = 0.95;

    private final UnitTable table;

    public SetpointLeeway(UnitTable table) {
        this.table = table;
    }

    /** Whether a unit that stays at zero for so long is only readied, and given no load to speak of. */
    public static boolean isLong(double stallSeconds) {
        return stallSeconds > LONGEST_WAIT_SECONDS;
    }

    /** The usable power that a unit can give without a long wait. */
    public double reachWatts(int slot, int sign) {
        return isReady(slot, sign) ? usableWatts(slot, sign) : 0;
    }

    public double usableWatts(int slot, int sign) {
        return table.is(slot, UnitTable.SPARED) ? 0 : utmostWatts(slot, sign);
    }

    /** The same if the pool needs it, though it is {@linkplain Sparing spared} now. */
    double utmostWatts(int slot, int sign) {
        return table.value(slot, sign > 0 ? UnitTable.UP_WATTS : UnitTable.DOWN_WATTS);
    }

    public boolean isReady(int slot, int sign) {
        return !table.is(slot, sign > 0 ? UnitTable.UNREADY_UP : UnitTable.UNREADY_DOWN);
    }

    /** The flags that say so, and that it waits, from the rest of its row. */
    static int flags(UnitTable table, int slot) {
        if (isLong(table.value(slot, UnitTable.WAKE_SECONDS))) {
            return UnitTable.WAITING | UnitTable.UNREADY_UP | UnitTable.UNREADY_DOWN;
        }
        double totalWatts = table.value(slot, UnitTable.BASELINE_WATTS) + table.value(slot, UnitTable.GOAL_WATTS);
        if (!isLong(table.value(slot, UnitTable.REST_SECONDS)) || totalWatts == 0) {
            return 0;
        }
        return totalWatts < 0 ? UnitTable.UNREADY_UP : UnitTable.UNREADY_DOWN;
    }

    /** It is asleep, or on its way out of a sleep or a rest. */
    public boolean isWaiting(int slot) {
        return table.is(slot, UnitTable.WAITING);
    }

    /** Its budget has room for a move, and nothing keeps its load as it is. */
    public boolean mayMove(int slot) {
        return (table.flags(slot) & (UnitTable.IN_BUDGET | UnitTable.WAITING | UnitTable.EXAMINED))
                == UnitTable.IN_BUDGET;
    }

    /** It has a large load that would come at a time that nobody knows well. */
    public boolean waitsInVain(int slot) {
        double setpointWatts = table.value(slot, UnitTable.SETPOINT_WATTS);
        return isWaiting(slot)
                && Math.abs(setpointWatts) > 2 * Math.abs(readyingWatts(slot, setpointWatts > 0 ? 1 : -1));
    }

    /**
     * The least goal that wakes a unit, and puts its total power on the side of the sign. Under a minimum it would doze
     * off again, and no meter would show that it had woken.
     */
    public double readyingWatts(int slot, int sign) {
        double totalWatts = MIN_MARGIN * Math.max(prudentMinWatts(slot), table.value(slot, UnitTable.MIN_WATTS));
        return goalOnSide(slot, sign, totalWatts);
    }

    /** The same, if it need only keep its rest going, and no meter need show the end of that. */
    public double faintWatts(int slot, int sign) {
        return goalOnSide(slot, sign, WAKING_WATTS);
    }

    private double goalOnSide(int slot, int sign, double totalWatts) {
        return sign * Math.max(WAKING_WATTS, totalWatts - sign * table.value(slot, UnitTable.BASELINE_WATTS));
    }

    /**
     * The goal nearest to a wanted one that keeps clear of the unit's minimum, and to its steps.
     *
     * @param prudent whether to keep clear of a minimum that it may have, too
     */
    public double nearestWatts(int slot, double wantedWatts, boolean prudent) {
        return onStepWatts(slot, clearOfMinimumWatts(slot, wantedWatts, prudent));
    }

    /**
     * The nearest goal whose setpoint is within the unit's rating, and a whole number of steps. Rounding takes none beyond
     * its usable power.
     */
    public double onStepWatts(int slot, double goalWatts) {
        int sign = goalWatts > 0 ? 1 : -1;
        if (!table.is(slot, UnitTable.STEPPED) && sign * goalWatts < SURELY_RATED_SHARE * utmostWatts(slot, sign)) {
            return goalWatts;
        }
        double ratedWatts =
                table.value(slot, UnitTable.GAIN) * table.unit(slot).charge.ratedWatts(sign);
        double stepWatts = table.is(slot, UnitTable.STEPPED) ? table.unit(slot).stepWatts() : 0;
        if (stepWatts == 0) {
            return sign * Math.min(sign * goalWatts, ratedWatts);
        }
        double givenWatts = stepWatts * table.value(slot, UnitTable.GAIN);
        double mostSteps = Math.floor((Math.min(ratedWatts, usableWatts(slot, sign)) + 0.5) / givenWatts);
        return sign * givenWatts * Math.min(Math.rint(sign * goalWatts / givenWatts), mostSteps);
    }

    /** Zero, the wanted goal, or an edge. */
    private double clearOfMinimumWatts(int slot, double wantedWatts, boolean prudent) {
        double leastWatts = MIN_MARGIN * table.value(slot, UnitTable.MIN_WATTS);
        if (prudent) {
            leastWatts = Math.max(leastWatts, prudentMinWatts(slot));
        }
        if (wantedWatts == 0 || Math.abs(totalWatts(slot, wantedWatts)) >= leastWatts) {
            return wantedWatts;
        }
        int sign = wantedWatts > 0 ? 1 : -1;
        double baselineWatts = sign * table.value(slot, UnitTable.BASELINE_WATTS);
        double belowWatts = Math.max(0, -leastWatts - baselineWatts);
        double aboveWatts = leastWatts - baselineWatts;
        boolean above = aboveWatts <= usableWatts(slot, sign) && 2 * Math.abs(wantedWatts) > belowWatts + aboveWatts;
        return sign * (above ? aboveWatts : belowWatts);
    }

    private double prudentMinWatts(int slot) {
        return Math.min(PRUDENT_MIN_WATTS, PRUDENT_MIN_SHARE * table.value(slot, UnitTable.NAMEPLATE_WATTS));
    }

    private double totalWatts(int slot, double goalWatts) {
        return table.value(slot, UnitTable.BASELINE_WATTS) + goalWatts;
    }
}
