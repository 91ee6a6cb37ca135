package tidewell.planner.split;

import static tidewell.planner.tuning.SteeringTuning.EXCESS_SHARE;
import static tidewell.planner.tuning.SteeringTuning.FEWEST_MOVED;
import static tidewell.planner.tuning.SteeringTuning.FEWEST_UNWOUND;
import static tidewell.planner.tuning.SteeringTuning.HARMLESS_STEP_BANDS;
import static tidewell.planner.tuning.SteeringTuning.LEAST_MOVE_BANDS;
import static tidewell.planner.tuning.SteeringTuning.LEVELLING_BANDS;
import static tidewell.planner.tuning.SteeringTuning.PASSED_ON_BANDS;
import static tidewell.planner.tuning.SteeringTuning.PRUDENT_BANDS;
import static tidewell.planner.tuning.SteeringTuning.PRUDENT_MIN_WATTS;
import static tidewell.planner.tuning.SteeringTuning.RATIONED_EXCESS_SHARE;
import static tidewell.planner.tuning.SteeringTuning.RATIONED_STRIDE;
import static tidewell.planner.tuning.SteeringTuning.STRIDE;
import static tidewell.planner.tuning.SteeringTuning.UNITS_PER_UNWOUND;

import java.util.BitSet;
import tidewell.planner.steer.LoadBounds;
import tidewell.planner.survey.Commands;
import tidewell.planner.survey.Holds;
import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.SetpointLeeway;
import tidewell.planner.survey.Survey;
import tidewell.planner.survey.Tier;
import tidewell.planner.survey.UnitTable;

/**
 * Shares a tier's move among its units. Each unit has a fair share of the tier's level, by its usable power and energy.
 * A small move goes to a few units in turn, each of which steps past its share, so that most need no command. A large
 * move goes to all.
 */
public final class TierSplit {

    /** No unit has more usable power, even with its baseline at the other limit. */
    private static final double MOST_USABLE_NAMEPLATES = 2;

    /** A large unit may stop later than its substitutes start. Its load beyond so many bands waits for the next forecast. */
    private static final double UNAWAITED_BANDS = 0.45;

    /** While so many units are in trouble, even a large log takes small steps, which are made a little sooner. */
    private static final double TROUBLED_SHARE = 0.05;

    /** What a revision does besides its move. */
    public enum Upkeep {
        /** It renews only the holds that cannot wait. */
        OVERDUE,
        /** It renews all that are due before the next round. */
        RENEWALS,
        /** It renews those, and levels the units. */
        ROUND
    }

    /** How far a unit may be taken. Each is tried only for what those before it could not place. */
    private enum Limit {
        /** Zero, if it works against its tier. */
        REST,
        FAIR_SHARE,
        /** Its usable power, but never against the tier. */
        OWN_SIDE,
        ANY
    }

    /**
     * @param setpointWatts the change in the sum of the tier's setpoints
     * @param leftWatts the part of the move that the units' hardware did not allow
     */
    public record Outcome(double setpointWatts, double leftWatts) {}

    private final Survey survey;
    private final UnitTable table;
    private final SetpointLeeway leeway;
    private final TierDraft draft;
    private final LoadBounds bounds;
    private final BitSet found = new BitSet();

    // The tier in hand, and its fair shares at its new level.
    private Tier tier = new Tier(Tier.Kind.FREE, 0);
    private WaterFill fill = new WaterFill(0, 0);
    private int levelSign;
    private double strideShare;
    private double bandWatts;
    private double fewestMoved;
    private boolean inWholeSteps;
    private boolean unwinds;
    private int onlySign;

    /** The load that is taken off its suspended and retired units. */
    private double dismissedWatts;

    public TierSplit(Survey survey, RecentTargets targets, Commands commands, Holds holds, LoadBounds bounds) {
        this.bounds = bounds;
        this.survey = survey;
        table = survey.table;
        leeway = new SetpointLeeway(table);
        draft = new TierDraft(table, targets, commands, holds);
    }

