package tidewell.settlement.segment;

import java.util.Arrays;

/**
 * The commands of a run of slots, unit after unit and each unit's in order, with their records beside them.
 *
 * @param starts the first row of each unit, and then the number of rows
 * @param revision an index into the segment's revisions
 * @param report {@link #NO_RECORD}, {@link #RECORD} or {@link #FIRST_SINCE_BOOT}. Without one the next two are zero
 */
public record Block(
        int[] starts,
        int[] revision,
        int[] setpointWatts,
        int[] holdMillis,
        byte[] report,
        int[] deliveredWatts,
        int[] inForceMillis,
        BlockCounters counters) {
    public static final int MAX_UNITS = 1024;
    public static final byte NO_RECORD = 0;
    public static final byte RECORD = 1;
    public static final byte FIRST_SINCE_BOOT = 2;

    public static Block allocate(int[] starts) {
        int rows = starts[starts.length - 1];
        return new Block(
                starts,
                new int[rows],
                new int[rows],
                new int[rows],
                new byte[rows],
                new int[rows],
                new int[rows],
                new BlockCounters(rows));
    }

    public static byte report(boolean firstSinceBoot) {
        return firstSinceBoot ? FIRST_SINCE_BOOT : RECORD;
    }

    public int units() {
        return starts.length - 1;
    }

    public int rows() {
        return revision.length;
    }

    boolean hasSameRows(Block other) {
        return Arrays.equals(starts, other.starts)
                && Arrays.equals(revision, other.revision)
                && Arrays.equals(setpointWatts, other.setpointWatts)
                && Arrays.equals(holdMillis, other.holdMillis)
                && Arrays.equals(report, other.report)
                && Arrays.equals(deliveredWatts, other.deliveredWatts)
                && Arrays.equals(inForceMillis, other.inForceMillis)
                && counters.areSameAs(other.counters);
    }

    /** Brings the row's record into the cache, if there is such a row. The result means nothing. */
    public int touch(int row) {
        return row < rows()
                ? revision[row] + report[row] + deliveredWatts[row] + inForceMillis[row] + counters.marks(row)
                : 0;
    }

    public void setRecord(int row, boolean firstSinceBoot, int watts, int millis) {
        report[row] = report(firstSinceBoot);
        deliveredWatts[row] = watts;
        inForceMillis[row] = millis;
    }
}
