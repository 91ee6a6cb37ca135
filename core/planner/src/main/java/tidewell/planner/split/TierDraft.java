package tidewell.planner.split;

import java.util.Arrays;
import java.util.BitSet;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.survey.Commands;
import tidewell.planner.survey.Holds;
import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.SetpointLeeway;
import tidewell.planner.survey.Slots;
import tidewell.planner.survey.UnitTable;

/** The commands of one tier while a {@link TierSplit} works on them.  */
final class TierDraft {

    private final UnitTable table;
    private final RecentTargets targets;
    private final Commands commands;
    private final Holds holds;
    private final SetpointLeeway leeway;

    /** In the order that they came in. */
    final Slots commanded = new Slots();

    /** A setpoint that is not changed is repeated to the watt, since a maker's limit would take any other for a change. */
    private final BitSet renewed = new BitSet();

    private final BitSet changed = new BitSet();
    private final BitSet fixed = new BitSet();
    private float[] newGoalWatts = {};

    TierDraft(UnitTable table, RecentTargets targets, Commands commands, Holds holds) {
        this.targets = targets;
        this.table = table;
        this.commands = commands;
        this.holds = holds;
        leeway = new SetpointLeeway(table);
    }

    void renew(int slot) {
        if (!renewed.get(slot)) {
            renewed.set(slot);
            commanded.add(slot);
        }
    }

    /** No more of this draft's moves go to the unit. */
    void fix(int slot) {
        fixed.set(slot);
    }

    boolean mayMove(int slot) {
        return leeway.mayMove(slot) && !fixed.get(slot);
    }

    /** Returns how far that moves the unit's goal. */
    double change(int slot, double watts) {
        double movedWatts = watts - goalWatts(slot);
        renew(slot);
        changed.set(slot);
        if (slot >= newGoalWatts.length) {
            newGoalWatts = Arrays.copyOf(newGoalWatts, table.room());
        }
        newGoalWatts[slot] = (float) watts;
        return movedWatts;
    }

    /**
     * Whether a deaf unit has been told in vain to turn to the target, and still has a load against it. It may be refusing
     * that direction, and would take its former one again.
     */
    boolean hasFailedToTurn(int slot) {
        if (!table.is(slot, UnitTable.DEAF)) {
            return false;
        }
        TrackedUnit unit = table.unit(slot);
        RecentTargets.Target target = targets.newest();
        return target.isOpposedBy(table.value(slot, UnitTable.SETPOINT_WATTS))
                && !target.isOpposedBy(unit.commands.newestWatts(unit.link.sentSeconds()));
    }

    boolean isCommanded(int slot) {
        return renewed.get(slot);
    }

    /** Adds the units that get a command to these. */
    BitSet orCommanded(BitSet slots) {
        slots.or(renewed);
        return slots;
    }

    double goalWatts(int slot) {
        return changed.get(slot) ? newGoalWatts[slot] : table.value(slot, UnitTable.GOAL_WATTS);
    }

    /** Adds the commands to the revision, and returns the change in the sum of the tier's setpoints. */
    double send(double nowSeconds) {
        double changeWatts = 0;
        for (int i = 0; i < commanded.count(); i++) {
            int slot = commanded.get(i);
            int oldWatts = (int) table.value(slot, UnitTable.SETPOINT_WATTS);
            int watts = changed.get(slot)
                    ? (int) Math.rint(newGoalWatts[slot] / table.value(slot, UnitTable.GAIN))
                    : oldWatts;
            assert watts == 0 || watts == oldWatts || !table.is(slot, UnitTable.LOCKED);
            commands.add(slot, watts, holds.seconds(slot, nowSeconds));
            changeWatts += watts - (double) oldWatts;
        }
        commanded.clear();
        renewed.clear();
        changed.clear();
        fixed.clear();
        return changeWatts;
    }
}
