package tidewell.settlement.statement;

import tidewell.settlement.query.Slice;
import tidewell.settlement.segment.BatteryModel;
import tidewell.settlement.segment.Block;

/**
 * Estimates what a battery delivers after a hold has run out, while its power falls back to the baseline. No command
 * is in force then, so no record covers it. The estimate rests on the gain and lag that the unit's own records in the
 * same segment show.
 */
final class RunOn {
    /** Any battery has stopped after this long. */
    private static final float AT_REST_MILLIS = 60_000;

    interface Estimates {
        /** The energy that follows this row's record. */
        void add(int row, long wattMillis);
    }

    private RunOn() {}

    static void estimate(Slice slice, int unit, Estimates estimates) {
        Block block = slice.block();
        for (int row = block.starts()[unit]; row < block.starts()[unit + 1]; row++) {
            if (ranOut(block, row) && block.setpointWatts()[row] != 0) {
                // The first pass only learns, so that an early hold is judged as well as a late one.
                var battery = new BatteryModel();
                replay(slice, unit, battery, (_, _) -> {});
                replay(slice, unit, battery, estimates);
                return;
            }
        }
    }

    private static void replay(Slice slice, int unit, BatteryModel battery, Estimates estimates) {
        Block block = slice.block();
        int first = block.starts()[unit];
        int end = block.starts()[unit + 1];
        battery.startAt(block.setpointWatts()[first]);
        int row = recordFrom(block, first, end);
        // Where the battery was before its first record is not known, so that one teaches nothing.
        for (boolean known = false; row < end; known = true) {
            int next = recordFrom(block, row + 1, end);
            battery.follow(block.setpointWatts()[row], block.inForceMillis()[row]);
            if (known) {
                battery.learn(block.deliveredWatts()[row], row - first);
            }
            if (ranOut(block, row)) {
                float idleMillis = next < end ? idleMillis(slice, row, next) : AT_REST_MILLIS;
                estimates.add(row, Math.round((double) battery.runOn(idleMillis)));
            }
            row = next;
        }
    }

    private static int recordFrom(Block block, int from, int end) {
        int row = from;
        while (row < end && block.report()[row] == Block.NO_RECORD) {
            row++;
        }
        return row;
    }

    private static boolean ranOut(Block block, int row) {
        return block.report()[row] != Block.NO_RECORD && block.inForceMillis()[row] >= block.holdMillis()[row];
    }

    /** From the end of one record to the start of the next, which has the rest of the fall. */
    private static float idleMillis(Slice slice, int row, int next) {
        long[] proposedMicros = slice.revisions().proposedMicros();
        Block block = slice.block();
        long apartMillis = (proposedMicros[block.revision()[next]] - proposedMicros[block.revision()[row]]) / 1_000;
        return Math.clamp((float) (apartMillis - block.inForceMillis()[row]), 0, AT_REST_MILLIS);
    }
}
