package tidewell.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Arrays;

/**
 * Reports as flat rows in one array, which is used again for batch after batch. A report is decoded into its row once, and
 * becomes no object. See journal/decisions/flat-rows.md.
 */
public final class ReportRows {
    /** Bytes are read a word at a time, so an array must go on for this long behind a report. */
    public static final int PADDING_BYTES = Long.BYTES;

    /** More than any batch of true reports takes. The room for a larger one is not kept. */
    private static final int MOST_KEPT_CELLS = 1 << 17;

    private static final long[] ZEROS = new long[ReportRow.CELLS];

    /** Each row is followed by those of its records. */
    long[] cells = {};

    byte[] encoded = {};

    private final ReportDecoder decoder = new ReportDecoder(this);
    private final ReportRow cursor = new ReportRow(this);
    private int[] starts = {};
    private int count;
    private int usedCells;

    public int count() {
        return count;
    }

    /** Always the same object, which shows this row until the next call. */
    public ReportRow row(int index) {
        cursor.at = starts[index];
        return cursor;
    }

    public void clear() {
        count = usedCells = 0;
        if (cells.length > MOST_KEPT_CELLS) {
            cells = new long[0];
        }
    }

    /** Adds an encoded {@code Report}. If it is malformed, its row is left unfinished. */
    public ReportRow decode(byte[] padded, int from, int to) throws InvalidProtocolBufferException {
        decoder.decode(padded, from, to, begin(addZeros(ReportRow.CELLS)));
        encoded = padded;
        ReportRow row = row(count - 1);
        row.set(ReportRow.SPAN, (long) from << Integer.SIZE | (to - from));
        return row;
    }

    /** Adds a copy. */
    public void add(ReportRow row) {
        int size = ReportRow.CELLS + row.getRecordsCount() * RecordRow.CELLS;
        int start = begin(addCells(size));
        System.arraycopy(row.rows.cells, row.at, cells, start, size);
    }

    private int begin(int start) {
        if (count == starts.length) {
            starts = Arrays.copyOf(starts, 2 * count + 1);
        }
        starts[count++] = start;
        return start;
    }

    /** Gives the place of the first. */
    int addZeros(int size) {
        int start = addCells(size);
        System.arraycopy(ZEROS, 0, cells, start, size);
        return start;
    }

    private int addCells(int size) {
        if (usedCells + size > cells.length) {
            cells = Arrays.copyOf(cells, usedCells + usedCells / 2 + size);
        }
        usedCells += size;
        return usedCells - size;
    }
}
