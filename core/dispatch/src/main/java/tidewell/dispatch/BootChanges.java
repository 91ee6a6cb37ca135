package tidewell.dispatch;

import java.util.Arrays;

/**
 * When each slot's reports last came from another boot. A device knows only its own commands. So two of its records
 * have none between them only if no other device was heard in that time.
 */
final class BootChanges {
    // By slot, the log's newest stamp at the last change and at the one before.
    private long[] last = {};
    private long[] earlier = {};

    void grow(int slots) {
        last = Arrays.copyOf(last, slots);
        earlier = Arrays.copyOf(earlier, slots);
    }

    /** @param firstHeard nothing is known of the time before */
    void changed(int slot, long newestStamp, boolean firstHeard) {
        earlier[slot] = firstHeard ? newestStamp : last[slot];
        last[slot] = newestStamp;
    }

    /** Whether one boot alone was heard from the one command to the other. */
    boolean noneBetween(int slot, long fromStamp, long throughStamp) {
        return fromStamp > last[slot] || (fromStamp > earlier[slot] && throughStamp <= last[slot]);
    }
}
