package tidewell.planner.survey;

import static tidewell.planner.tuning.BoundTuning.LATE_SECONDS;
import static tidewell.planner.tuning.BoundTuning.LINGERING_SHARE;
import static tidewell.planner.tuning.BoundTuning.READ_SHARE;
import static tidewell.planner.tuning.BoundTuning.STALLED_SWING_SHARE;
import static tidewell.planner.tuning.BoundTuning.SWING_SHARE;
import static tidewell.planner.tuning.BoundTuning.UNCORRECTED_SHARE;

import java.util.List;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.tuning.PoolSizes;
import tidewell.planner.tuning.SteeringTuning;

/**
 * What orders that no reading has shown may bring beyond the sum of the setpoints, in one direction. Errors that a whole kind
 * shares add up, and those of single units add as squares. See journal/decisions/worst-case-of-a-move.md.
 */
public final class UnreadPower {

    /** A larger log is judged by an even sample of so many units, so that a revision's cost does not grow with it. */
    private static final int MOST_UNITS = 512;

    private static final int IN_DOUBT =
            UnitTable.MOVING | UnitTable.WAITING | UnitTable.FELL_SHORT | UnitTable.ON_PROBATION;

    private final UnitTable table;
    private final int sign;
    private final boolean atLimit;
    private final int stride;
    private final double leastUnmeasuredShare;
    private double sharedWatts;
    private double squareWatts;

    /**
     * As it is once these commands have left.
     *
     * @param atLimit the target was cut to an award, which leaves no room for errors that mostly cancel
     */
    public UnreadPower(Survey survey, int sign, boolean atLimit, Commands commands) {
        this.atLimit = atLimit;
        table = survey.table;
        this.sign = sign;
        leastUnmeasuredShare = table.rows() <= PoolSizes.TINY && survey.quickUnits() == 0 ? UNCORRECTED_SHARE : 0;
        stride = strideOf(table);
        for (int slot = 0; slot < table.rows(); slot += stride) {
            if (!table.is(slot, UnitTable.STEERED)) {
                addAbsent(slot, survey.nowSeconds());
            } else if (commands.has(slot) || !isRead(slot)) {
                addSteered(slot, commands);
            } else {
                addOpposed(slot);
            }
        }
    }

    /** The share of every rise that counts in a log of these units, however well they have been measured. */
    public static double leastSwingShare(List<TrackedUnit> units) {
        boolean uncorrected = units.size() <= PoolSizes.TINY && units.stream().allMatch(RowWriter::isSeldomHeard);
        return uncorrected ? UNCORRECTED_SHARE * SWING_SHARE : 0;
    }

    private static int strideOf(UnitTable table) {
        return Math.max(1, Math.ceilDiv(table.rows(), MOST_UNITS));
    }

    /** The share of the steered units' power whose response is still a guess. */
    public static double unmeasuredShare(UnitTable table) {
        double unmeasuredWatts = 0;
        double allWatts = 0;
        for (int slot = 0, stride = strideOf(table); slot < table.rows(); slot += stride) {
            if (table.is(slot, UnitTable.STEERED)) {
                double watts = table.value(slot, UnitTable.UP_WATTS) + table.value(slot, UnitTable.DOWN_WATTS);
                unmeasuredWatts += table.unit(slot).kind.unmeasuredShare() * watts;
                allWatts += watts;
            }
        }
        return unmeasuredWatts / Math.max(1, allWatts);
    }

    private boolean isRead(int slot) {
        return !table.is(slot, IN_DOUBT)
                && Math.abs(table.value(slot, UnitTable.GOAL_WATTS) - table.value(slot, UnitTable.ANCHOR_WATTS))
                        < READ_SHARE * table.value(slot, UnitTable.NAMEPLATE_WATTS);
    }

