package tidewell.dispatch.links;

import java.util.HashMap;
import java.util.Map;

/**
 * The slots in which a device behind one bridge may still listen from before a restore. A receipt names only a slot, so
 * that device would take those of the slot's new unit, and forget the records that it holds.
 */
final class SharedSlots {
    /** Several times the longest that a device waits between reports. */
    private static final long HEARD_WITHIN_MILLIS = 30_000;

    /** A bridge suits hundreds of devices. Past this, all slots count as shared. */
    private static final int MAX_SLOTS = 4_096;

    private static final int SLOT_BYTES = 80;

    private final Map<Integer, Long> heardMillisBySlot = new HashMap<>();
    private long tokenBase;
    private long watchedSinceMillis;

    /** For each message that comes over the bridge. */
    void listening(long base, long nowMillis) {
        if (base != tokenBase || heardMillisBySlot.size() >= MAX_SLOTS) {
            tokenBase = base;
            watchedSinceMillis = nowMillis;
            heardMillisBySlot.clear();
        }
    }

    void heardFromBefore(int slot, long nowMillis) {
        if (tokenBase > 0) {
            heardMillisBySlot.put(slot, nowMillis);
        }
    }

    int keptBytes() {
        return SLOT_BYTES * heardMillisBySlot.size();
    }

    /** @param base 0 in a pool that was never restored */
    boolean mayInclude(int slot, long base, long nowMillis) {
        long doubtedMillis = heardMillisBySlot.getOrDefault(slot, watchedSinceMillis);
        return base > 0 && (base != tokenBase || nowMillis < doubtedMillis + HEARD_WITHIN_MILLIS);
    }
}
