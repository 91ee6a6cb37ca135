package tidewell.checker;

import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Rows of whole numbers, each kept as a variable-length difference from the one above it. Neighbours in a history are
 * alike, so a row takes about a dozen bytes.
 */
final class PackedRows {
    private static final int MAX_BYTES_PER_VALUE = 10;

    private final long[] previous;
    private byte[] bytes = new byte[0];
    private int length;

    PackedRows(int columns) {
        previous = new long[columns];
    }

    void add(long[] row) {
        int needed = length + row.length * MAX_BYTES_PER_VALUE;
        if (needed > bytes.length) {
            bytes = Arrays.copyOf(bytes, needed + needed / 3);
        }
        for (int column = 0; column < row.length; column++) {
            long difference = row[column] - previous[column];
            previous[column] = row[column];
            long zigzag = (difference << 1) ^ (difference >> 63);
            for (; zigzag >>> 7 != 0; zigzag >>>= 7) {
                bytes[length++] = (byte) (zigzag | 0x80);
            }
            bytes[length++] = (byte) zigzag;
        }
    }

    /** The same array is passed each time. */
    void forEach(Consumer<long[]> eachRow) {
        long[] row = new long[previous.length];
        int at = 0;
        while (at < length) {
            for (int column = 0; column < row.length; column++) {
                long zigzag = 0;
                int shift = 0;
                do {
                    zigzag |= (bytes[at] & 0x7FL) << shift;
                    shift += 7;
                } while (bytes[at++] < 0);
                row[column] += (zigzag >>> 1) ^ -(zigzag & 1);
            }
            eachRow.accept(row);
        }
    }
}
