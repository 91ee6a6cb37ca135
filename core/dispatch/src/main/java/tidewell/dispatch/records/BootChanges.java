package tidewell.dispatch.records;

import java.util.Arrays;
import tidewell.dispatch.state.RowPrefetch;

/**
 * When each slot's reports last came from another boot. A device knows only its own commands. So two of its records
 * have none between them only if no other device was heard in that time.
 */
public final class BootChanges {
    // The log's newest stamp at the slot's last change and at the one before, and its changes since it was first heard.
    private static final int LAST = 0;
    private static final int EARLIER = 1;
    private static final int CHANGES = 2;
    private static final int COLUMNS = 3;

    private long[] rows = {};

    public void grow(int slots) {
        rows = Arrays.copyOf(rows, slots * COLUMNS);
    }

    public void fetch(RowPrefetch units) {
        units.fetch(rows, COLUMNS);
    }

    /** @param firstHeard nothing is known of the time before */
    public void changed(int slot, long newestStamp, boolean firstHeard) {
        rows[slot * COLUMNS + EARLIER] = firstHeard ? newestStamp : rows[slot * COLUMNS + LAST];
        rows[slot * COLUMNS + LAST] = newestStamp;
        rows[slot * COLUMNS + CHANGES] = firstHeard ? 0 : rows[slot * COLUMNS + CHANGES] + 1;
    }

    /** Whether one boot alone was heard from the one command to the other. */
    boolean noneBetween(int slot, long fromStamp, long throughStamp) {
        return fromStamp > rows[slot * COLUMNS + LAST]
                || (fromStamp > rows[slot * COLUMNS + EARLIER] && throughStamp <= rows[slot * COLUMNS + LAST]);
    }

    /** Whether one boot gave way to another, and that to a third or the first again, from the one command to the other. */
    boolean twoBetween(int slot, long fromStamp, long throughStamp) {
        return slot * COLUMNS < rows.length
                && rows[slot * COLUMNS + CHANGES] >= 2
                && rows[slot * COLUMNS + EARLIER] >= fromStamp
                && rows[slot * COLUMNS + EARLIER] < throughStamp;
    }
}
