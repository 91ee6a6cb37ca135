package tidewell.settlement.statement;

import static tidewell.protocol.Commanding.CLOCK_DRIFT;

import tidewell.settlement.query.Slice;
import tidewell.settlement.segment.Block;

/**
 * Works out when a unit applied each command, which no record says. A command arrives after its proposal, and a record
 * that did not run out ends as the next begins. So a run of records lies as early as the promptest of them allows.
 */
final class Arrivals {
    /** A record that seems to end this long before the next one's start was still ended by it. */
    static final long HANDOVER_MILLIS = 1_500;

    /** A command may reach its unit as late as the widest fence allows, and half a second is added for clock drift. */
    private static final long LATEST_ARRIVAL_MILLIS = 3_500;

    private Arrivals() {}

    /**
     * Gives the start of each of a unit's rows that has a record, in milliseconds of UTC.
     *
     * @param earlierEndMillis when the unit's last record before these ended, or 0
     */
    static double[] of(Slice slice, int unit, double earlierEndMillis) {
        Block block = slice.block();
        int first = block.starts()[unit];
        double[] starts = new double[block.starts()[unit + 1] - first];
        double nextMillis = 0;
        for (int row = first + starts.length - 1; row >= first; row--) {
            if (block.report()[row] != Block.NO_RECORD) {
                double handedOver =
                        slice.ranOut(unit, row) ? 0 : nextMillis - block.inForceMillis()[row] * (1 + CLOCK_DRIFT);
                starts[row - first] = raised((double) proposedMillis(slice, row), handedOver, slice, row);
                nextMillis = block.report()[row] == Block.RECORD ? starts[row - first] : 0;
            }
        }
        double endMillis = earlierEndMillis;
        for (int row = first; row < first + starts.length; row++) {
            if (block.report()[row] == Block.RECORD) {
                starts[row - first] = raised(starts[row - first], endMillis, slice, row);
            }
            if (block.report()[row] != Block.NO_RECORD) {
                endMillis = endMillis(block, row, starts[row - first]);
            }
        }
        return starts;
    }

    /** The earliest that it can have ended. A fast clock would otherwise add up to seconds in an hour. */
    static double endMillis(Block block, int row, double startMillis) {
        return startMillis + block.inForceMillis()[row] * (1 - CLOCK_DRIFT);
    }

    /** A neighbour that would have a command arrive after it expired is of another run. */
    private static double raised(double startMillis, double byNeighbourMillis, Slice slice, int row) {
        return byNeighbourMillis <= (double) (proposedMillis(slice, row) + LATEST_ARRIVAL_MILLIS)
                ? Math.max(startMillis, byNeighbourMillis)
                : startMillis;
    }

    static long proposedMillis(Slice slice, int row) {
        return slice.revisions().proposedMicros()[slice.block().revision()[row]] / 1_000;
    }
}
