package tidewell.dispatch.fence;

import java.util.Arrays;
import tidewell.dispatch.state.RowPrefetch;
import tidewell.protocol.Pools;

/**
 * The holder's half of the fence: turns a deadline on this process's clock into one on a unit's clock.
 *
 * <p>A pair is a reading of the unit's clock and a later one of ours. Whatever the delay between them, the unit's clock
 * has since run at least as far as ours, less the drift.
 */
public final class ClockPairs {
    /** The most that any two clocks differ in rate. */
    public static final double DRIFT = 0.002;

    /** No clock reads below this, so a unit refuses a command with it. */
    public static final long EXPIRED = 0;

    /** A reading this far behind the last is from a clock that started again, as a 32-bit one does after 50 days. */
    public static final long WENT_BACK_MILLIS = 15_000;

    private static final int RECENT = 4;

    /** The place of the best of all earlier pairs, for when the recent ones were all held up on their way. */
    private static final int BEST = RECENT;

    /** Those two wait in turn, so that one is older than any echo that still counts, however often the unit reports. */
    private static final int AGEING = RECENT + 1;

    private static final int AGED = RECENT + 2;
    private static final int PAIRS = RECENT + 3;

    /** The widest window, and what slow links add to it. */
    private static final int AGED_MILLIS = 2 * Pools.WIDEST_FENCE_MILLIS;

    /** Readings are whole milliseconds, on both clocks. */
    private static final int ROUNDING_MILLIS = 2;

    // A unit's row: its boot id, a count, and then each pair as the unit's reading and ours.
    private static final int BOOT_ID = 0;
    private static final int COUNT = 1;
    private static final int FIRST_PAIR = 2;
    private static final int COLUMNS = FIRST_PAIR + 2 * PAIRS;

    private long[] rows = {};

    public void grow(int units) {
        rows = Arrays.copyOf(rows, units * COLUMNS);
    }

    /** {@code ourMillis} must be read after the message left the socket. */
    public void add(int slot, long bootId, long theirMillis, long ourMillis) {
        int row = slot * COLUMNS;
        int count = rows[row + BOOT_ID] == bootId ? (int) rows[row + COUNT] : 0;
        if (count > 0 && theirMillis < rows[pair(slot, (count - 1) % RECENT)] - WENT_BACK_MILLIS) {
            // The earlier pairs would give deadlines that such a clock never reaches.
            count = 0;
        }
        int at = pair(slot, count % RECENT);
        if (count >= RECENT) {
            retire(slot, at, count == RECENT, ourMillis);
        }
        rows[at] = theirMillis;
        rows[at + 1] = ourMillis;
        rows[row + BOOT_ID] = bootId;
        // Once every place is filled, the count only circles to point at the oldest recent pair.
        rows[row + COUNT] = count + 1 == 3 * RECENT ? 2 * RECENT : count + 1;
    }

    private void retire(int slot, int oldest, boolean first, long nowMillis) {
        int best = pair(slot, BEST);
        int ageing = pair(slot, AGEING);
        if (first || isBetter(oldest, best)) {
            copy(oldest, best);
        }
        if (first || nowMillis - rows[ageing + 1] >= AGED_MILLIS) {
            copy(first ? best : ageing, pair(slot, AGED));
            copy(best, ageing);
        }
    }

    private void copy(int from, int to) {
        rows[to] = rows[from];
        rows[to + 1] = rows[from + 1];
    }

    private static int pair(int slot, int place) {
        return slot * COLUMNS + FIRST_PAIR + 2 * place;
    }

    private boolean isBetter(int pair, int other) {
        return rows[pair] - rows[other] > (rows[pair + 1] - rows[other + 1]) * (1 - DRIFT);
    }

    public void fetch(RowPrefetch units) {
        units.fetch(rows, COLUMNS);
    }

    public long bootId(int slot) {
        return rows[slot * COLUMNS + BOOT_ID];
    }

    /**
     * A reading that the unit's clock passes before ours reaches {@code echoMillis + fenceMillis}.
     *
     * <p>Only pairs from before the echo count. They prove that this boot is older than the entry, so no earlier boot
     * can have applied the entry or a later one.
     */
    public long applyByMillis(int slot, long echoMillis, int fenceMillis) {
        long best = EXPIRED;
        long count = rows[slot * COLUMNS + COUNT];
        for (int i = 0; i < (count > RECENT ? PAIRS : count); i++) {
            int at = pair(slot, i);
            if (rows[at + 1] < echoMillis) {
                long leftMillis = (long) ((echoMillis + fenceMillis - rows[at + 1]) * (1 - DRIFT));
                best = Math.max(best, rows[at] + leftMillis - ROUNDING_MILLIS);
            }
        }
        return best;
    }
}
