package tidewell.planner.proof;

import tidewell.planner.model.Proof;

/** The grid of instants for which power is proved. They are numbered from the planner's first moment. */
final class ProofTicks {
    static final double SECONDS = Proof.TICK_MILLIS / 1e3;

    /** So many of the newest are kept, which reaches back beyond the slowest unit's last reading. */
    static final int KEPT = 64;

    private long newest = Long.MIN_VALUE / 2;

    static long before(double seconds) {
        return (long) Math.floor(seconds * (1 / SECONDS));
    }

    /** A kept tick's place in an array. */
    static int index(long tick) {
        return (int) (tick & (KEPT - 1));
    }

    void advanceTo(long tick) {
        newest = Math.max(newest, tick);
    }

    long newest() {
        return newest;
    }

    long oldest() {
        return newest - KEPT + 1;
    }

    /** The first kept tick after a time. */
    long after(double seconds) {
        return Math.max(before(seconds), newest - KEPT) + 1;
    }

    /** The last tick up to a time. */
    long upTo(double seconds) {
        return Math.min(before(seconds), newest);
    }
}
