package tidewell.settlement.segment;

import java.util.Arrays;
import tidewell.protocol.Counted;

/** The counters of a block's records, by row. They take no memory until one record has any. */
public final class BlockCounters {
    private static final int COLUMNS = 7;

    private final int rows;
    private int[] values = {};
    private boolean haveLaterMarks;

    BlockCounters(int rows) {
        this.rows = rows;
    }

    public boolean isEmpty() {
        return values.length == 0;
    }

    /** Whether any has. */
    boolean haveLaterMarks() {
        return haveLaterMarks;
    }

    boolean areSameAs(BlockCounters other) {
        return Arrays.equals(values, other.values);
    }

    /** 0 if the row has none. */
    public int marks(int row) {
        return isEmpty() ? 0 : values[row * COLUMNS];
    }

    public Counted get(int row) {
        return marks(row) == 0 ? Counted.NONE : at(row);
    }

    /** Of a row that has them. The compiler can do without this object, and not without one that may be another. */
    Counted at(int row) {
        int at = row * COLUMNS;
        return new Counted(
                values[at],
                values[at + 1],
                values[at + 2],
                values[at + 3],
                values[at + 4],
                values[at + 5],
                values[at + 6]);
    }

    public void set(int row, Counted counted) {
        if (counted.isPresent()) {
            values = isEmpty() ? new int[rows * COLUMNS] : values;
            int at = row * COLUMNS;
            values[at] = counted.marks();
            values[at + 1] = counted.startClockMillis();
            values[at + 2] = counted.upJoules();
            values[at + 3] = counted.downJoules();
            values[at + 4] = counted.fallUpJoules();
            values[at + 5] = counted.fallDownJoules();
            values[at + 6] = counted.doubtJoules();
            haveLaterMarks |= counted.hasLaterMarks();
        }
    }
}
