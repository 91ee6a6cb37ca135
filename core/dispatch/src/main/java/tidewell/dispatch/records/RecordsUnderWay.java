package tidewell.dispatch.records;

import java.util.Arrays;

/** The stamps of each slot's records that are queued or proposed, and not yet known to be committed. */
final class RecordsUnderWay {
    /** Two reports' worth. So no unit can fill the queue, however fast it reports. */
    private static final int MAX_OF_A_SLOT = 128;

    private static final int STAMP = 0;
    /** The number of its entry. The place is free once that is committed. */
    private static final int ENTRY = 1;

    private static final int COLUMNS = 2;
    private static final long[] NONE = {};

    private long[][] bySlot = {};
    private long committed;

    /** Entries count from 1. */
    void committedThrough(long entry) {
        committed = entry;
    }

    boolean has(int slot, long stamp) {
        long[] places = of(slot);
        for (int at = 0; at < places.length; at += COLUMNS) {
            if (places[at + ENTRY] > committed && places[at + STAMP] == stamp) {
                return true;
            }
        }
        return false;
    }

    int count(int slot) {
        long[] places = of(slot);
        int count = 0;
        for (int at = 0; at < places.length; at += COLUMNS) {
            count += places[at + ENTRY] > committed ? 1 : 0;
        }
        return count;
    }

    boolean hasRoom(int slot) {
        return count(slot) < MAX_OF_A_SLOT;
    }

    void add(int slot, long stamp, long entry) {
        long[] places = of(slot);
        int at = 0;
        while (at < places.length && places[at + ENTRY] > committed) {
            at += COLUMNS;
        }
        if (at == places.length) {
            places = Arrays.copyOf(places, 2 * at + COLUMNS);
            bySlot[slot] = places;
        }
        places[at + STAMP] = stamp;
        places[at + ENTRY] = entry;
    }

    private long[] of(int slot) {
        int known = bySlot.length;
        if (slot >= known) {
            bySlot = Arrays.copyOf(bySlot, 2 * slot + 1);
            Arrays.fill(bySlot, known, bySlot.length, NONE);
        }
        return bySlot[slot];
    }
}
