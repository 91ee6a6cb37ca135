package tidewell.checker;

import tidewell.common.Table;

/** Reads the cells of a history, in which empty means unknown. */
final class Cell {
    /** An unknown whole number. Unknown real numbers are NaN, which fails every comparison. */
    static final long NONE = Long.MIN_VALUE;

    private Cell() {}

    static double real(Table row, String column) {
        return row.text(column, "nan").equalsIgnoreCase("nan") ? Double.NaN : row.number(column);
    }

    static long whole(Table row, String column) {
        return row.whole(column, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    static long wholeOrNone(Table row, String column) {
        return row.has(column) ? whole(row, column) : NONE;
    }
}
