package tidewell.planner;

import java.util.Arrays;

/** A list of slots that is filled anew by each survey. */
final class Slots {
    private int[] slots = {};
    private int count;

    void clear() {
        count = 0;
    }

    void add(int slot) {
        if (count == slots.length) {
            slots = Arrays.copyOf(slots, Math.max(16, 2 * count));
        }
        slots[count++] = slot;
    }

    int get(int index) {
        return slots[index];
    }

    int count() {
        return count;
    }
}