    private void addSteered(int slot, Commands commands) {
        TrackedUnit unit = table.unit(slot);
        if (unit.hasStopped()) {
            // It says so itself, and StandingOrders allows for its return.
            return;
        }
        double setWatts = Math.max(0, sign * commands.wattsOr(slot, table.value(slot, UnitTable.SETPOINT_WATTS)));
        double readWatts = sign * unit.delivery.watts();
        // An earlier, higher order may still be in its dead time.
        double orderedWatts = unit.commands.furthestWatts(sign, unit.delivery.seconds() - lateSeconds(unit));
        double mostWatts = Math.max(Math.max(setWatts, readWatts), orderedWatts);
        double offWatts = mostWatts - setWatts;
        if (table.is(slot, UnitTable.WAITING | UnitTable.FELL_SHORT)) {
            // It seems to stand, but may have set out since it was read.
            double believedWatts = Math.max(0, sign * unit.watts());
            double unseenWatts = Math.clamp(mostWatts - believedWatts, 0, offWatts);
            sharedWatts += unseenWatts
                    + (table.is(slot, UnitTable.SELDOM_HEARD) ? STALLED_SWING_SHARE : swingShare(unit))
                            * Math.max(0, mostWatts - believedWatts);
            offWatts -= unseenWatts;
        } else if (setWatts > 0) {
            sharedWatts += swingShare(unit) * Math.max(0, unit.response.gain() * setWatts - readWatts);
        }
        if (mayOutlastACut(unit)) {
            addOutlasting(offWatts);
        } else {
            addAlone(LINGERING_SHARE * offWatts);
        }
        if (!commands.has(slot)) {
            addOpposed(slot);
        }
    }

    /** Its link is failing, or it was too slow for its order and only a late meter can tell when it turns back. */
    private boolean mayOutlastACut(TrackedUnit unit) {
        return table.is(unit.slot, UnitTable.ON_PROBATION)
                || unit.link.latencySeconds() > LATE_SECONDS
                || (table.is(unit.slot, UnitTable.FELL_SHORT) && table.is(unit.slot, UnitTable.SELDOM_HEARD));
    }

    /** Many units peak at different times, so their sum swings only as their mean does. Prompt meters learn that too low. */
    private double swingShare(TrackedUnit unit) {
        boolean late = table.is(unit.slot, UnitTable.SELDOM_HEARD);
        boolean few = table.rows() <= PoolSizes.TINY;
        return Math.max(
                late || few ? SWING_SHARE * Math.max(leastUnmeasuredShare, unit.kind.unmeasuredShare()) : 0,
                (late && !few && !atLimit ? 1 : SteeringTuning.OVERSHOOT_MARGIN)
                        * table.value(unit.slot, UnitTable.OVERSHOOT));
    }

    /** A load the other way that cannot be changed now comes off all at once, and sooner than others can make room. */
    private void addOpposed(int slot) {
        if (!table.is(slot, UnitTable.IN_BUDGET) || table.is(slot, UnitTable.LOCKED)) {
            addAlone(Math.max(0, -sign * table.value(slot, UnitTable.SETPOINT_WATTS)));
        }
    }

    private void addAbsent(int slot, double nowSeconds) {
        if (!table.is(slot, UnitTable.SPENT)) {
            TrackedUnit unit = table.unit(slot);
            double orderedWatts = unit.commands.furthestWatts(sign, nowSeconds - lateSeconds(unit));
            addOutlasting(Math.max(0, orderedWatts - (atLimit ? 0 : timedWatts(unit, nowSeconds))));
        }
    }

    /**
     * The load that a silent unit is presumed to have. It ends at a known time, which the forecast has. That is not so on
     * a link that comes and goes, or once the unit has been asked for more in case it hears.
     */
    private double timedWatts(TrackedUnit unit, double nowSeconds) {
        int order = unit.commands.lastAppliedBefore(unit.cutSeconds);
        double endSeconds = unit.commands.endSeconds(order);
        boolean askedAgain = endSeconds < nowSeconds + Survey.TAKES_EFFECT_SECONDS
                && unit.commands.newestWatts(nowSeconds) != 0
                && unit.commands.newestEndSeconds() > endSeconds + SilentUnitPresumption.SAME_END_SECONDS;
        return askedAgain || table.is(unit.slot, UnitTable.DEAF) || unit.link.hasFailedLately(nowSeconds)
                ? 0
                : Math.max(0, sign * unit.commands.watts(order));
    }

    /** Links fail together, so the loads behind them outlast their presumed ends together. Only many small ones end evenly. */
    private void addOutlasting(double watts) {
        if (watts > table.largeWatts()) {
            sharedWatts += watts;
        } else {
            addAlone(watts);
        }
    }

    /** How long after its expected end an order may still show. */
    private double lateSeconds(TrackedUnit unit) {
        boolean slowLink = table.is(unit.slot, UnitTable.DEAF | UnitTable.ON_PROBATION);
        return unit.response.deadSeconds() + LATE_SECONDS + (slowLink ? unit.link.fenceSeconds() : 0);
    }

    private void addAlone(double watts) {
        squareWatts += watts * watts;
    }

    /** It is positive. */
    public double watts() {
        return stride * sharedWatts + Math.sqrt(stride * squareWatts);
    }
}
