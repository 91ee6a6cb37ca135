package tidewell.planner.split;

import static tidewell.planner.tuning.BoundTuning.QUICKEST_SECONDS;
import static tidewell.planner.tuning.BoundTuning.REPEAT_SECONDS;
import static tidewell.planner.tuning.BoundTuning.SWING_SHARE;
import static tidewell.planner.tuning.SteeringTuning.OVERSHOOT_MARGIN;
import static tidewell.planner.tuning.SteeringTuning.STEERED_BAND_SHARE;

import java.util.BitSet;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.UnitResponse;
import tidewell.planner.survey.Commands;
import tidewell.planner.survey.Holds;
import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.SetpointLeeway;
import tidewell.planner.survey.Survey;
import tidewell.planner.survey.Tier;
import tidewell.planner.survey.UnitTable;
import tidewell.planner.tuning.PoolSizes;

/**
 * Makes a revision harmless as the last. Steering usually asks for more than the target, or sets quick units against slow
 * ones, and takes that back with the next revision. While that one may never reach a unit, the loads that may be in force
 * must sum to between zero and the target, whichever of them ends first. A pool that is only strained or unsettled
 * has a little more room. See journal/decisions/harmless-as-the-last.md.
 */
public final class LastRevisionRestraint {

    private final Survey survey;
    private final RecentTargets targets;
    private final UnitTable table;
    private final SetpointLeeway leeway;
    private final Commands commands;
    private final Holds holds;
    private final BitSet steered = new BitSet();
    private double changeWatts;

    // What the passes of a bound read, by slot. Each would otherwise wait for every unit's row and commands again.
    private float[] gains = {};
    private float[] standingWatts = {};
    private double[] formerUpWatts = {};
    private double[] formerDownWatts = {};

    public LastRevisionRestraint(Survey survey, RecentTargets targets, Commands commands, Holds holds) {
        this.targets = targets;
        this.survey = survey;
        table = survey.table;
        leeway = new SetpointLeeway(table);
        this.commands = commands;
        this.holds = holds;
    }

    /** The furthest that steering should move the tiers in the direction of the sign, so that little is left to {@link #bound}. */
    public double furthestBands(RecentTargets.Target target, int sign) {
        findSteered();
        double roomWatts = sign * target.watts;
        for (int slot = steered.nextClearBit(0); slot < table.rows(); slot = steered.nextClearBit(slot + 1)) {
            roomWatts -= formerLoadWatts(table.unit(slot), sign);
        }
        double levelWatts = Tier.sum(survey.usedTiers(), tier -> tier.levelWatts);
        return (sign * Math.max(0, roomWatts) - levelWatts) / target.bandWatts + sign * STEERED_BAND_SHARE;
    }

    /**
     * Cuts a revision's commands, whatever made them, to so much load for each sign. Returns the change in the sum of the
     * steered units' setpoints.
     */
    public double bound(IntToDoubleFunction mostLoadWatts) {
        findSteered();
        gather();
        changeWatts = 0;
        // Such commands may carry the rises that made up for a cut which was lost.
        boolean trustsNoCut = isStarved() && commands.next(0) >= 0;
        for (int sign = -1; sign <= 1; sign += 2) {
            repeatUnconfirmedCuts(sign, trustsNoCut ? 0 : REPEAT_SECONDS);
            double mostWatts = mostLoadWatts.applyAsDouble(sign);
            holdBackRises(sign, mostWatts);
            double excessWatts = -mostWatts;
            for (int slot = 0; slot < table.rows(); slot++) {
                excessWatts += trustsNoCut ? mostLoadWatts(slot, sign) : loadWatts(slot, sign);
            }
            stop(sign, lower(sign, withdrawUnforeseen(sign, excessWatts)), targets.newest().bandWatts);
        }
        return changeWatts;
    }

    private boolean isStarved() {
        return survey.commitTime.leastGapSeconds > 0;
    }

    private boolean isSmall() {
        return table.rows() <= PoolSizes.LOSSES_ERR_TOGETHER;
    }

    private void findSteered() {
        steered.clear();
        survey.usedTiers().forEach(tier -> steered.or(tier.slots));
    }

