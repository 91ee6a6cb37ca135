package tidewell.planner.control;

import java.util.Arrays;
import tidewell.planner.estimate.CommandDelays;

/**
 * Shares a tier's move among its units. Each unit has a fair share of the tier's level, by its usable power and energy.
 * A small move goes to a few units in turn, each of which steps past its share, so that most need no command. A large
 * move goes to all.
 */
final class Split {
    /** A unit's step in a small move, as a share of nameplate: well above its meter's noise, and within its ramp. */
    private static final double STRIDE = 0.14;

    /** However small a move is, about this many units share it, so that the errors in what was learned cancel. */
    private static final int FEWEST_MOVED = 16;

    /** How far the units of a tier are moved toward their fair shares in one round, in all, as a share of the band. */
    private static final double LEVELLING_BANDS = 0.7;

    private static final float UNCHANGED = Float.NaN;

    /** What a revision does besides its move. */
    enum Upkeep {
        /** It renews only the holds that cannot wait. */
        OVERDUE,

        /** It renews all that are due before the next round. */
        RENEWALS,
        /** It renews those, and levels the units. */
        ROUND
    }

    private final UnitTable table;
    private final Commands commands;
    private final CommandDelays delays;

    // By the tier's rows. Between splits every goal is UNCHANGED.
    private float[] newGoalWatts = {};
    private float[] roomWatts = {};
    private int[] commandedRows = {};
    private int commandedCount;

    // The tier in hand, and its fair shares at its new level.
    private Tier tier = new Tier(true);
    private Fill fill = new Fill(0, 0);
    private int levelSign;

    Split(UnitTable table, Commands commands, CommandDelays delays) {
        this.delays = delays;
        this.table = table;
        this.commands = commands;
    }

    /** Moves a tier, and returns the change in the sum of its setpoints. */
    double share(Tier tier, double moveWatts, Upkeep upkeep, double bandWatts, double nowSeconds) {
        if (newGoalWatts.length < tier.count) {
            newGoalWatts = new float[tier.slots.length];
            roomWatts = new float[tier.slots.length];
            commandedRows = new int[tier.slots.length];
            Arrays.fill(newGoalWatts, UNCHANGED);
        }
        this.tier = tier;
        double levelWatts = tier.levelWatts + moveWatts;
        levelSign = levelWatts > 0 ? 1 : -1;
        fill = Fill.of(Math.abs(levelWatts), tier.side(levelSign).preferredWatts, tier.side(levelSign).usableWatts);
        double leftWatts = moveWatts - renew(upkeep);
        if (upkeep == Upkeep.ROUND) {
            leftWatts -= level(bandWatts);
        }
        if (tier.count > 0 && Math.abs(leftWatts) >= leastMoveWatts(bandWatts)) {
            move(leftWatts > 0 ? 1 : -1, Math.abs(leftWatts), bandWatts);
        }
        return send(nowSeconds);
    }

    /** Sets every unit of a tier to zero, and returns the change in the sum of its setpoints. */
    double release(Tier tier) {
        double changeWatts = 0;
        for (int row = 0; row < tier.count; row++) {
            int slot = tier.slots[row];
            if (table.value(slot, UnitTable.SETPOINT_WATTS) != 0
                    && (tier.is(row, Tier.MAY_MOVE) || tier.is(row, Tier.DUE_IN_ROUND))) {
                commands.add(slot, 0, 0);
                changeWatts -= table.value(slot, UnitTable.SETPOINT_WATTS);
            }
        }
        return changeWatts;
    }

    private double renew(Upkeep upkeep) {
        int due = upkeep == Upkeep.OVERDUE ? Tier.DUE_NOW : Tier.DUE_IN_ROUND;

        double movedWatts = 0;
        for (int row = 0; row < tier.count; row++) {
            if (tier.is(row, due)) {
                double goalWatts = goalWatts(row);
                movedWatts += shift(row, Math.clamp(goalWatts, -usableWatts(row, -1), usableWatts(row, 1)) - goalWatts);
            }
        }
        return movedWatts;
    }

    /** Brings units that are far from their share nearer to it. This is how one that has come back is ramped in. */
    private double level(double bandWatts) {
        double leftWatts = LEVELLING_BANDS * bandWatts;
        double movedWatts = 0;
        for (int turn = 0; turn < tier.count && leftWatts > 0; turn++) {
            int row = rowInTurn(turn);
            double goalWatts = goalWatts(row);
            double offWatts = fairWatts(row) - goalWatts;
            boolean astray = levelSign * goalWatts < 0 || Math.abs(offWatts) > strideWatts(row);
            if (astray && (isCommanded(row) || goalWatts == 0) && tier.is(row, Tier.MAY_MOVE)) {
                double watts =
                        Math.min(Math.min(Math.abs(offWatts), strideWatts(row)), Math.min(leftWatts, bandWatts / 4));
                movedWatts += shift(row, Math.copySign(watts, offWatts));
                leftWatts -= watts;
            }
        }
        return movedWatts;
    }

