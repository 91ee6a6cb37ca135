package tidewell.settlement.segment;

import tidewell.protocol.Stamp;

/**
 * Predicts a unit's next command. For each column it makes four guesses, one for each habit that a planner may have,
 * and codes which was nearest and by how much it missed. A planner without these habits costs space, never exactness.
 */
final class CommandModel {
    /** A hold that ends this much later than the last one is a renewal. */
    private static final int RENEWAL_MILLIS = 400;

    /** By revision: when it was proposed, from the first. */
    final int[] millis;

    private final Coder coder;
    private final Block block;
    private final float[] targetWatts;
    private final int[] nextEpoch;
    private final Renewals renewals;
    /** By revision: what the last unit that had it did next, its hold, and its step over its usual step. */
    private final int[] lastSuccessor;

    private final int[] lastHold;
    private final float[] usualStep;

    /** By revision: how much longer than usual it took from its plan to its proposal. */
    private final float[] planningMillis;

    private final int[] timesSeen;

    private int choice;
    private int revisionChoice;

    CommandModel(Coder coder, Block block, Revisions revisions, byte version) {
        this.coder = coder;
        this.block = block;
        int count = revisions.size();
        millis = new int[count];
        targetWatts = new float[count];
        nextEpoch = new int[count + 1];
        for (int i = count - 1; i >= 0; i--) {
            millis[i] = (int) ((revisions.proposedMicros()[i] - revisions.proposedMicros()[0]) / 1_000);
            targetWatts[i] = (float) revisions.targetWatts()[i];
            nextEpoch[i] = Stamp.revision(revisions.stamps()[i]) == 0 ? i : nextEpoch[i + 1];
        }
        renewals = new Renewals(millis, version);
        lastSuccessor = new int[count + 1];
        lastHold = new int[count];
        usualStep = new float[count];
        planningMillis = new float[count];
        timesSeen = new int[count];
    }

    /** The rows of one unit. */
    void code(int from, int to) {
        codeTimes(from, to);
        codeSetpoints(from, to);
    }

    private void codeTimes(int from, int to) {
        int previous = -1;
        int hold = 0;
        // When the unit's hold ends, on the clock of the plan.
        float endMillis = 0;
        for (int row = from; row < to; row++) {
            int revision = codeRevision(row, previous, (int) endMillis);
            float plannedMillis = (float) millis[revision] - planningMillis[revision];
            float leftMillis = endMillis - plannedMillis;
            int renewed = like(hold, leftMillis + (float) renewals.cycleMillis());
            int guess = choose(
                    Contexts.HOLD_CHOICE + revisionChoice,
                    block.holdMillis()[row],
                    renewed,
                    like(hold, leftMillis),
                    hold,
                    lastHold[revision]);
            hold = (choice & 1) == 0 ? guess : guess + codeHoldMiss(block.holdMillis()[row] - guess);
            block.holdMillis()[row] = hold;
            lastHold[revision] = hold;
            previous = revision;

            float movedMillis = (float) hold - leftMillis;
            if (row > from && movedMillis > RENEWAL_MILLIS) {
                renewals.learn(revision, (int) endMillis, (int) leftMillis, movedMillis);
                movedMillis -= (float) renewals.cycleMillis();
            }
            endMillis = plannedMillis + (float) hold;
            if (row > from && Math.abs(movedMillis) < Renewals.NEAR_MILLIS) {
                // The slip is partly the revision's and partly rounding. What is left of it is the unit's.
                float ofRevision = movedMillis / (float) Math.min(++timesSeen[revision], 16);
                planningMillis[revision] += ofRevision;
                endMillis -= ofRevision + (movedMillis - ofRevision) * (row - from < 4 ? 0.5f : 0.85f);
            }
        }
    }

    /** Holds are mostly round numbers, and then their last digit costs nothing. */
    private int codeHoldMiss(int missMillis) {
        int tens = coder.code(Contexts.HOLD_MISS + choice / 2, missMillis / 10, 0);
        return 10 * tens + coder.code(Contexts.HOLD_DIGIT, missMillis % 10, 0);
    }

    private int codeRevision(int row, int previous, int endMillis) {
        int renewal = renewals.revisionAfter(previous, endMillis);
        int guess = choose(
                Contexts.REVISION_CHOICE + revisionChoice,
                block.revision()[row],
                nextEpoch[previous + 1],
                renewal,
                lastSuccessor[previous + 1],
                previous + 1);
        int revision = correct(Contexts.REVISION_MISS + choice / 2, block.revision()[row], guess);
        revisionChoice = choice;
        block.revision()[row] = revision;
        lastSuccessor[previous + 1] = revision;
        return revision;
    }

    private void codeSetpoints(int from, int to) {
        int watts = 0;
        int earlierWatts = 0;
        float targetThen = 0;
        float covariance = 0;
        float variance = 1;
        float meanStep = 100;
        float meanMiss = 1_000;
        int moved = 1;
        for (int row = from; row < to; row++) {
            int revision = block.revision()[row];
            float targetStep = targetWatts[revision] - targetThen;
            int following = watts + (int) (covariance / variance * targetStep);
            int withOthers = watts + (int) (usualStep[revision] * meanStep);
            int context = Contexts.SETPOINT_CHOICE
                    + 2 * Math.min(Contexts.CHOICES - 1, (int) (4 * Math.abs(usualStep[revision])))
                    + moved;
            int guess = choose(context, block.setpointWatts()[row], watts, following, withOthers, earlierWatts);
            int next = correct(Contexts.SETPOINT_MISS + Contexts.scale(meanMiss), block.setpointWatts()[row], guess);
            block.setpointWatts()[row] = next;
            moved = next == watts ? 0 : 1;
            float step = (float) next - (float) watts;
            usualStep[revision] += (Contexts.within(step / meanStep, -8, 8) - usualStep[revision]) / 8;
            if (moved == 1) {
                float pace = row - from < 4 ? 0.5f : 0.2f;
                meanMiss += (Math.abs((float) next - (float) guess) - meanMiss) * pace;
                meanStep += row == from ? 0 : (Math.abs(step) - meanStep) * pace / 2;
                covariance = 0.9f * covariance + step * targetStep;
                variance = 0.9f * variance + targetStep * targetStep + 1;
                targetThen = targetWatts[revision];
                earlierWatts = watts;
                watts = next;
            }
        }
    }

    /** Codes which guess is nearest and whether it is exact, leaves that in {@link #choice}, and gives the guess. */
    private int choose(int context, int value, int first, int second, int third, int fourth) {
        if (coder instanceof Encoder) {
            long best = Math.min(
                    Math.min(rank(value, first, 0), rank(value, second, 1)),
                    Math.min(rank(value, third, 2), rank(value, fourth, 3)));
            choice = 2 * (int) (best & 3) + (best > 3 ? 1 : 0);
        }
        choice = coder.code(context, choice);
        return choice < 4 ? (choice < 2 ? first : second) : (choice < 6 ? third : fourth);
    }

    private int correct(int context, int value, int guess) {
        return (choice & 1) == 0 ? guess : coder.code(context, value, guess);
    }

    /** Rounds a guess to hundredths of a second if the example is. */
    private static int like(int exampleMillis, float guessMillis) {
        return exampleMillis % 10 == 0 ? ((int) (guessMillis / 10 + 0.5f)) * 10 : (int) (guessMillis + 0.5f);
    }

    private static long rank(int value, int guess, int index) {
        return Math.abs((long) value - guess) << 2 | index;
    }
}
