package tidewell.dispatch;

import java.util.function.IntToLongFunction;
import tidewell.protocol.unit.Reports;

/**
 * Reports come in no order of slots, so each would wait for its unit's row to come from memory. Touching the rows of
 * the next few first lets the processor fetch them side by side.
 */
final class ReadAhead {
    private static final int REPORTS = 64;

    private final IntToLongFunction touchRow;
    private final int[] slots = new int[REPORTS];

    /** Means nothing. It keeps the compiler from leaving out the reads. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    /** @param touchRow reads from the row of a slot that is not negative */
    ReadAhead(IntToLongFunction touchRow) {
        this.touchRow = touchRow;
    }

    /** It is called before each report of a batch in turn. */
    void before(Reports batch, int report) {
        if (report % REPORTS != 0) {
            return;
        }
        int size = Math.min(REPORTS, batch.getReportsCount() - report);
        for (int i = 0; i < size; i++) {
            slots[i] = batch.getReports(report + i).getSlot();
        }
        long sum = 0;
        for (int i = 0; i < size; i++) {
            sum += slots[i] < 0 ? 0 : touchRow.applyAsLong(slots[i]);
        }
        touched += sum;
    }
}
