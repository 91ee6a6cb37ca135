package tidewell.dispatch;

import java.util.Arrays;

/**
 * The holder's half of the fence: turns a deadline on this process's clock into one on a unit's clock.
 *
 * <p>A pair is a reading of the unit's clock and a later one of ours. Whatever the delay between them, the unit's clock
 * has since run at least as far as ours, less the drift.
 */
final class ClockPairs {
    /** The most that any two clocks differ in rate. */
    static final double DRIFT = 0.002;

    /** No clock reads below this, so a unit refuses a command with it. */
    static final long EXPIRED = 0;

    private static final int RECENT = 4;

    /** One more is kept: the best of all earlier pairs, for when the recent ones were all held up on their way. */
    private static final int PAIRS = RECENT + 1;

    /** Readings are whole milliseconds, on both clocks. */
    private static final int ROUNDING_MILLIS = 2;

    private long[] bootIds = new long[0];
    private byte[] counts = new byte[0];
    private long[] unitMillis = new long[0];
    private long[] readMillis = new long[0];

    void grow(int units) {
        bootIds = Arrays.copyOf(bootIds, units);
        counts = Arrays.copyOf(counts, units);
        unitMillis = Arrays.copyOf(unitMillis, units * PAIRS);
        readMillis = Arrays.copyOf(readMillis, units * PAIRS);
    }

    /** {@code ourMillis} must be read after the message left the socket. */
    void add(int slot, long bootId, long theirMillis, long ourMillis) {
        if (bootIds[slot] != bootId) {
            bootIds[slot] = bootId;
            counts[slot] = 0;
        }
        int count = counts[slot];
        int at = slot * PAIRS + count % RECENT;
        int kept = slot * PAIRS + RECENT;
        if (count == RECENT || (count > RECENT && isBetter(at, kept))) {
            unitMillis[kept] = unitMillis[at];
            readMillis[kept] = readMillis[at];
        }
        unitMillis[at] = theirMillis;
        readMillis[at] = ourMillis;
        // Once every place is filled, the count only circles to point at the oldest recent pair.
        counts[slot] = (byte) (count + 1 == 3 * RECENT ? 2 * RECENT : count + 1);
    }

    private boolean isBetter(int pair, int other) {
        return unitMillis[pair] - unitMillis[other] > (readMillis[pair] - readMillis[other]) * (1 - DRIFT);
    }

    long bootId(int slot) {
        return bootIds[slot];
    }

    /**
     * A reading that the unit's clock passes before ours reaches {@code echoMillis + fenceMillis}.
     *
     * <p>Only pairs from before the echo count. They prove that this boot is older than the entry, so no earlier boot
     * can have applied the entry or a later one.
     */
    long applyByMillis(int slot, long echoMillis, int fenceMillis) {
        long best = EXPIRED;
        for (int i = 0; i < Math.min(counts[slot], PAIRS); i++) {
            int at = slot * PAIRS + i;
            if (readMillis[at] < echoMillis) {
                long leftMillis = (long) ((echoMillis + fenceMillis - readMillis[at]) * (1 - DRIFT));
                best = Math.max(best, unitMillis[at] + leftMillis - ROUNDING_MILLIS);
            }
        }
        return best;
    }
}
