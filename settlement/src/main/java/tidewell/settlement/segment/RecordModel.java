package tidewell.settlement.segment;

/**
 * Predicts a unit's records from its commands. A command is in force until the next one or the end of its hold, and a
 * battery follows it with a gain and a lag, which are learnt as the rows go by. What is left is network jitter and
 * meter noise.
 */
final class RecordModel {
    private static final float FIRST_LAG_MILLIS = 550;
    private static final float MIN_LAG_MILLIS = 50;
    private static final float MAX_LAG_MILLIS = 10_000;

    private final Coder coder;
    private final Block block;
    private final int[] millis;

    /** {@code millis} says when each revision was proposed. */
    RecordModel(Coder coder, Block block, int[] millis) {
        this.coder = coder;
        this.block = block;
        this.millis = millis;
    }

    /** The rows of one unit. */
    void code(int from, int to) {
        int report = Block.RECORD;
        for (int row = from; row < to; row++) {
            report = coder.code(Contexts.REPORT + report, block.report()[row]);
            block.report()[row] = (byte) report;
        }
        codeTimesInForce(from, to);
        codeDeliveries(from, to);
    }

    private void codeTimesInForce(int from, int to) {
        // How much later than usual the last command arrived. The next record is that much shorter.
        float lateMillis = 0;
        float meanMiss = 20;
        for (int row = from; row < to; row++) {
            if (block.report()[row] == Block.NO_RECORD) {
                continue;
            }
            int next = row + 1;
            while (next < to && block.report()[next] == Block.NO_RECORD) {
                next++;
            }
            int hold = block.holdMillis()[row];
            int gap = next < to ? millis[block.revision()[next]] - millis[block.revision()[row]] : hold;
            if (gap >= hold) {
                block.inForceMillis()[row] = coder.code(Contexts.RAN_OUT, block.inForceMillis()[row], hold);
                lateMillis = 0;
                continue;
            }
            int guess = gap - (int) lateMillis;
            block.inForceMillis()[row] =
                    coder.code(Contexts.IN_FORCE + Contexts.scale(meanMiss), block.inForceMillis()[row], guess);
            float miss = (float) (block.inForceMillis()[row] - guess);
            lateMillis = miss * (1 - pace(row - from + 2, 16));
            meanMiss += (Math.abs(miss) - meanMiss) * pace(row - from + 3, 20);
        }
    }

    private void codeDeliveries(int from, int to) {
        float gain = 1;
        float lagMillis = FIRST_LAG_MILLIS;
        float gainWeight = 100;
        float lagWeight = 3e-6f;
        float noiseWatts = 12;
        float doubt = 0.25f;
        // The setpoint that the battery has got to.
        float reachedWatts = from < to ? (float) block.setpointWatts()[from] : 0;
        for (int row = from; row < to; row++) {
            if (block.report()[row] == Block.NO_RECORD) {
                continue;
            }
            float setpoint = (float) block.setpointWatts()[row];
            float spanMillis = (float) Math.max(1, block.inForceMillis()[row]);
            float lags = spanMillis / lagMillis;
            float squared = lags * lags;
            // The share of a step that is still owed at the end: a dead time and a settling, with no exponential.
            float left = 1 / (1 + lags + squared * (1 + lags + 3 * squared));
            float behindWatts = (reachedWatts - setpoint) * (1 - left) / lags;
            float meanWatts = setpoint + behindWatts;
            float expected = noiseWatts * (0.3f + 1500 / (spanMillis + 150)) + doubt * Math.abs(behindWatts);
            int guess = (int) (gain * meanWatts);
            block.deliveredWatts()[row] =
                    coder.code(Contexts.DELIVERED + Contexts.scale(expected), block.deliveredWatts()[row], guess);

            // Least squares for each parameter alone, with every row weighed by its expected error.
            float inverse = 1 / expected;
            float miss = ((float) block.deliveredWatts()[row] - (float) guess) * inverse;
            float byGain = meanWatts * inverse;
            float byLag = behindWatts * inverse * (1 - left) / lagMillis;
            gainWeight = 0.5f * gainWeight + byGain * byGain + 10;
            lagWeight = 0.85f * lagWeight + byLag * byLag + 1e-7f;
            gain = Contexts.within(gain + miss * byGain / gainWeight, 0, 2);
            lagMillis = Contexts.within(lagMillis + miss * byLag / lagWeight, MIN_LAG_MILLIS, MAX_LAG_MILLIS);
            float surprise = (Contexts.within(Math.abs(miss), 0, 4) - 1) * pace(row - from + 3, 14);
            float moving = doubt * Math.abs(behindWatts) * inverse;
            noiseWatts = Contexts.within(noiseWatts * (1 + surprise * (1 - moving)), 1, 1e6f);
            doubt = Contexts.within(doubt * (1 + 2 * surprise * moving), 0.01f, 2);
            reachedWatts = setpoint + (reachedWatts - setpoint) * left;
        }
    }

    /** The weight of a new value in a mean of all so far, or of about the last {@code memory}. */
    private static float pace(int seen, int memory) {
        return 1f / (float) Math.min(seen, memory);
    }
}
