package tidewell.planner.control;

import static tidewell.planner.control.Tuning.READYING_BANDS;
import static tidewell.planner.control.Tuning.READY_SHARE_OF_SOLD;
import static tidewell.planner.control.Tuning.READY_SHARE_OF_TARGET;

/**
 * Wakes units ahead of need, and takes them through their rest at zero, with a load too small to matter. It does so
 * only while the units that are ready could not carry all that is sold, with some to spare. The same load
 * shows whether idle units sleep at all. One serves one revision.
 */
final class Readying {
    /** This share of nameplate is well beyond a meter's noise. */
    private static final double TRYING_SHARE = 0.025;

    /** Cover can do without this share of the power, which spares its units a trial. */
    private static final double BEARABLE_UNTRIED_SHARE = 0.15;

    /** A pool at rest has no load to take off when sleepers wake, so those on their way may have only this much. */
    private static final double PENDING_BANDS_AT_REST = 0.25;

    private final UnitTable table;
    private final Leeway leeway;
    private final int sign;
    private final double mostTryingWatts;
    private double lackingWatts;
    private double budgetWatts;
    private double unforeseenWatts;

    Readying(Survey survey, Targets.Target target, double soldWatts) {
        table = survey.table;
        leeway = new Leeway(table);
        sign = target.watts >= 0 ? 1 : -1;
        lackingWatts = Math.max(READY_SHARE_OF_SOLD * soldWatts, READY_SHARE_OF_TARGET * Math.abs(target.watts))
                - survey.readySoonWatts(sign);
        mostTryingWatts = survey.untriedShare() > BEARABLE_UNTRIED_SHARE ? target.bandWatts / 2 : 0;
        budgetWatts = READYING_BANDS * target.bandWatts;
        if (Math.abs(target.watts) <= target.bandWatts) {
            budgetWatts = Math.min(budgetWatts, PENDING_BANDS_AT_REST * target.bandWatts - survey.pendingWatts());
        }
        unforeseenWatts = survey.unforeseenWatts();
    }

    /**
     * Units that were asked together wake together. Until one has shown when, their loads are turned against each other,
     * so that they come to nothing.
     */
    void balance(Tier tier, Draft draft) {
        for (int i = 0; i < draft.commandedCount(); i++) {
            int row = draft.commandedRow(i);
            int slot = tier.slots[row];
            double setpointWatts = table.value(slot, UnitTable.SETPOINT_WATTS);
            if (leeway.isWaiting(slot)
                    && !tier.is(row, Tier.LOCKED)
                    && setpointWatts != 0
                    && table.unit(slot).wakesUnforeseen()) {
                int side = setpointWatts > 0 ? 1 : -1;
                boolean turns = side * unforeseenWatts > 2 * Math.abs(setpointWatts);
                if (turns || leeway.waitsInVain(slot)) {
                    double watts = leeway.readyingWatts(slot, turns ? -side : side);
                    draft.change(row, watts);
                    unforeseenWatts += watts - setpointWatts;
                }
            }
        }
    }

    /** Returns how far that moves the tier's level. */
    double wake(Tier tier, Draft draft) {
        double movedWatts = 0;
        for (int row = 0; row < tier.count && budgetWatts > 0; row++) {
            int slot = tier.slots[row];
            boolean readies = lackingWatts > 0 && !leeway.isReady(slot, sign);
            double watts = readies ? leeway.readyingWatts(slot, sign) : tryingWatts(slot);
            if (watts != 0
                    && tier.is(row, Tier.IN_BUDGET)
                    && !tier.is(row, Tier.LOCKED)
                    && table.value(slot, UnitTable.SETPOINT_WATTS) == 0
                    && 2 * Math.abs(watts) < leeway.usableWatts(slot, sign)) {
                movedWatts += draft.change(row, watts);
                lackingWatts -= readies ? leeway.usableWatts(slot, sign) : 0;
                budgetWatts -= Math.abs(watts);
            }
        }
        return movedWatts;
    }

    /** A load that the unit's meter can show, or 0 if it needs no trial or that would be too much of the band. */
    private double tryingWatts(int slot) {
        if (!table.is(slot, UnitTable.UNTRIED)) {
            return 0;
        }
        double watts = Math.max(
                Math.abs(leeway.readyingWatts(slot, sign)),
                TRYING_SHARE * table.value(slot, UnitTable.NAMEPLATE_WATTS));
        return watts < mostTryingWatts ? sign * watts : 0;
    }
}
