package tidewell.dispatch.records;

import java.util.Arrays;

/** The stamps of each slot's records that are queued or proposed, and not yet known to be committed. */
final class RecordsUnderWay {
    /** Two reports' worth. So no unit can fill the queue, however fast it reports. */
    private static final int MAX_OF_A_SLOT = 128;

    // A place.
    private static final int STAMP = 0;
    /** The number of its entry. The place is free once that is committed. */
    private static final int ENTRY = 1;

    private static final int PLACE = 2;

    // Few slots have two records under way, so a flat row has the first place, and says whether the others matter.
    private static final int OTHERS_LAST_ENTRY = 2;
    private static final int QUEUED_THROUGH = 3;
    private static final int COLUMNS = 4;
    private static final long[] NONE = {};

    private long[] rows = {};
    private long[][] otherPlaces = {};
    private long committed;

    /** Entries count from 1. */
    void committedThrough(long entry) {
        committed = entry;
    }

    boolean has(int slot, long stamp) {
        int row = rowOf(slot);
        if (rows[row + ENTRY] > committed && rows[row + STAMP] == stamp) {
            return true;
        }
        long[] places = othersInUse(slot);
        for (int at = 0; at < places.length; at += PLACE) {
            if (places[at + ENTRY] > committed && places[at + STAMP] == stamp) {
                return true;
            }
        }
        return false;
    }

    int count(int slot) {
        int row = rowOf(slot);
        int count = rows[row + ENTRY] > committed ? 1 : 0;
        long[] places = othersInUse(slot);
        for (int at = 0; at < places.length; at += PLACE) {
            count += places[at + ENTRY] > committed ? 1 : 0;
        }
        return count;
    }

    boolean hasRoom(int slot) {
        return count(slot) < MAX_OF_A_SLOT;
    }

    void add(int slot, long stamp, long entry) {
        int row = rowOf(slot);
        if (rows[row + ENTRY] <= committed) {
            rows[row + STAMP] = stamp;
            rows[row + ENTRY] = entry;
            return;
        }
        long[] places = otherPlaces[slot];
        int at = 0;
        while (at < places.length && places[at + ENTRY] > committed) {
            at += PLACE;
        }
        if (at == places.length) {
            places = Arrays.copyOf(places, 2 * at + PLACE);
            otherPlaces[slot] = places;
        }
        places[at + STAMP] = stamp;
        places[at + ENTRY] = entry;
        rows[row + OTHERS_LAST_ENTRY] = Math.max(rows[row + OTHERS_LAST_ENTRY], entry);
    }

    /** The newest stamp that this term has queued under the slot's own mark, whether or not it is committed. */
    long queuedThrough(int slot) {
        int row = rowOf(slot);
        return rows[row + QUEUED_THROUGH];
    }

    void raiseQueuedThrough(int slot, long stamp) {
        int row = rowOf(slot);
        rows[row + QUEUED_THROUGH] = Math.max(rows[row + QUEUED_THROUGH], stamp);
    }

    private long[] othersInUse(int slot) {
        return rows[slot * COLUMNS + OTHERS_LAST_ENTRY] > committed ? otherPlaces[slot] : NONE;
    }

    /** It may replace the arrays. */
    private int rowOf(int slot) {
        int known = otherPlaces.length;
        if (slot >= known) {
            int slots = slot + slot / 4 + 1;
            rows = Arrays.copyOf(rows, slots * COLUMNS);
            otherPlaces = Arrays.copyOf(otherPlaces, slots);
            Arrays.fill(otherPlaces, known, slots, NONE);
        }
        return slot * COLUMNS;
    }
}
