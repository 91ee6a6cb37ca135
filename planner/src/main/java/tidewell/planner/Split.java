package tidewell.planner;

import java.util.Arrays;

/**
 * Shares a tier's move among its units. Each unit has a fair share of the tier's level, by its usable power and energy.
 * A small move goes to a few units in turn, each of which steps past its share, so that most need no command. A large
 * move goes to all.
 */
final class Split {
    /** A unit with less slack than this is renewed by any revision, without waiting for a round. */
    static final double OVERDUE_SECONDS = -0.35;

    /** A unit's step in a small move, as a share of nameplate: well above its meter's noise, and within its ramp. */
    private static final double STRIDE = Tune.of("stride", 0.08);

    /** However small a move is, this many units share it, so that the errors in what was learned of them cancel. */
    private static final int FEWEST_MOVED = (int) Tune.of("fewest", 16);

    /** An idle unit is sent a zero this often, to learn whether and how fast commands get through. */
    private static final double IDLE_CHECK_SECONDS = 15;

    /** A setpoint this share of nameplate beyond usable power is taken back at once: the limit may lift again. */
    private static final double OVERCOMMITTED = 0.03;

    /** How far the units of a tier are moved toward their fair shares in one round, in all, as a share of the band. */
    private static final double LEVELLING_BANDS = Tune.of("levelling", 0.7);

    private final Commands commands;
    private float[] newWatts = {};
    private float[] fairWatts = {};
    private float[] roomWatts = {};
    private boolean[] commanded = {};

    Split(Commands commands) {
        this.commands = commands;
    }

    /** How long a steerable unit can go without a command. */
    static double slackSeconds(TrackedUnit unit, double setpointWatts, double holdEndSeconds, double nowSeconds) {
        if (setpointWatts == 0) {
            double checkSeconds = unit.link.sentSeconds() + IDLE_CHECK_SECONDS * (1 + unit.phase()) - nowSeconds;
            return !unit.isActive() ? IDLE_CHECK_SECONDS : checkSeconds > 0 ? checkSeconds : 0;
        }
        double excessWatts =
                Math.abs(setpointWatts) * unit.response.gain() - unit.usableWatts(setpointWatts > 0 ? 1 : -1);
        return excessWatts > OVERCOMMITTED * unit.nameplateWatts
                ? 2 * OVERDUE_SECONDS
                : Holds.slackSeconds(unit, holdEndSeconds, nowSeconds);
    }

    /**
     * Moves a tier, renews the units that need it, and returns the change in the sum of its setpoints.
     *
     * @param round whether this revision is a round of renewals
     */
    double share(Tier tier, double moveWatts, boolean round, double bandWatts, double nowSeconds) {
        if (newWatts.length < tier.count) {
            newWatts = new float[tier.units.length];
            fairWatts = new float[tier.units.length];
            roomWatts = new float[tier.units.length];
            commanded = new boolean[tier.units.length];
        }
        System.arraycopy(tier.goalWatts, 0, newWatts, 0, tier.count);
        Arrays.fill(commanded, 0, tier.count, false);
        double levelWatts = tier.levelWatts + moveWatts;
        findFairShares(tier, levelWatts);
        double leftWatts = moveWatts - renew(tier, round ? Holds.ROUND_SECONDS : OVERDUE_SECONDS);
        if (round) {
            leftWatts -= level(tier, bandWatts);
        }
        if (Math.abs(leftWatts) >= 1) {
            move(tier, leftWatts, levelWatts, bandWatts);
        }
        return send(tier, nowSeconds);
    }

    /** Water-filling in two layers: first what the units' energy favours, and only then the rest of their power. */
    private void findFairShares(Tier tier, double levelWatts) {
        int sign = levelWatts > 0 ? 1 : -1;
        Tier.Side side = tier.side(sign);
        double first = Math.min(1, Math.abs(levelWatts) / Math.max(1, side.preferredWatts));
        double second = Math.clamp(
                (Math.abs(levelWatts) - side.preferredWatts) / Math.max(1, side.usableWatts - side.preferredWatts),
                0,
                1);
        for (int row = 0; row < tier.count; row++) {
            TrackedUnit unit = tier.units[row];
            fairWatts[row] = (float)
                    (sign * ((first - second) * Tier.preferredWatts(unit, sign) + second * unit.usableWatts(sign)));
        }
    }

    private double renew(Tier tier, double withinSeconds) {
        double movedWatts = 0;
        for (int row = 0; row < tier.count; row++) {
            if (tier.slackSeconds[row] < withinSeconds && tier.spareCommands[row] > 0) {
                TrackedUnit unit = tier.units[row];
                double watts = Math.clamp(newWatts[row], -unit.usableWatts(-1), unit.usableWatts(1));
                movedWatts += shift(row, watts - newWatts[row]);
            }
        }
        return movedWatts;
    }