    private void gather() {
        if (gains.length < table.rows()) {
            gains = new float[table.room()];
            standingWatts = new float[table.room()];
            formerUpWatts = new double[table.room()];
            formerDownWatts = new double[table.room()];
        }
        // Most units have only the order that their rows show. The others are fetched.
        BitSet others = table.among(steered, UnitTable.SOLE_ORDER);
        survey.unseen.removeFrom(others);
        others.flip(0, table.rows());
        for (int slot = 0; slot < table.rows(); slot++) {
            gains[slot] = table.value(slot, UnitTable.GAIN);
            standingWatts[slot] = table.value(slot, UnitTable.SETPOINT_WATTS);
            formerUpWatts[slot] = loadOf(slot, 1, standingWatts[slot]);
            formerDownWatts[slot] = loadOf(slot, -1, standingWatts[slot]);
        }
        table.readCommands(others, unit -> {
            formerUpWatts[unit.slot] = formerLoadWatts(unit, 1);
            formerDownWatts[unit.slot] = formerLoadWatts(unit, -1);
        });
        assert IntStream.range(0, table.rows()).allMatch(this::isGathered);
    }

    /** A row that hid an order would let its load be given twice. */
    private boolean isGathered(int slot) {
        return formerUpWatts[slot] == formerLoadWatts(table.unit(slot), 1)
                && formerDownWatts[slot] == formerLoadWatts(table.unit(slot), -1);
    }

    /** A command that lowered a load may never have left its holder. No plan counts on it, unless it is sent again. */
    private void repeatUnconfirmedCuts(int sign, double afterSeconds) {
        for (int slot = steered.nextSetBit(0); slot >= 0; slot = steered.nextSetBit(slot + 1)) {
            if (!commands.has(slot)
                    && formerLoadWatts(slot, sign) > loadOf(slot, sign, setpointWatts(slot)) + 1
                    && mayCommand(slot)
                    && survey.nowSeconds() >= table.unit(slot).link.sentSeconds() + afterSeconds) {
                command(slot, (int) setpointWatts(slot));
            }
        }
    }

    /** No unit is given a load that another may still have. */
    private void holdBackRises(int sign, double mostWatts) {
        double excessWatts = -mostWatts;
        double passingWatts = 0;
        double risesWatts = 0;
        for (int slot = 0; slot < table.rows(); slot++) {
            excessWatts += mostLoadWatts(slot, sign);
            passingWatts += isSmall() ? unsettledWatts(slot, sign) : isStarved() ? fallingWatts(slot, sign) : 0;
            risesWatts += commands.has(slot) ? Math.max(0, loadWatts(slot, sign) - formerLoadWatts(slot, sign)) : 0;
        }
        // Power on its way down from a recent target is only late.
        double lateWatts = isStarved() ? 0 : Math.max(0, targets.latelyWatts(sign, survey.nowSeconds()) - mostWatts);
        excessWatts += Math.max(0, passingWatts - lateWatts);
        for (int slot = commands.next(0); slot >= 0 && excessWatts > 0; slot = commands.next(slot + 1)) {
            double riseWatts = loadWatts(slot, sign) - formerLoadWatts(slot, sign);
            if (riseWatts > 0) {
                double keptWatts =
                        loadWatts(slot, sign) - riseWatts * Math.min(1, excessWatts / Math.max(1, risesWatts));
                excessWatts -= cut(slot, sign, sign * leeway.nearestWatts(slot, sign * keptWatts, true));
                risesWatts -= riseWatts;
            }
        }
    }

    /** Loads that are in no forecast go first, since no power is lost with them. Returns the excess that is left. */
    private double withdrawUnforeseen(int sign, double excessWatts) {
        double leftWatts = excessWatts;
        for (int slot = 0; slot < table.rows() && leftWatts > 0; slot++) {
            if (!steered.get(slot)) {
                leftWatts -= commands.has(slot) ? cut(slot, sign, formerLoadWatts(slot, sign)) : 0;
            } else if (mayCommand(slot) && leeway.isWaiting(slot)) {
                leftWatts -= cut(slot, sign, 0);
            }
        }
        return leftWatts;
    }

    /** Takes the same share off each load that may be changed. What one cannot give is asked of the next. */
    private double lower(int sign, double excessWatts) {
        if (excessWatts <= 0) {
            return 0;
        }
        int[] slots = steered.stream()
                .filter(slot -> loadWatts(slot, sign) > 0 && mayCommand(slot) && !table.is(slot, UnitTable.LOCKED))
                .toArray();
        double loadsWatts = 0;
        for (int slot : slots) {
            loadsWatts += loadWatts(slot, sign);
        }
        double leftWatts = excessWatts;
        for (int i = 0; i < slots.length && leftWatts > 0; i++) {
            double loadWatts = loadWatts(slots[i], sign);
            double keptWatts = loadWatts * Math.max(0, 1 - leftWatts / Math.max(1, loadsWatts));
            leftWatts -= cut(slots[i], sign, sign * leeway.nearestWatts(slots[i], sign * keptWatts, true));
            loadsWatts -= loadWatts;
        }
        return leftWatts;
    }

