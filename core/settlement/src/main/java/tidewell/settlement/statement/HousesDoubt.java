package tidewell.settlement.statement;

import tidewell.protocol.Baselines;
import tidewell.protocol.Commanding;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Declarations;
import tidewell.protocol.log.PoolSettings;

/** Delivery is counted from a declared baseline, and the houses move between the epochs that correct for them. */
final class HousesDoubt {
    /** While a pool declares, it makes a revision in less than this. */
    private static final long REVISED_EVERY_MILLIS = 4_000;

    private final UnitPower.Sink power;
    private long revisedMillis;
    private long declaredUntilMillis;
    private long unreadWatts;

    HousesDoubt(UnitPower.Sink power) {
        this.power = power;
    }

    /** Takes the revisions of the pool's own log, in order. */
    void add(Allocation revision, PoolSettings settings) {
        long atMillis = revision.getProposedUs() / 1_000;
        doubt(
                Math.max(revisedMillis, atMillis - Commanding.LONGEST_HOLD_MILLIS),
                atMillis,
                revision.getBaselineDoubtW());
        unrevisedUntil(atMillis);
        revisedMillis = atMillis;
        Declarations declared = revision.getDeclared();
        int last = declared.getAtSCount() - 1;
        if (last >= 0) {
            declaredUntilMillis = (declared.getAtS(last) + 1) * 1_000;
            unreadWatts = Baselines.unreadWatts(declared.getWatts(last), settings);
        }
    }

    /** The pool made no revision from its last until then, while what it had declared still held. */
    void unrevisedUntil(long millis) {
        if (millis > revisedMillis + REVISED_EVERY_MILLIS) {
            doubt(revisedMillis, Math.min(millis, declaredUntilMillis), unreadWatts);
        }
    }

    private void doubt(long fromMillis, long toMillis, long watts) {
        if (watts > 0 && toMillis > fromMillis) {
            power.doubt(fromMillis, toMillis, watts * 1_000, watts * 1_000);
        }
    }
}
