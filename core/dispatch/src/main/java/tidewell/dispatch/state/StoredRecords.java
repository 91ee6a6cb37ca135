package tidewell.dispatch.state;

import java.util.Arrays;
import tidewell.dispatch.wire.StoredRuns;
import tidewell.protocol.Counted;
import tidewell.protocol.LoggedRecords;
import tidewell.protocol.RecordRow;
import tidewell.protocol.Stamp;

/**
 * Which of each slot's records are known to be in the log. One that lies below the newest may well be missing, since a
 * slot can have had several journals, such as a controller's and its spare's. So this keeps runs: stretches of stamps in
 * which every record is stored.
 *
 * <p>Only the runs that grew last are kept. A record that comes again after its run was forgotten is logged again, and
 * readers take it once.
 */
public final class StoredRecords {
    /** The extent of a record that nothing can improve on. Any other's is its time in force. */
    static final int WHOLE = Integer.MAX_VALUE;

    private static final int LEAST_RUNS = 8;

    /** Two reports' worth, so that all of a list is still known when its receipt is due. */
    private static final int LEAST_RECORDS = 128;

    // A slot's runs lie end to end, the one that grew last first.
    private static final int FROM = 0;
    private static final int THROUGH = 1;
    private static final int RECORDS = 2;
    /** Less than whole only for a record that is as last heard, which has a run to itself. */
    private static final int EXTENT = 3;

    private static final int COLUMNS = 4;
    private static final long[] NO_RUNS = {};

    // Nearly every question is about a slot's first run, so that is in a flat row, with its two counts in one cell.
    private static final int RECORDS_AND_EXTENT = 2;
    /** No other run of the slot reaches beyond this. */
    private static final int OTHERS_THROUGH = 3;

    private long[] firstRuns = {};
    private long[][] otherRuns = {};

    /** How much of its command a record that a unit offers has. A reboot may have cut it short. */
    public static int extentOf(RecordRow record) {
        return record.getCutShort() ? record.getInForceMs() : WHOLE;
    }

    /** The same of so many records of an entry. */
    static int[] extentsOf(LoggedRecords logged, int count) {
        int[] marks = logged.counterMarks();
        int[] inForceMillis = {};
        int[] extents = new int[count];
        Arrays.fill(extents, WHOLE);
        for (int i = 0; i < Math.min(count, marks.length); i++) {
            if (Counted.isPartial(marks[i])) {
                inForceMillis = inForceMillis.length == 0 ? logged.inForceMillis() : inForceMillis;
                extents[i] = inForceMillis[i];
            }
        }
        return extents;
    }

    void grow(int slots) {
        int before = otherRuns.length;
        firstRuns = Arrays.copyOf(firstRuns, slots * COLUMNS);
        otherRuns = Arrays.copyOf(otherRuns, slots);
        for (int slot = before; slot < slots; slot++) {
            keep(slot, NO_RUNS);
        }
    }

    public void fetch(RowPrefetch units) {
        units.fetch(firstRuns, COLUMNS);
    }

    /** Whether this record is stored, or one that has all of it. */
    public boolean has(int slot, RecordRow record) {
        return receipt(slot, record.stamp(), extentOf(record)) != Stamp.NONE;
    }

    /** The stamp up to which all records are stored from this one on, or none if this one is not. */
    public long receipt(int slot, long stamp, int extent) {
        int row = slot * COLUMNS;
        if (isInFirstRun(row, stamp)) {
            return (int) firstRuns[row + RECORDS_AND_EXTENT] >= extent ? firstRuns[row + THROUGH] : Stamp.NONE;
        }
        if (stamp > firstRuns[row + OTHERS_THROUGH]) {
            return Stamp.NONE;
        }
        long[] runs = otherRuns[slot];
        int run = find(runs, stamp);
        return run >= 0 && runs[run + EXTENT] >= extent ? runs[run + THROUGH] : Stamp.NONE;
    }

    private boolean isInFirstRun(int row, long stamp) {
        return stamp >= firstRuns[row + FROM] && stamp <= firstRuns[row + THROUGH];
    }

    /** Of a record that is stored. */
    public int extentAt(int slot, long stamp) {
        long[] runs = runsOf(slot);
        return (int) runs[find(runs, stamp) + EXTENT];
    }

    /** @param newestStamp that of the slot's newest record before this one */
    void add(int slot, long stamp, int extent, boolean followsNewest, long newestStamp) {
        if (!followsNewest || extent != WHOLE || !extend(slot, newestStamp, stamp)) {
            addAlone(slot, stamp, extent);
        }
    }

