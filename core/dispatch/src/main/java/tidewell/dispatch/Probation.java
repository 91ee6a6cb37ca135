package tidewell.dispatch;

import tidewell.protocol.log.PoolSettings;

/**
 * Tells an operator that has started counting again from stale targets, which also have low seqs. Stale ones come alone
 * or in a burst. A living operator's keep rising at its period, while nobody sends a higher seq.
 */
final class Probation {
    static final int TARGETS_IN_A_ROW = 3;

    private static final int LEAST_SILENCE_MILLIS = 10_000;

    private int inARow;
    private long lastSeq;
    private long lastDueMillis;

    /** How long the former count must have been silent. */
    static long silenceMillis(PoolSettings pool) {
        return Math.max(LEAST_SILENCE_MILLIS, 2L * pool.getPeriodMs());
    }

    /** Takes an attempt with a low seq that was never accepted, and says whether the count starts again with it. */
    boolean passes(PoolSettings pool, Attempt attempt, long newestAgeMillis) {
        // A target that says it is older than the one in force belongs to the former count.
        if (attempt.ageOnArrivalMillis() > Math.min(pool.getDeadlineMs(), newestAgeMillis)) {
            return false;
        }
        if (inARow == 0 || attempt.seq() != lastSeq) {
            boolean follows = attempt.seq() > lastSeq && attempt.dueMillis() - lastDueMillis >= pool.getPeriodMs() / 2;
            inARow = follows ? inARow + 1 : 1;
            lastSeq = attempt.seq();
            lastDueMillis = attempt.dueMillis();
        }
        return inARow >= TARGETS_IN_A_ROW && newestAgeMillis - attempt.ageOnArrivalMillis() >= silenceMillis(pool);
    }

    /** A target was accepted, so its count is alive. */
    void reset() {
        inARow = 0;
    }
}
