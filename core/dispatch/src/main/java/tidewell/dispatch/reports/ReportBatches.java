package tidewell.dispatch.reports;

import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tidewell.dispatch.links.ScannedReports;
import tidewell.dispatch.wire.Relayed;
import tidewell.protocol.unit.Spread;

/**
 * The messages of reports that this holder has read between two summaries, numbered from 0. A small pool's have about one
 * report each and are kept for a second, so they lie end to end and are no objects.
 */
final class ReportBatches {
    private static final int FINGERPRINT = 0;
    private static final int READ_MILLIS = 1;
    private static final int END = 2;
    private static final int BUCKET = 3;
    private static final int CLOUD = 4;
    private static final int FLAGS = 5;
    private static final int COLUMNS = 6;

    private static final int HEARTBEAT = 1;
    private static final int SOLE = 2;

    private final List<String> clouds = new ArrayList<>();
    private byte[] bytes;
    private long[] rows;
    private int count;

    ReportBatches(int expectedCount, int expectedBytes) {
        bytes = new byte[expectedBytes];
        rows = new long[expectedCount * COLUMNS];
    }

    void add(ScannedReports reports, long readMillis) {
        int start = bytes();
        int end = start + reports.payload().size();
        int row = count++ * COLUMNS;
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, end + end / 2);
        }
        if (row == rows.length) {
            rows = Arrays.copyOf(rows, 2 * row + COLUMNS);
        }
        reports.payload().copyTo(bytes, start);
        rows[row + FINGERPRINT] = reports.fingerprint();
        rows[row + READ_MILLIS] = readMillis;
        rows[row + END] = end;
        rows[row + BUCKET] = reports.bucket();
        rows[row + CLOUD] = bitOf(reports.cloud());
        rows[row + FLAGS] = (reports.count() == 0 ? HEARTBEAT : 0)
                | (reports.spread() == Spread.SPREAD_ONE_HOLDER_VALUE ? SOLE : 0);
    }

    private long bitOf(String cloud) {
        int number = clouds.indexOf(cloud);
        if (number < 0 && clouds.size() < Long.SIZE) {
            number = clouds.size();
            clouds.add(cloud);
        }
        return number < 0 ? 0 : 1L << number;
    }

    /** It voids all that {@link #relayed} has given. */
    ReportBatches emptied() {
        clouds.clear();
        count = 0;
        return this;
    }

    int roomBytes() {
        return bytes.length;
    }

    int count() {
        return count;
    }

    int bytes() {
        return startOf(count);
    }

    private int startOf(int batch) {
        return batch == 0 ? 0 : (int) rows[(batch - 1) * COLUMNS + END];
    }

    long fingerprint(int batch) {
        return rows[batch * COLUMNS + FINGERPRINT];
    }

    long readMillis(int batch) {
        return rows[batch * COLUMNS + READ_MILLIS];
    }

    int bucket(int batch) {
        return (int) rows[batch * COLUMNS + BUCKET];
    }

    /** One bit that all batches of its cloud have. None if there are too many clouds. */
    long cloudBit(int batch) {
        return rows[batch * COLUMNS + CLOUD];
    }

    /** It has no report. A cloud's are all alike, so a fingerprint cannot tell whether a peer has had one. */
    boolean isHeartbeat(int batch) {
        return (rows[batch * COLUMNS + FLAGS] & HEARTBEAT) != 0;
    }

    /** The client sent it to no other holder. */
    boolean isSole(int batch) {
        return (rows[batch * COLUMNS + FLAGS] & SOLE) != 0;
    }

    Relayed relayed(int batch, long nowMillis) {
        int start = startOf(batch);
        return Relayed.newBuilder()
                .setAgeMs(Math.clamp(nowMillis - readMillis(batch), 0, Integer.MAX_VALUE))
                .setReports(UnsafeByteOperations.unsafeWrap(bytes, start, startOf(batch + 1) - start))
                .build();
    }
}
