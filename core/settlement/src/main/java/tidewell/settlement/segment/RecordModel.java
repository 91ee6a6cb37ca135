package tidewell.settlement.segment;

/**
 * Predicts a unit's records from its commands. A command is in force until the next one or the end of its hold, and a
 * battery follows it with a gain and a lag, which are learnt as the rows go by. What is left is network jitter and
 * meter noise.
 */
final class RecordModel {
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
        var battery = new BatteryModel();
        battery.startAt(from < to ? block.setpointWatts()[from] : 0);
        for (int row = from; row < to; row++) {
            if (block.report()[row] != Block.NO_RECORD) {
                int guess = battery.follow(block.setpointWatts()[row], block.inForceMillis()[row]);
                int context = Contexts.DELIVERED + Contexts.scale(battery.errorWatts());
                block.deliveredWatts()[row] = coder.code(context, block.deliveredWatts()[row], guess);
                battery.learn(block.deliveredWatts()[row], row - from);
            }
        }
    }

    /** The weight of a new value in a mean of all so far, or of about the last {@code memory}. */
    static float pace(int seen, int memory) {
        return 1f / (float) Math.min(seen, memory);
    }
}