    /**
     * @param last whether no tier follows that could take up what this one leaves
     * @param unwoundShare see {@code LoadUnwinding.share}
     */
    public Outcome share(
            Tier next,
            double moveWatts,
            Upkeep upkeep,
            boolean last,
            UnitReadying readying,
            ExamLoads examining,
            double unwoundShare,
            double band,
            double nowSeconds) {
        begin(next, band);
        unwinds = unwoundShare > 0;
        if (unwinds && tier.kind == Tier.Kind.FREE) {
            fewestMoved = Math.clamp(tier.count / UNITS_PER_UNWOUND, 1, FEWEST_UNWOUND);
        }
        shareOut(tier.levelWatts + moveWatts);
        double leftWatts = moveWatts - renew(upkeep);
        leftWatts -= onlySign == 0 ? 0 : unload(-onlySign, 1);
        leftWatts -= shed(1) + shed(-1);
        readying.balance(tier, draft);
        readying.lighten(draft);
        readying.keepTrials(tier, draft);
        leftWatts -= examining.release(tier, draft);
        if (upkeep == Upkeep.ROUND) {
            leftWatts -= unwind(unwoundShare, moveWatts)
                    + level()
                    + readying.wake(tier, draft)
                    + examining.begin(tier, draft);
        }
        leftWatts = move(leftWatts, last);
        // A quicker tier would be there before those units had stopped. The next forecast shows when they do.
        leftWatts -= Math.clamp(leftWatts, Math.min(0, dismissedWatts), Math.max(0, dismissedWatts));
        return new Outcome(draft.send(nowSeconds), leftWatts);
    }

    /** From now on no unit is left with a load against this sign. Zero allows any. */
    public void keepTo(int sign) {
        onlySign = sign;
    }

    /** Takes off a tier's units what it sheds in a round, adds what it catches, and returns the change in its setpoints. */
    public double lower(Tier next, WindDown round, double band, double nowSeconds) {
        begin(next, band);
        keepTo(0);
        double movedWatts =
                renew(Upkeep.RENEWALS) + unload(1, round.shedShare(tier, 1)) + unload(-1, round.shedShare(tier, -1));
        double catchingWatts = round.catchingWatts(tier, movedWatts);
        shareOut(tier.levelWatts + movedWatts + catchingWatts);
        move(catchingWatts, true);
        return draft.send(nowSeconds);
    }

    private void begin(Tier next, double band) {
        tier = next;
        bandWatts = band;
        dismissedWatts = 0;
        unwinds = false;
        inWholeSteps = table.isLarge() && survey.troubledShare() < TROUBLED_SHARE;
        strideShare = tier.kind == Tier.Kind.RATIONED ? RATIONED_STRIDE : STRIDE;
        fewestMoved = tier.kind == Tier.Kind.RATIONED ? 1 : FEWEST_MOVED;
    }

    private void shareOut(double levelWatts) {
        levelSign = levelWatts > 0 ? 1 : -1;
        fill = WaterFill.of(
                Math.abs(levelWatts), tier.side(levelSign).preferredWatts, tier.side(levelSign).usableWatts);
    }

    /**
     * Takes a share off the loads that lie one way, and returns how far that moves the tier. What is too little for one
     * unit is offered to the next, and then to the next round. A load that is in no forecast is taken off whole.
     */
    private double unload(int sign, double share) {
        double owedWatts = tier.side(sign).unshedWatts;
        double movedWatts = 0;
        for (int slot = tier.slots.nextSetBit(0); slot >= 0; slot = tier.slots.nextSetBit(slot + 1)) {
            if (sign * table.value(slot, UnitTable.SETPOINT_WATTS) <= 0) {
                continue;
            }
            double loadWatts = leeway.isWaiting(slot) ? 0 : Math.max(0, sign * draft.goalWatts(slot));
            owedWatts += share * loadWatts;
            double keptWatts = share == 1 ? 0 : keptWatts(slot, sign, loadWatts, owedWatts);
            if ((table.is(slot, UnitTable.IN_BUDGET) || draft.isCommanded(slot))
                    && (keptWatts == 0 || keptWatts < loadWatts)) {
                draft.change(slot, sign * keptWatts);
                owedWatts -= loadWatts - keptWatts;
                movedWatts -= sign * (loadWatts - keptWatts);
            }
        }
        tier.side(sign).unshedWatts = Math.clamp(owedWatts, -bandWatts, bandWatts);
        return movedWatts;
    }

