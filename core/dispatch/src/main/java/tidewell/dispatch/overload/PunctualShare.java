package tidewell.dispatch.overload;

import java.util.Arrays;

/**
 * The share of a node's ticks that ran on time in the last two seconds, which is the usual period of targets. All pools'
 * targets come together and hold ticks up for a moment. A node with room is punctual again before the next ones come.
 */
final class PunctualShare {
    private static final int SLOT_MILLIS = 250;
    private static final int SLOTS = 8;

    private final int punctualMillis;
    private final long[] all = new long[SLOTS];
    private final long[] punctual = new long[SLOTS];
    private long newestSlot = Long.MIN_VALUE / 2;

    /** @param punctualMillis a tick that is less late than this counts as on time */
    PunctualShare(int punctualMillis) {
        this.punctualMillis = punctualMillis;
    }

    void ticked(long lateMillis, long nowMillis) {
        long slot = Math.floorDiv(nowMillis, SLOT_MILLIS);
        for (long passed = Math.max(newestSlot, slot - SLOTS) + 1; passed <= slot; passed++) {
            all[Math.floorMod(passed, SLOTS)] = punctual[Math.floorMod(passed, SLOTS)] = 0;
            newestSlot = passed;
        }
        int at = Math.floorMod(slot, SLOTS);
        // A replica sets its next tick only once this one has run, so a late one also stands for those that it skipped.
        all[at] += 1 + Math.clamp(lateMillis, 0, SLOTS * SLOT_MILLIS) / TickLength.LONGEST_MILLIS;
        punctual[at] += lateMillis < punctualMillis ? 1 : 0;
    }

    double get() {
        return (double) Arrays.stream(punctual).sum()
                / Math.max(1, Arrays.stream(all).sum());
    }
}
