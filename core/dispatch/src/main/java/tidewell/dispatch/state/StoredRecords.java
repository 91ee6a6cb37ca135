package tidewell.dispatch.state;

import java.util.Arrays;
import tidewell.dispatch.wire.StoredRuns;
import tidewell.protocol.Counted;
import tidewell.protocol.RecordRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Deliveries;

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

    private long[][] bySlot = {};

    /** How much of its command a record that a unit offers has. A reboot may have cut it short. */
    public static int extentOf(RecordRow record) {
        return record.getCutShort() ? record.getInForceMs() : WHOLE;
    }

    void grow(int slots) {
        int before = bySlot.length;
        bySlot = Arrays.copyOf(bySlot, slots);
        Arrays.fill(bySlot, before, slots, NO_RUNS);
    }

    /** Whether this record is stored, or one that has all of it. */
    public boolean has(int slot, RecordRow record) {
        return receipt(slot, record.stamp(), extentOf(record)) != Stamp.NONE;
    }

    /** The stamp up to which all records are stored from this one on, or none if this one is not. */
    public long receipt(int slot, long stamp, int extent) {
        long[] runs = bySlot[slot];
        int run = find(runs, stamp);
        return run >= 0 && runs[run + EXTENT] >= extent ? runs[run + THROUGH] : Stamp.NONE;
    }

    /** Of a record that is stored. */
    public int extentAt(int slot, long stamp) {
        return (int) bySlot[slot][find(bySlot[slot], stamp) + EXTENT];
    }

    /** @param newestStamp that of the slot's newest record before this one */
    void add(Deliveries records, int i, long newestStamp) {
        int slot = records.getSlots(i);
        Counted counted = Counted.of(records, i);
        int extent = counted.isAsLastHeard() && counted.isCutShort() ? records.getInForceMs(i) : WHOLE;
        long[] runs = bySlot[slot];
        int run = records.getFollowsNewest(i) && extent == WHOLE ? find(runs, newestStamp) : -1;
        if (run >= 0 && runs[run + THROUGH] == newestStamp && runs[run + EXTENT] == WHOLE) {
            putFirst(runs, run, runs[run + FROM], records.getStamps(i), runs[run + RECORDS] + 1, WHOLE);
        } else {
            addAlone(slot, records.getStamps(i), extent);
        }
    }

    /** It says nothing of the records on either side. */
    void addAlone(int slot, long stamp, int extent) {
        if (receipt(slot, stamp, extent) != Stamp.NONE) {
            return;
        }
        int run = find(bySlot[slot], stamp);
        if (run < 0) {
            run = keptLength(bySlot[slot]);
            bySlot[slot] = Arrays.copyOf(bySlot[slot], run + COLUMNS);
        }
        putFirst(bySlot[slot], run, stamp, stamp, 1, extent);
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
        for (long[] runs : bySlot) {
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
        Arrays.fill(bySlot, NO_RUNS);
        int i = 0;
        for (int slot = 0; slot < all.getRunsCount(); slot++) {
            long[] runs = new long[all.getRuns(slot) * COLUMNS];
            for (int run = 0; run < runs.length; run += COLUMNS, i++) {
                runs[run + FROM] = all.getFrom(i);
                runs[run + THROUGH] = all.getFrom(i) + all.getLength(i);
                runs[run + RECORDS] = all.getRecords(i);
                runs[run + EXTENT] = WHOLE - all.getLacking(i);
            }
            bySlot[slot] = runs;
        }
    }
}
