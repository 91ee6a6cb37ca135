package tidewell.planner.split;

import java.util.BitSet;
import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Survey;
import tidewell.planner.survey.Tier;
import tidewell.planner.survey.Totals;
import tidewell.planner.survey.UnitTable;

/**
 * Gives small loads to units that the pool's work has not shown to follow, and leaves them on until they have. All of it may
 * fail to come, or come at any moment, so it is kept to a part of the band. One serves one revision.
 *
 * <p>A pool at rest gives none. Its proof has no room for them, and other units would be paid to cancel them.
 */
public final class ExamLoads {
    private static final double MOST_BANDS = 0.25;

    /** Loads are taken off again if the band shrinks until they have this much of it. */
    private static final double BEARABLE_BANDS = 0.4;

    private final UnitTable table;
    private final double bandWatts;
    private final boolean atRest;
    private double loadWatts;

    public ExamLoads(Survey survey, RecentTargets.Target target) {
        table = survey.table;
        bandWatts = target.bandWatts;
        atRest = Math.abs(target.watts) <= bandWatts;
        loadWatts = table.totals.watts(Totals.EXAMS);
    }

    /** Returns how far that moves the tier's level. */
    double begin(Tier tier, TierDraft draft) {
        double movedWatts = 0;
        BitSet wanted = table.among(tier.slots, atRest ? 0 : UnitTable.UNEXAMINED);
        for (int slot = wanted.nextSetBit(0); slot >= 0; slot = wanted.nextSetBit(slot + 1)) {
            if (table.is(slot, UnitTable.IN_BUDGET) && !table.is(slot, UnitTable.LOCKED)) {
                double watts = table.unit(slot).examWatts();
                if (loadWatts + Math.abs(watts) < MOST_BANDS * bandWatts) {
                    loadWatts += Math.abs(watts);
                    double shiftWatts = draft.change(slot, watts);
                    // What is above its ceiling is in no forecast.
                    movedWatts += Math.abs(watts) <= table.unit(slot).usableWatts(watts > 0 ? 1 : -1) ? shiftWatts : 0;
                    draft.fix(slot);
                }
            }
        }
        return movedWatts;
    }

    /** The same. */
    double release(Tier tier, TierDraft draft) {
        double movedWatts = 0;
        BitSet loaded = table.among(tier.slots, loadWatts > BEARABLE_BANDS * bandWatts ? UnitTable.EXAMINED : 0);
        for (int slot = loaded.nextSetBit(0);
                slot >= 0 && loadWatts > BEARABLE_BANDS * bandWatts;
                slot = loaded.nextSetBit(slot + 1)) {
            if (table.is(slot, UnitTable.IN_BUDGET)) {
                loadWatts -= Math.abs(table.value(slot, UnitTable.SETPOINT_WATTS));
                movedWatts += draft.change(slot, 0);
            }
        }
        return movedWatts;
    }
}