    /** Says whether the slot has a whole run that ends with the first stamp, which then goes on to the second. */
    private boolean extend(int slot, long endStamp, long stamp) {
        int row = slot * COLUMNS;
        if (isInFirstRun(row, endStamp)) {
            long counts = firstRuns[row + RECORDS_AND_EXTENT];
            boolean follows = firstRuns[row + THROUGH] == endStamp && (int) counts == WHOLE;
            if (follows) {
                firstRuns[row + THROUGH] = stamp;
                firstRuns[row + RECORDS_AND_EXTENT] = counts((counts >> Integer.SIZE) + 1, WHOLE);
            }
            return follows;
        }
        long[] runs = runsOf(slot);
        int run = find(runs, endStamp);
        boolean follows = run >= 0 && runs[run + THROUGH] == endStamp && runs[run + EXTENT] == WHOLE;
        if (follows) {
            putFirst(runs, run, runs[run + FROM], stamp, runs[run + RECORDS] + 1, WHOLE);
            keep(slot, runs);
        }
        return follows;
    }

    /** It says nothing of the records on either side. */
    void addAlone(int slot, long stamp, int extent) {
        if (receipt(slot, stamp, extent) != Stamp.NONE) {
            return;
        }
        long[] runs = runsOf(slot);
        int run = find(runs, stamp);
        if (run < 0) {
            run = keptLength(runs);
            runs = Arrays.copyOf(runs, run + COLUMNS);
        }
        putFirst(runs, run, stamp, stamp, 1, extent);
        keep(slot, runs);
    }

    /** A copy of all of a slot's runs. */
    private long[] runsOf(int slot) {
        int row = slot * COLUMNS;
        long counts = firstRuns[row + RECORDS_AND_EXTENT];
        if (counts == 0) {
            return NO_RUNS;
        }
        long[] runs = new long[COLUMNS + otherRuns[slot].length];
        System.arraycopy(otherRuns[slot], 0, runs, COLUMNS, otherRuns[slot].length);
        putFirst(runs, 0, firstRuns[row + FROM], firstRuns[row + THROUGH], counts >> Integer.SIZE, (int) counts);
        return runs;
    }

    private void keep(int slot, long[] runs) {
        int row = slot * COLUMNS;
        boolean any = runs.length > 0;
        firstRuns[row + FROM] = any ? runs[FROM] : Long.MAX_VALUE;
        firstRuns[row + THROUGH] = any ? runs[THROUGH] : Long.MIN_VALUE;
        firstRuns[row + RECORDS_AND_EXTENT] = any ? counts(runs[RECORDS], (int) runs[EXTENT]) : 0;
        firstRuns[row + OTHERS_THROUGH] = Long.MIN_VALUE;
        for (int run = COLUMNS; run < runs.length; run += COLUMNS) {
            firstRuns[row + OTHERS_THROUGH] = Math.max(firstRuns[row + OTHERS_THROUGH], runs[run + THROUGH]);
        }
        otherRuns[slot] = runs.length > COLUMNS ? Arrays.copyOfRange(runs, COLUMNS, runs.length) : NO_RUNS;
    }

    /** It is never 0, since a run has a record. */
    private static long counts(long records, int extent) {
        return Math.min(records, LEAST_RECORDS) << Integer.SIZE | Integer.toUnsignedLong(extent);
    }

    private static int keptLength(long[] runs) {
        int length = 0;
        for (long records = 0;
                length < runs.length && (length < LEAST_RUNS * COLUMNS || records < LEAST_RECORDS);
                length += COLUMNS) {
            records += runs[length + RECORDS];
        }
        return length;
    }

    private static void putFirst(long[] runs, int replaced, long from, long through, long records, int extent) {
        System.arraycopy(runs, 0, runs, COLUMNS, replaced);
        runs[FROM] = from;
        runs[THROUGH] = through;
        runs[RECORDS] = Math.min(records, LEAST_RECORDS);
        runs[EXTENT] = extent;
    }

    private static int find(long[] runs, long stamp) {
        for (int run = 0; run < runs.length; run += COLUMNS) {
            if (stamp >= runs[run + FROM] && stamp <= runs[run + THROUGH]) {
                return run;
            }
        }
        return -1;
    }

    StoredRuns snapshot() {
        var all = StoredRuns.newBuilder();
        for (int slot = 0; slot < otherRuns.length; slot++) {
            long[] runs = runsOf(slot);
            all.addRuns(runs.length / COLUMNS);
            for (int run = 0; run < runs.length; run += COLUMNS) {
                all.addFrom(runs[run + FROM])
                        .addLength(runs[run + THROUGH] - runs[run + FROM])
                        .addRecords((int) runs[run + RECORDS])
                        .addLacking(WHOLE - runs[run + EXTENT]);
            }
        }
        return all.build();
    }

    void restore(StoredRuns all) {
        int i = 0;
        for (int slot = 0; slot < otherRuns.length; slot++) {
            long[] runs = slot < all.getRunsCount() ? new long[all.getRuns(slot) * COLUMNS] : NO_RUNS;
            for (int run = 0; run < runs.length; run += COLUMNS, i++) {
                runs[run + FROM] = all.getFrom(i);
                runs[run + THROUGH] = all.getFrom(i) + all.getLength(i);
                runs[run + RECORDS] = all.getRecords(i);
                runs[run + EXTENT] = WHOLE - all.getLacking(i);
            }
            keep(slot, runs);
        }
    }
}
