package tidewell.dispatch.records;

import java.util.HashMap;
import java.util.Map;

/** Finds the units whose records pile up although the oldest is stored, since no receipt reaches their agents. */
public final class KeptRecords {
    /** Twice the time for which a restored pool may send a bridge only receipts that older agents ignore. */
    private static final int PATIENCE_MILLIS = 60_000;

    private record Oldest(long stamp, long sinceMillis) {}

    /** Only of units with a backlog. */
    private final Map<Integer, Oldest> bySlot = new HashMap<>();

    /**
     * Takes a report that lists records, and says whether its unit should long have forgotten the first.
     *
     * @param storedBacklog whether they are a backlog, of which the oldest is stored
     */
    public boolean isOverdue(int slot, long oldestStamp, boolean storedBacklog, long heardMillis) {
        if (!storedBacklog) {
            if (!bySlot.isEmpty()) {
                bySlot.remove(slot);
            }
            return false;
        }
        Oldest oldest = bySlot.merge(
                slot, new Oldest(oldestStamp, heardMillis), (known, now) -> known.stamp == now.stamp ? known : now);
        return heardMillis - oldest.sinceMillis >= PATIENCE_MILLIS;
    }
}
