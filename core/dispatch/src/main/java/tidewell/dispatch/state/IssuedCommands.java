package tidewell.dispatch.state;

import java.util.Arrays;
import tidewell.dispatch.wire.Issued;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Setpoints;

/** What a log has sent, as far as it bounds the records that can be true: its latest revisions, and each slot's budget. */
final class IssuedCommands {
    /** A full journal of the shipped agents. A restored log has not counted the commands of those records. */
    private static final int SPARE_AFTER_A_RESTORE = 65_536;

    /** For those of commands that 0.6.0 sent and did not count. */
    private static final int SPARE_AFTER_AN_UPGRADE = 1_024;

    /** For records that are logged again. */
    private static final int SPARE = 128;

    /** At least half as many are always known. */
    private static final int MAX_REVISIONS = 8_192;

    /** Rising. No revision lies between them. */
    private long[] stamps = new long[16];

    private int count;
    private boolean upgraded;

    /** By slot: its commands less its records. */
    private long[] unanswered = {};

    void grow(int slots) {
        unanswered = Arrays.copyOf(unanswered, slots);
    }

    void fetch(RowPrefetch units) {
        units.fetch(unanswered, 1);
    }

    void add(Allocation allocation) {
        add(Stamp.of(allocation.getEpoch(), allocation.getRevision()));
        Setpoints commands = allocation.getSetpoints();
        for (int i = 0; i < commands.getSlotsCount(); i++) {
            // Each command also wins a spare one back, or years of records that were logged twice would use them up.
            unanswered[commands.getSlots(i)] += unanswered[commands.getSlots(i)] < 0 ? 2 : 1;
        }
    }

    private void add(long stamp) {
        if (count == MAX_REVISIONS) {
            count /= 2;
            System.arraycopy(stamps, count, stamps, 0, count);
        } else if (count == stamps.length) {
            stamps = Arrays.copyOf(stamps, 2 * count);
        }
        stamps[count++] = stamp;
    }

    void answered(int slot) {
        unanswered[slot] = Math.max(-SPARE_AFTER_A_RESTORE, unanswered[slot] - 1);
    }

    /** How many more of the slot's records can be true. */
    long budget(int slot, boolean restored) {
        return unanswered[slot] + (restored ? SPARE_AFTER_A_RESTORE : upgraded ? SPARE_AFTER_AN_UPGRADE : SPARE);
    }

    /** The log has gone past this stamp with no such revision. False if that is too long ago to tell. */
    boolean skipped(long stamp) {
        int place = Arrays.binarySearch(stamps, 0, count, stamp);
        return place < -1 && -place - 1 < count;
    }

    Issued snapshot() {
        var issued = Issued.newBuilder().setCountedAll(!upgraded);
        for (int i = 0; i < count; i++) {
            issued.addStampSteps(stamps[i] - (i == 0 ? Stamp.NONE : stamps[i - 1]));
        }
        Arrays.stream(unanswered).forEach(issued::addUnanswered);
        return issued.build();
    }

    void restore(Issued issued) {
        upgraded = !issued.getCountedAll();
        count = 0;
        long stamp = Stamp.NONE;
        for (long step : issued.getStampStepsList()) {
            stamp += step;
            add(stamp);
        }
        Arrays.setAll(unanswered, slot -> slot < issued.getUnansweredCount() ? issued.getUnanswered(slot) : 0);
    }
}