    /**
     * Takes off what is beyond the bound in one direction, and returns how far that moves the tier. A stop needs no
     * renewal, so it may use a unit's last command.
     */
    private double shed(int sign) {
        double loadedWatts = tier.side(sign).loadedWatts;
        double share = (loadedWatts - bounds.keptWatts(tier, sign)) / Math.max(1, loadedWatts);
        double owedWatts = 0;
        double movedWatts = 0;
        for (int slot = tier.slots.nextSetBit(0); slot >= 0 && share > 0; slot = tier.slots.nextSetBit(slot + 1)) {
            double loadWatts = sign * draft.goalWatts(slot);
            if (loadWatts <= 0 || table.is(slot, UnitTable.WAITING | UnitTable.EXAMINED)) {
                continue;
            }
            owedWatts += share * loadWatts;
            double keptWatts = loadWatts;
            if (table.is(slot, UnitTable.IN_BUDGET) || draft.isCommanded(slot)) {
                keptWatts = keptWatts(slot, sign, loadWatts, owedWatts);
            } else if (bounds.isUrgent(sign) && table.is(slot, UnitTable.RENEWABLE) && loadWatts < 2 * owedWatts) {
                keptWatts = 0;
            }
            if (keptWatts < loadWatts) {
                movedWatts += draft.change(slot, sign * keptWatts);
                owedWatts -= loadWatts - keptWatts;
            }
        }
        return movedWatts;
    }

    /** Any hardware allows a stop. A rationed unit spends its change only on a load that is too large for one. */
    private double keptWatts(int slot, int sign, double loadWatts, double owedWatts) {
        if (loadWatts == 0
                || table.is(slot, UnitTable.LOCKED)
                || (tier.kind == Tier.Kind.RATIONED && loadWatts < bandWatts)) {
            return loadWatts > 2 * owedWatts ? loadWatts : 0;
        }
        return owedWatts < Math.min(loadWatts, Math.min(strideWatts(slot), bandWatts) / 2)
                ? loadWatts
                : sign * leeway.nearestWatts(slot, sign * Math.max(0, loadWatts - owedWatts), true);
    }