    /** Brings units that are far from their share nearer to it. This is how one that has come back is ramped in. */
    private double level(Tier tier, double bandWatts) {
        double leftWatts = LEVELLING_BANDS * bandWatts;
        double movedWatts = 0;
        for (int i = 0, row = tier.cursor % tier.count; i < tier.count && leftWatts > 0; i++) {
            double strideWatts = STRIDE * tier.units[row].nameplateWatts;
            double offWatts = fairWatts[row] - newWatts[row];
            boolean opposed = fairWatts[row] * newWatts[row] <= 0 && newWatts[row] != 0;
            if ((opposed || Math.abs(offWatts) > strideWatts)
                    && (commanded[row] || newWatts[row] == 0)
                    && tier.mayMove(row)) {
                double watts =
                        Math.min(Math.min(Math.abs(offWatts), 2 * strideWatts), Math.min(leftWatts, bandWatts / 4));
                movedWatts += shift(row, Math.copySign(watts, offWatts));
                leftWatts -= watts;
            }
            row = row + 1 == tier.count ? 0 : row + 1;
        }
        return movedWatts;
    }

    private void move(Tier tier, double moveWatts, double levelWatts, double bandWatts) {
        int sign = moveWatts > 0 ? 1 : -1;
        double leftWatts = Math.abs(moveWatts);
        double largestStepWatts = Math.max(bandWatts, leftWatts) / 4;
        double stepsWatts = 0;
        double renewedStepsWatts = 0;
        int movable = 0;
        for (int row = 0; row < tier.count; row++) {
            double strideWatts = STRIDE * tier.units[row].nameplateWatts;
            roomWatts[row] = (float) Math.min(
                    Math.min(strideWatts, largestStepWatts), room(tier, row, sign, strideWatts / 2, levelWatts));
            stepsWatts += roomWatts[row];
            renewedStepsWatts += commanded[row] ? roomWatts[row] : 0;
            movable += roomWatts[row] > 0 ? 1 : 0;
        }
        if (renewedStepsWatts >= 2 * leftWatts && renewedStepsWatts * movable >= FEWEST_MOVED * stepsWatts) {
            stepInTurn(tier, sign, leftWatts, leftWatts / renewedStepsWatts * 4, true);
        } else if (stepsWatts >= leftWatts) {
            stepInTurn(
                    tier,
                    sign,
                    leftWatts,
                    leftWatts / stepsWatts * Math.max(1, (double) movable / FEWEST_MOVED),
                    false);
        } else {
            leftWatts -= spread(tier, sign, leftWatts, 0, levelWatts);
            spread(tier, sign, leftWatts, Double.POSITIVE_INFINITY, moveWatts);
        }
    }

    /** How far a unit can go, if it may pass its fair share by the lead but never work against the level. */
    private double room(Tier tier, int row, int sign, double leadWatts, double levelWatts) {
        double limitWatts = sign * levelWatts > 0 ? tier.units[row].usableWatts(sign) : 0;
        double watts = Math.min(limitWatts, sign * fairWatts[row] + leadWatts) - sign * newWatts[row];
        return watts > 0 && tier.mayMove(row) ? watts : 0;
    }

    private void stepInTurn(Tier tier, int sign, double moveWatts, double share, boolean onlyRenewed) {
        double leftWatts = moveWatts;
        int row = tier.cursor % tier.count;
        for (int i = 0; i < tier.count && leftWatts > 0; i++) {
            if (roomWatts[row] > 0 && (commanded[row] || !onlyRenewed)) {
                leftWatts -= sign * shift(row, sign * Math.min(leftWatts, Math.min(1, share) * roomWatts[row]));
            }
            row = row + 1 == tier.count ? 0 : row + 1;
        }
        tier.cursor = row;
    }

    /** Moves every unit by the same share of its room, and returns how much that placed. */
    private double spread(Tier tier, int sign, double moveWatts, double leadWatts, double levelWatts) {
        if (moveWatts < 1) {
            return 0;
        }
        double sumWatts = 0;
        for (int row = 0; row < tier.count; row++) {
            roomWatts[row] = (float) room(tier, row, sign, leadWatts, levelWatts);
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

    private double shift(int row, double watts) {
        commanded[row] = true;
        newWatts[row] += (float) watts;
        return watts;
    }

    private double send(Tier tier, double nowSeconds) {
        double changeWatts = 0;
        for (int row = 0; row < tier.count; row++) {
            if (commanded[row]) {
                TrackedUnit unit = tier.units[row];
                int watts = (int) Math.rint(newWatts[row] / unit.response.gain());
                commands.add(unit.slot, watts, Holds.seconds(unit, nowSeconds));
                changeWatts += watts - tier.setpointWatts[row];
            }
        }
        return changeWatts;
    }
}
