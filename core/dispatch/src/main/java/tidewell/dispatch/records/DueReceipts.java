package tidewell.dispatch.records;

import java.util.Arrays;
import java.util.BitSet;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.state.RowPrefetch;
import tidewell.dispatch.state.StoredRecords;
import tidewell.protocol.RecordRow;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;

/**
 * The receipts that a holder may give. A device forgets all its records up to a receipt. So each answers what the
 * device has listed, and ends before the first of its records that is not stored.
 */
public final class DueReceipts {
    private static final int BOOT_ID = 0;
    private static final int OLDEST_STAMP = 1;
    private static final int OLDEST_EXTENT = 2;
    private static final int COLUMNS = 3;

    private final PoolState state;

    /** A device that has fallen silent may have been swapped for one that holds other records. */
    private final BitSet heardSinceCommand = new BitSet();

    private long[] rows = {};

    public DueReceipts(PoolState state) {
        this.state = state;
    }

    public void grow(int slots) {
        rows = Arrays.copyOf(rows, slots * COLUMNS);
    }

    public void fetch(RowPrefetch units) {
        units.fetch(rows, COLUMNS);
    }

    /** The same before commands, which carry receipts. */
    public void fetchForCommands(RowPrefetch units) {
        fetch(units);
        state.records().fetch(units);
    }

    public void heard(ReportRow report) {
        int row = report.getSlot() * COLUMNS;
        heardSinceCommand.set(report.getSlot());
        if (rows[row + BOOT_ID] != report.getBootId()) {
            rows[row + BOOT_ID] = report.getBootId();
            rows[row + OLDEST_STAMP] = Stamp.NONE;
        }
        if (report.getRecordsCount() > 0) {
            rows[row + OLDEST_STAMP] = report.oldestRecordStamp();
            rows[row + OLDEST_EXTENT] = StoredRecords.extentOf(report.getRecords(0));
        }
    }

    /** The stamp of the receipt that rides on the slot's next command, or none. */
    public long takeForCommand(int slot) {
        if (!heardSinceCommand.get(slot)) {
            return Stamp.NONE;
        }
        heardSinceCommand.clear(slot);
        int row = slot * COLUMNS;
        return state.records().receipt(slot, rows[row + OLDEST_STAMP], (int) rows[row + OLDEST_EXTENT]);
    }

    /** The stamp of the receipt for this report's list, or none. */
    public long answerTo(ReportRow report, long restoredEpoch) {
        long through = Stamp.NONE;
        for (int i = 0; i < report.getRecordsCount(); i++) {
            RecordRow record = report.getRecords(i);
            long stamp = state.records().receipt(report.getSlot(), record.stamp(), StoredRecords.extentOf(record));
            if (stamp == Stamp.NONE && !state.isOfNoRevision(report.getSlot(), record.stamp(), restoredEpoch)) {
                break;
            }
            through = Math.max(through, stamp);
        }
        return through;
    }
}
