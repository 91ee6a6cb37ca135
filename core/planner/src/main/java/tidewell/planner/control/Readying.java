package tidewell.planner.control;

import static tidewell.planner.control.Tuning.READYING_BANDS;
import static tidewell.planner.control.Tuning.READY_SHARE_OF_SOLD;
import static tidewell.planner.control.Tuning.READY_SHARE_OF_TARGET;

/**
 * Wakes units ahead of need, and takes them through their rest at zero, with a load too small to matter. It does so
 * only while the units that are ready could not carry all that is sold, with some to spare. One serves one revision.
 */
final class Readying {

    private final UnitTable table;
    private final Leeway leeway;
    private final int sign;
    private double lackingWatts;
    private double budgetWatts;

    Readying(Survey survey, Targets.Target target, double soldWatts) {
        table = survey.table;
        leeway = new Leeway(table);
        sign = target.watts >= 0 ? 1 : -1;
        lackingWatts = Math.max(
                        READY_SHARE_OF_SOLD * soldWatts,
                        soldWatts > 0 ? READY_SHARE_OF_TARGET * Math.abs(target.watts) : 0)
                - survey.readySoonWatts(sign);
        budgetWatts = READYING_BANDS * target.bandWatts;
    }

    /** Returns how far that moves the tier's level. */
    double wake(Tier tier, Draft draft) {
        double movedWatts = 0;
        for (int row = 0; row < tier.count && lackingWatts > 0 && budgetWatts > 0; row++) {
            int slot = tier.slots[row];
            double watts = leeway.readyingWatts(slot, sign);
            if (!leeway.isReady(slot, sign)
                    && tier.is(row, Tier.IN_BUDGET)
                    && !tier.is(row, Tier.LOCKED)
                    && table.value(slot, UnitTable.SETPOINT_WATTS) == 0
                    && 2 * Math.abs(watts) < leeway.usableWatts(slot, sign)) {
                movedWatts += draft.change(row, watts);
                lackingWatts -= leeway.usableWatts(slot, sign);
                budgetWatts -= Math.abs(watts);
            }
        }
        return movedWatts;
    }
}