    /** Any hardware allows a stop. No whole load goes for an excess that is within the band. */
    private void stop(int sign, double excessWatts, double bandWatts) {
        double leftWatts = excessWatts - (1 - STEERED_BAND_SHARE) * bandWatts;
        for (int slot = steered.nextSetBit(0); slot >= 0 && leftWatts > 0; slot = steered.nextSetBit(slot + 1)) {
            leftWatts -= mayCommand(slot) ? cut(slot, sign, 0) : 0;
        }
    }

    /** Returns how much that takes off the unit's load. */
    private double cut(int slot, int sign, double keptWatts) {
        double loadWatts = loadWatts(slot, sign);
        if (keptWatts >= loadWatts) {
            return 0;
        }
        command(slot, (int) (sign * keptWatts / gains[slot]));
        return loadWatts - loadWatts(slot, sign);
    }

    private void command(int slot, int watts) {
        changeWatts += steered.get(slot) ? watts - setpointWatts(slot) : 0;
        commands.add(
                slot,
                watts,
                commands.has(slot) ? commands.holdSeconds(slot) : holds.seconds(slot, survey.nowSeconds()));
    }

    private boolean mayCommand(int slot) {
        return commands.has(slot) || table.is(slot, UnitTable.IN_BUDGET);
    }

    private double setpointWatts(int slot) {
        return commands.wattsOr(slot, standingWatts[slot]);
    }

    /** The most that a unit may give in the direction of the sign, if this revision is the last. */
    private double loadWatts(int slot, int sign) {
        return steered.get(slot)
                ? loadOf(slot, sign, setpointWatts(slot))
                : Math.max(loadOf(slot, sign, commands.wattsOr(slot, 0)), formerLoadWatts(slot, sign));
    }

    /** What a unit that this revision lowers still gives of its former load, once the quickest have risen. */
    private double fallingWatts(int slot, int sign) {
        double loweredWatts = commands.has(slot) ? formerLoadWatts(slot, sign) - loadWatts(slot, sign) : 0;
        if (loweredWatts <= 0) {
            return 0;
        }
        return lingeringShare(table.unit(slot).response) * loweredWatts;
    }

    private static double lingeringShare(UnitResponse response) {
        return Math.max(0, 1 - QUICKEST_SECONDS / (response.deadSeconds() + response.tauSeconds()));
    }

    /** The same of any load that has lately ended or been cut, and the swing past one that has lately begun. */
    private double unsettledWatts(int slot, int sign) {
        TrackedUnit unit = table.unit(slot);
        double sinceSeconds = survey.nowSeconds() - unit.response.deadSeconds() - unit.response.tauSeconds();
        double loadWatts = mostLoadWatts(slot, sign);
        double mostWatts = unit.commands.furthestWatts(sign, sinceSeconds) * gains[slot];
        double leastWatts = gains[slot]
                * Math.max(
                        0,
                        -unit.commands.furthestInForceWatts(
                                -sign, sinceSeconds, survey.nowSeconds() + unit.link.latencySeconds()));
        double swingShare = Math.max(
                SWING_SHARE * unit.kind.unmeasuredShare(), OVERSHOOT_MARGIN * table.value(slot, UnitTable.OVERSHOOT));
        return lingeringShare(unit.response) * Math.max(0, mostWatts - loadWatts)
                + swingShare * Math.max(0, loadWatts - leastWatts);
    }

    /** The most that a unit may give, if earlier commands were lost too. */
    private double mostLoadWatts(int slot, int sign) {
        return Math.max(loadWatts(slot, sign), commands.has(slot) ? 0 : formerLoadWatts(slot, sign));
    }

    /** The same without this revision. A command has replaced another only if a report says so. */
    private double formerLoadWatts(int slot, int sign) {
        return sign > 0 ? formerUpWatts[slot] : formerDownWatts[slot];
    }

    private double formerLoadWatts(TrackedUnit unit, int sign) {
        double toldWatts = unit.commands.furthestWatts(sign, survey.nowSeconds());
        double unseenWatts = sign * survey.unseen.watts(unit, survey.nowSeconds());
        return (unseenWatts > toldWatts ? unseenWatts : toldWatts) * table.value(unit.slot, UnitTable.GAIN);
    }

    private double loadOf(int slot, int sign, double setpointWatts) {
        return Math.max(0, sign * setpointWatts * gains[slot]);
    }
}