    /** Units that get a command anyway go first, then others in turn, and only then all of them, as far as it takes. */
    private void move(int sign, double moveWatts, double bandWatts) {
        double largestStepWatts = moveWatts / Math.min(FEWEST_MOVED, Math.max(1, tier.count / 2));
        double leftWatts = moveWatts;
        if (moveWatts < STRIDE * tier.swingWatts() / 4) {
            largestStepWatts = Math.max(largestStepWatts, leastMoveWatts(bandWatts));
            for (int i = 0, renewed = commandedCount; i < renewed && leftWatts > 0; i++) {
                leftWatts -= step(commandedRows[i], sign, Math.min(leftWatts, largestStepWatts));
            }
            int turn = 0;
            for (; turn < tier.count && leftWatts > 0; turn++) {
                int row = rowInTurn(turn);
                leftWatts -= isCommanded(row) ? 0 : step(row, sign, Math.min(leftWatts, largestStepWatts));
            }
            tier.cursor = rowInTurn(turn % tier.count);
        }
        leftWatts -= spread(sign, leftWatts, false, bandWatts);
        spread(sign, leftWatts, true, bandWatts);
    }

    /** Anything less is not worth a command, and would leave an idle unit with a few watts to renew. */
    private static double leastMoveWatts(double bandWatts) {
        return Math.max(1, bandWatts / FEWEST_MOVED / FEWEST_MOVED);
    }

    private double step(int row, int sign, double mostWatts) {
        double strideWatts = strideWatts(row);
        double watts = Math.min(Math.min(mostWatts, strideWatts), fairRoomWatts(row, sign, strideWatts / 2));
        return watts > 0 ? sign * shift(row, sign * watts) : 0;
    }

    /** Moves every unit by the same share of its room, and returns how much that placed. */
    private double spread(int sign, double moveWatts, boolean pastFairShares, double bandWatts) {
        if (moveWatts < leastMoveWatts(bandWatts)) {
            return 0;
        }
        double sumWatts = 0;
        for (int row = 0; row < tier.count; row++) {
            roomWatts[row] = (float)
                    (pastFairShares ? roomWatts(row, sign, usableWatts(row, sign)) : fairRoomWatts(row, sign, 0));
            sumWatts += roomWatts[row];
        }
        double share = Math.min(1, moveWatts / Math.max(1, sumWatts));
        for (int row = 0; row < tier.count; row++) {
            if (share * roomWatts[row] >= 0.5) {
                shift(row, sign * share * roomWatts[row]);
            }
        }
        return share * sumWatts;
    }

    /** How far a unit can go, if it may pass its fair share by the lead but never work against the tier. */
    private double fairRoomWatts(int row, int sign, double leadWatts) {
        double limitWatts = sign == levelSign ? usableWatts(row, sign) : 0;
        double wantedWatts = sign * fairWatts(row) + leadWatts;
        return roomWatts(row, sign, wantedWatts < limitWatts ? wantedWatts : limitWatts);
    }

    private double roomWatts(int row, int sign, double limitWatts) {
        double watts = limitWatts - sign * goalWatts(row);
        return watts > 0 && tier.is(row, Tier.MAY_MOVE) ? watts : 0;
    }

    private double shift(int row, double watts) {
        if (!isCommanded(row)) {
            commandedRows[commandedCount++] = row;
        }
        newGoalWatts[row] = (float) (goalWatts(row) + watts);
        return watts;
    }

    private double send(double nowSeconds) {
        double changeWatts = 0;
        for (int i = 0; i < commandedCount; i++) {
            int row = commandedRows[i];
            int slot = tier.slots[row];
            int watts = (int) Math.rint(newGoalWatts[row] / table.value(slot, UnitTable.GAIN));
            commands.add(slot, watts, Holds.seconds(slot, nowSeconds, delays.fenceSeconds()));
            changeWatts += watts - (double) table.value(slot, UnitTable.SETPOINT_WATTS);
            newGoalWatts[row] = UNCHANGED;
        }
        commandedCount = 0;
        return changeWatts;
    }

    private int rowInTurn(int turn) {
        int row = (tier.cursor < tier.count ? tier.cursor : 0) + turn;
        return row < tier.count ? row : row - tier.count;
    }

    private boolean isCommanded(int row) {
        return !Float.isNaN(newGoalWatts[row]);
    }

    private double goalWatts(int row) {
        return isCommanded(row) ? newGoalWatts[row] : table.value(tier.slots[row], UnitTable.GOAL_WATTS);
    }

    private double fairWatts(int row) {
        int preferred = levelSign > 0 ? UnitTable.UP_PREFERRED_WATTS : UnitTable.DOWN_PREFERRED_WATTS;
        return levelSign * fill.watts(table.value(tier.slots[row], preferred), usableWatts(row, levelSign));
    }

    private double usableWatts(int row, int sign) {
        return table.value(tier.slots[row], sign > 0 ? UnitTable.UP_WATTS : UnitTable.DOWN_WATTS);
    }

    private double strideWatts(int row) {
        return STRIDE * table.value(tier.slots[row], UnitTable.NAMEPLATE_WATTS);
    }
}
