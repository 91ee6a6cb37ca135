package tidewell.dispatch.records;

import java.util.Arrays;

/**
 * When each slot's reports last came from another boot. A device knows only its own commands. So two of its records
 * have none between them only if no other device was heard in that time.
 */
public final class BootChanges {
    // By slot, the log's newest stamp at the last change and at the one before.
    private long[] last = {};
    private long[] earlier = {};

    /** By slot, since it was first heard. */
    private int[] changes = {};

    public void grow(int slots) {
        last = Arrays.copyOf(last, slots);
        earlier = Arrays.copyOf(earlier, slots);
        changes = Arrays.copyOf(changes, slots);
    }

    /** @param firstHeard nothing is known of the time before */
    public void changed(int slot, long newestStamp, boolean firstHeard) {
        earlier[slot] = firstHeard ? newestStamp : last[slot];
        last[slot] = newestStamp;
        changes[slot] = firstHeard ? 0 : changes[slot] + 1;
    }

    /** Whether one boot alone was heard from the one command to the other. */
    boolean noneBetween(int slot, long fromStamp, long throughStamp) {
        return fromStamp > last[slot] || (fromStamp > earlier[slot] && throughStamp <= last[slot]);
    }

    /** Whether one boot gave way to another, and that to a third or the first again, from the one command to the other. */
    boolean twoBetween(int slot, long fromStamp, long throughStamp) {
        return slot < last.length && changes[slot] >= 2 && earlier[slot] >= fromStamp && earlier[slot] < throughStamp;
    }
}
