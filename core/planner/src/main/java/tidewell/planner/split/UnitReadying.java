package tidewell.planner.split;

import static tidewell.planner.tuning.SteeringTuning.READYING_BANDS;
import static tidewell.planner.tuning.SteeringTuning.READY_SHARE_OF_SOLD;
import static tidewell.planner.tuning.SteeringTuning.READY_SHARE_OF_TARGET;

import java.util.BitSet;
import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.SetpointLeeway;
import tidewell.planner.survey.Survey;
import tidewell.planner.survey.Tier;
import tidewell.planner.survey.Totals;
import tidewell.planner.survey.UnitTable;

/**
 * Wakes units ahead of need, and takes them through their rest at zero, with a load too small to matter. It does so
 * only while the units that are ready could not carry all that is sold, with some to spare. The same load
 * shows whether idle units sleep at all. One serves one revision.
 */
public final class UnitReadying {
    /** This share of nameplate is well beyond a meter's noise. */
    private static final double TRYING_SHARE = 0.025;

    /** Cover can do without this share of the power, which spares its units a trial. */
    private static final double BEARABLE_UNTRIED_SHARE = 0.15;

    /** A pool at rest has no load to take off when sleepers wake. So those on their way have only the target, and this much. */
    private static final double PENDING_BANDS_AT_REST = 0.25;

    private static final double WORK_TRIES_SECONDS = 60;

    private final UnitTable table;
    private final SetpointLeeway leeway;
    private final int sign;
    private final double mostTryingWatts;
    private final boolean atRest;

    /** The units that are ready cannot carry the target, so any that can take the load is worth readying. */
    private final boolean fallsShort;

    private double netWatts;
    private double lackingWatts;
    private double budgetWatts;
    private double unforeseenWatts;
    private double restingWatts;
    private final double bandWatts;

    public UnitReadying(Survey survey, RecentTargets.Target target, double soldWatts) {
        table = survey.table;
        leeway = new SetpointLeeway(table);
        sign = target.watts >= 0 ? 1 : -1;
        atRest = target.watts == 0;
        netWatts = survey.allocatedWatts();
        lackingWatts = Math.max(READY_SHARE_OF_SOLD * soldWatts, READY_SHARE_OF_TARGET * Math.abs(target.watts))
                - survey.readySoonWatts(sign);
        fallsShort = Math.abs(target.watts) > survey.readySoonWatts(sign);
        // Work that begins before any unit is known to have been idle for long tries the units itself.
        boolean worthIt = atRest || survey.nowSeconds() > WORK_TRIES_SECONDS;
        mostTryingWatts = worthIt && survey.untriedShare() > BEARABLE_UNTRIED_SHARE ? target.bandWatts / 2 : 0;
        double roomWatts =
                Math.max(0, Math.abs(target.watts) - target.bandWatts) + PENDING_BANDS_AT_REST * target.bandWatts;
        budgetWatts = Math.min(READYING_BANDS * target.bandWatts, roomWatts - table.totals.watts(Totals.PENDING));
        bandWatts = target.bandWatts;
        restingWatts = table.totals.watts(Totals.RESTING);
        unforeseenWatts = table.totals.watts(Totals.UNFORESEEN);
    }

    /**
     * Units that were asked together wake together. Until one has shown when, their loads are turned against each other,
     * so that they come to nothing.
     */
    void balance(Tier tier, TierDraft draft) {
        for (int i = 0; i < draft.commanded.count(); i++) {
            int slot = draft.commanded.get(i);
            double setpointWatts = table.value(slot, UnitTable.SETPOINT_WATTS);
            if (leeway.isWaiting(slot)
                    && !table.is(slot, UnitTable.LOCKED)
                    && setpointWatts != 0
                    && !table.is(slot, UnitTable.EXAMINED)
                    && table.unit(slot).wakesUnforeseen()) {
                int side = setpointWatts > 0 ? 1 : -1;
                boolean turns = side * unforeseenWatts > 2 * Math.abs(setpointWatts);
                if (turns || leeway.waitsInVain(slot)) {
                    double watts = leeway.readyingWatts(slot, turns ? -side : side);
                    draft.change(slot, watts);
                    unforeseenWatts += watts - setpointWatts;
                }
            }
        }
    }

    /** Units that turned together end their rests together. Until one has shown when, only a band's worth keep a load. */
    void lighten(TierDraft draft) {
        for (int i = 0; i < draft.commanded.count() && sign * restingWatts > bandWatts; i++) {
            int slot = draft.commanded.get(i);
            double setpointWatts = table.value(slot, UnitTable.SETPOINT_WATTS);
            if (leeway.isWaiting(slot)
                    && sign * setpointWatts > 0
                    && !table.is(slot, UnitTable.LOCKED | UnitTable.EXAMINED)
                    && table.unit(slot).restsUnforeseen()) {
                double watts = leeway.faintWatts(slot, sign);
                draft.change(slot, watts);
                restingWatts += watts - setpointWatts;
            }
        }
    }

    /** At rest a trial is left on until its unit has started, and no other load goes to one that may be asleep. */
    void keepTrials(Tier tier, TierDraft draft) {
        if (!atRest || mostTryingWatts == 0) {
            return;
        }
        BitSet untried = table.among(tier.slots, UnitTable.UNTRIED);
        for (int slot = untried.nextSetBit(0); slot >= 0; slot = untried.nextSetBit(slot + 1)) {
            if (Math.abs(table.value(slot, UnitTable.SETPOINT_WATTS)) < 1.5 * Math.abs(tryingWatts(slot))) {
                draft.fix(slot);
            }
        }
    }

    /** Returns how far that moves the tier's level. */
    double wake(Tier tier, TierDraft draft) {
        double movedWatts = 0;
        int unready = sign > 0 ? UnitTable.UNREADY_UP : UnitTable.UNREADY_DOWN;
        BitSet wanted = table.among(
                tier.slots, (mostTryingWatts > 0 ? UnitTable.UNTRIED : 0) | (lackingWatts > 0 ? unready : 0));
        for (int slot = wanted.nextSetBit(0); slot >= 0 && budgetWatts > 0; slot = wanted.nextSetBit(slot + 1)) {
            boolean readies = lackingWatts > 0 && !leeway.isReady(slot, sign);
            double watts = readies ? leeway.readyingWatts(slot, sign) : tryingWatts(slot);
            if (watts != 0
                    && table.is(slot, UnitTable.IN_BUDGET)
                    && !table.is(slot, UnitTable.LOCKED)
                    && table.value(slot, UnitTable.SETPOINT_WATTS) == 0
                    && (readies && fallsShort ? 1 : 2) * Math.abs(watts) < leeway.usableWatts(slot, sign)) {
                // At rest, trials make up for each other.
                boolean turns = atRest && !readies && netWatts > 0 && 2 * watts < leeway.usableWatts(slot, -1);
                double shiftWatts = draft.change(slot, turns ? -watts : watts);
                netWatts += shiftWatts;
                movedWatts += atRest && !readies ? 0 : shiftWatts;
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
        double leastWatts = TRYING_SHARE * table.value(slot, UnitTable.NAMEPLATE_WATTS);
        double prudentWatts = Math.max(Math.abs(leeway.readyingWatts(slot, sign)), leastWatts);
        // A small pool's band has no room for a load that is above any likely minimum.
        double watts = prudentWatts < mostTryingWatts || table.value(slot, UnitTable.MIN_WATTS) > 0
                ? prudentWatts
                : leastWatts;
        return watts < mostTryingWatts ? sign * watts : 0;
    }
}