    private double renew(Upkeep upkeep) {
        double excessShare = tier.kind == Tier.Kind.RATIONED ? RATIONED_EXCESS_SHARE : EXCESS_SHARE;
        BitSet due = upkeep == Upkeep.OVERDUE ? survey.overdue() : survey.dueInRound();
        BitSet slots = table.among(tier.slots, UnitTable.DEAF, found);
        slots.or(due);
        slots.and(tier.slots);
        table.fetchForSplit(slots);
        double movedWatts = 0;
        for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
            if (draft.hasFailedToTurn(slot) && (due.get(slot) || table.is(slot, UnitTable.IN_BUDGET))) {
                movedWatts += draft.change(slot, 0);
                draft.fix(slot);
            } else if (due.get(slot)) {
                double askedWatts = table.value(slot, UnitTable.SETPOINT_WATTS) * table.value(slot, UnitTable.GAIN);
                double allowedWatts =
                        Math.clamp(askedWatts, -leeway.usableWatts(slot, -1), leeway.usableWatts(slot, 1));
                if (table.is(slot, UnitTable.EXAMINED)) {
                    draft.renew(slot);
                } else if (allowedWatts == 0 && askedWatts != 0) {
                    movedWatts += table.unit(slot).isActive() ? draft.change(slot, 0) : dismiss(slot);
                } else if (leeway.waitsInVain(slot)) {
                    // Its power is in no forecast yet, so nothing has to make up for it.
                    draft.change(
                            slot,
                            table.is(slot, UnitTable.LOCKED) ? 0 : leeway.readyingWatts(slot, askedWatts > 0 ? 1 : -1));
                } else if (Math.abs(askedWatts - allowedWatts) > excessShare * nameplateWatts(slot)
                        || (askedWatts != allowedWatts && table.unit(slot).isOverrated())) {
                    movedWatts += draft.change(
                            slot, table.is(slot, UnitTable.LOCKED) ? 0 : leeway.onStepWatts(slot, allowedWatts));
                } else {
                    draft.renew(slot);
                }
            }
        }
        return movedWatts;
    }

    /** Returns the move that the tier's other units make up for at once. */
    private double dismiss(int slot) {
        double watts = Math.clamp(draft.change(slot, 0), -UNAWAITED_BANDS * bandWatts, UNAWAITED_BANDS * bandWatts);
        dismissedWatts -= watts;
        return watts;
    }

    /** Takes this share off the loads that work against the tier, or more if that is the way that it moves. */
    private double unwind(double share, double moveWatts) {
        double opposedWatts = tier.side(-levelSign).loadedWatts;
        double watts = Math.min(opposedWatts, share * opposedWatts + Math.max(0, levelSign * moveWatts));
        return share == 0 ? 0 : levelSign * (watts - stepInTurn(levelSign, watts, stepWatts(watts), Limit.REST));
    }

    /** Brings units that are far from their share nearer to it. This is how one that has come back is ramped in. */
    private double level() {
        double leftWatts = LEVELLING_BANDS * bandWatts;
        double movedWatts = 0;
        boolean idleMayBeFar = fill.preferredShare() * MOST_USABLE_NAMEPLATES > strideShare;
        BitSet slots = draft.orCommanded(table.among(tier.slots, idleMayBeFar ? UnitTable.IDLE : 0, found));
        int slot = inTurn(slots, tier.cursor);
        for (int turns = slots.cardinality(); turns > 0 && leftWatts > 0; turns--, slot = inTurn(slots, slot + 1)) {
            double goalWatts = draft.goalWatts(slot);
            double offWatts = fairWatts(slot) - goalWatts;
            if (levelSign * goalWatts < 0 || Math.abs(offWatts) > strideWatts(slot)) {
                double mostWatts = Math.min(strideWatts(slot), Math.min(leftWatts, bandWatts / 4));
                double watts = shift(slot, Math.clamp(offWatts, -mostWatts, mostWatts), leftWatts, true);
                movedWatts += watts;
                leftWatts -= Math.abs(watts);
            }
        }
        return movedWatts;
    }

    /** Returns what is left of the move. */
    private double move(double moveWatts, boolean last) {
        int sign = moveWatts > 0 ? 1 : -1;
        return sign * move(sign, Math.abs(moveWatts), last);
    }

    /** The same, with both positive. */
    private double move(int sign, double moveWatts, boolean last) {
        boolean inSteps = tier.kind == Tier.Kind.RATIONED || moveWatts < strideShare * tier.swingWatts() / 4;
        double stepWatts = stepWatts(moveWatts);
        double leftWatts = moveWatts;
        if (inSteps) {
            leftWatts = stepInTurn(sign, leftWatts, stepWatts, Limit.FAIR_SHARE);
        }
        if (tier.kind != Tier.Kind.RATIONED && leftWatts > PRUDENT_BANDS * bandWatts) {
            leftWatts = spread(sign, leftWatts, Limit.FAIR_SHARE);
        }
        if (tier.kind == Tier.Kind.RATIONED || leftWatts < strideShare * tier.swingWatts() / 16) {
            leftWatts = stepInTurn(sign, leftWatts, stepWatts, Limit.OWN_SIDE);
        }
        if (leftWatts > PRUDENT_BANDS * bandWatts
                && leftWatts < 2 * PRUDENT_MIN_WATTS
                && tier.kind != Tier.Kind.RATIONED) {
            return placeRemainder(sign, leftWatts);
        }
        // A unit that turned now, while the others wait for their budgets, would be one more load to unwind.
        return leftWatts > (last ? PRUDENT_BANDS : PASSED_ON_BANDS) * bandWatts
                ? spread(sign, leftWatts, unwinds || onlySign != 0 ? Limit.OWN_SIDE : Limit.ANY)
                : leftWatts;
    }

    /**
     * Places less than one unit's least load: it goes a whole load too far, and gives the difference back. Only if that
     * fails is one unit asked for a load that a minimum might swallow. Spread over many, no meter would show the loss.
     */
    private double placeRemainder(int sign, double remainderWatts) {
        double farWatts = remainderWatts + PRUDENT_MIN_WATTS;
        double leftWatts = stepInTurn(sign, farWatts, farWatts, Limit.OWN_SIDE) - PRUDENT_MIN_WATTS;
        if (leftWatts < 0) {
            leftWatts = -stepInTurn(-sign, -leftWatts, -leftWatts, Limit.OWN_SIDE);
        }
        for (int slot = tier.slots.nextSetBit(0);
                slot >= 0 && Math.abs(leftWatts) > PRUDENT_BANDS * bandWatts;
                slot = tier.slots.nextSetBit(slot + 1)) {
            int way = leftWatts > 0 ? sign : -sign;
            double watts = Math.min(Math.abs(leftWatts), roomWatts(slot, way, Limit.OWN_SIDE, 0));
            leftWatts -= sign * shift(slot, way * watts, watts, false);
        }
        return leftWatts;
    }

    /** Units that get a command anyway go first, and then the others in turn. */
    private double stepInTurn(int sign, double moveWatts, double stepWatts, Limit limit) {
        double leftWatts = moveWatts;
        for (int i = 0, commanded = draft.commanded.count(); i < commanded && leftWatts >= leastMoveWatts(); i++) {
            leftWatts -= step(draft.commanded.get(i), sign, leftWatts, stepWatts, limit);
        }
        int slot = inTurn(tier.slots, tier.cursor);
        for (int turns = tier.slots.cardinality(); turns > 0 && leftWatts >= leastMoveWatts(); turns--) {
            leftWatts -= draft.isCommanded(slot) ? 0 : step(slot, sign, leftWatts, stepWatts, limit);
            tier.cursor = slot = inTurn(tier.slots, slot + 1);
        }
        return leftWatts;
    }

    private double step(int slot, int sign, double leftWatts, double stepWatts, Limit limit) {
        double strideWatts = strideWatts(slot);
        double roomWatts = roomWatts(slot, sign, limit, strideWatts / 2);
        // Past its fair share it has room only for a sliver, which would cost as much as a whole step.
        if (roomWatts <= 0 || (inWholeSteps && roomWatts(slot, sign, limit, 0) <= 0)) {
            return 0;
        }
        double mostWatts = Math.min(leftWatts, Math.min(strideWatts, roomWatts));
        double watts = shift(slot, sign * Math.min(mostWatts, stepWatts), leftWatts, true);
        // A step that is too small for the unit's hardware is taken whole.
        return sign * (watts == 0 && mostWatts > stepWatts ? shift(slot, sign * mostWatts, leftWatts, true) : watts);
    }

    /** Moves every unit by the same share of its room. What one cannot take is offered to the next. */
    private double spread(int sign, double moveWatts, Limit limit) {
        double sumWatts = 0;
        for (int slot = tier.slots.nextSetBit(0); slot >= 0; slot = tier.slots.nextSetBit(slot + 1)) {
            sumWatts += roomWatts(slot, sign, limit, 0);
        }
        double share = Math.min(1, moveWatts / Math.max(1, sumWatts));
        double leftWatts = moveWatts;
        double owedWatts = 0;
        for (int slot = tier.slots.nextSetBit(0); slot >= 0; slot = tier.slots.nextSetBit(slot + 1)) {
            double roomWatts = roomWatts(slot, sign, limit, 0);
            owedWatts += share * roomWatts;
            if (roomWatts > 0 && owedWatts >= 1) {
                double mostWatts = roomWatts(slot, sign, limit, strideWatts(slot));
                double watts = sign * shift(slot, sign * Math.min(owedWatts, mostWatts), leftWatts, true);
                owedWatts -= watts;
                leftWatts -= watts;
            }
        }
        return leftWatts;
    }

    /** Moves a unit as nearly this far as its hardware allows, but not by more than the most. Returns how far. */
    private double shift(int slot, double wantedWatts, double mostWatts, boolean prudent) {
        if (!draft.mayMove(slot)) {
            return 0;
        }
        double goalWatts = draft.goalWatts(slot);
        double roomWatts = bounds.roomWatts(goalWatts, wantedWatts > 0 ? 1 : -1);
        double watts = Math.clamp(wantedWatts, -roomWatts, roomWatts);
        double furthestWatts = Math.min(mostWatts, roomWatts) + 1;
        double newWatts = table.is(slot, UnitTable.LOCKED)
                ? (Math.abs(goalWatts + watts) < Math.abs(goalWatts) / 2 ? 0 : goalWatts)
                : leeway.nearestWatts(slot, goalWatts + watts, prudent);
        if (Math.abs(newWatts - goalWatts) > furthestWatts && newWatts * goalWatts < 0) {
            // Its least load the other way is too much, but that is no reason to keep the one that it has.
            newWatts = 0;
        }
        if ((newWatts - goalWatts) * Math.signum(watts) < 0.1 || Math.abs(newWatts - goalWatts) > furthestWatts) {
            return 0;
        }
        bounds.moved(goalWatts, newWatts);
        return draft.change(slot, newWatts);
    }

    private double stepWatts(double moveWatts) {
        double leastWatts = inWholeSteps ? HARMLESS_STEP_BANDS * bandWatts : leastMoveWatts();
        return Math.max(leastWatts, moveWatts / Math.min(fewestMoved, Math.max(1, tier.count / 2)));
    }

    private double leastMoveWatts() {
        return Math.max(1, LEAST_MOVE_BANDS * bandWatts);
    }

    /** How far a unit can go within a limit. It may pass its fair share by the lead. */
    private double roomWatts(int slot, int sign, Limit limit, double leadWatts) {
        if (!draft.mayMove(slot)) {
            return 0;
        }
        boolean locked = table.is(slot, UnitTable.LOCKED);
        double limitWatts = !locked && (sign == levelSign || limit == Limit.ANY) ? reachWatts(slot, sign) : 0;
        if (limit == Limit.REST) {
            limitWatts = 0;
        } else if (limit == Limit.FAIR_SHARE) {
            limitWatts = Math.min(limitWatts, sign * fairWatts(slot) + leadWatts);
        }
        return Math.max(0, limitWatts - sign * draft.goalWatts(slot));
    }

    /** The first of the slots from this one on, going round. */
    private static int inTurn(BitSet slots, int fromSlot) {
        int slot = slots.nextSetBit(fromSlot);
        return slot >= 0 ? slot : slots.nextSetBit(0);
    }

    private double fairWatts(int slot) {
        int preferred = levelSign > 0 ? UnitTable.UP_PREFERRED_WATTS : UnitTable.DOWN_PREFERRED_WATTS;
        double reachWatts = reachWatts(slot, levelSign);
        return levelSign * fill.watts(Math.min(reachWatts, table.value(slot, preferred)), reachWatts);
    }

    private double reachWatts(int slot, int sign) {
        return leeway.reachWatts(slot, sign);
    }

    private double strideWatts(int slot) {
        return strideShare * nameplateWatts(slot);
    }

    private double nameplateWatts(int slot) {
        return table.value(slot, UnitTable.NAMEPLATE_WATTS);
    }
}
