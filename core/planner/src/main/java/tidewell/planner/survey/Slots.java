package tidewell.planner.survey;

import java.util.Arrays;

/** A list of slots that is filled anew by each survey. */
public final class Slots {
    private int[] slots = {};
    private int count;

    public void clear() {
        count = 0;
    }

    public void add(int slot) {
        if (count == slots.length) {
            slots = Arrays.copyOf(slots, Math.max(16, 2 * count));
        }
        slots[count++] = slot;
    }

    public int get(int index) {
        return slots[index];
    }

    public int count() {
        return count;
    }
}
