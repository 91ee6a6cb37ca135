package tidewell.settlement.statement;

import java.util.function.LongConsumer;
import tidewell.protocol.Commanding;
import tidewell.settlement.query.Outcome;
import tidewell.settlement.query.Slice;
import tidewell.settlement.segment.Block;

/**
 * A command that its unit applied or may have applied, apart from the segment that it was read from.
 *
 * @param report as in {@link Block}. An impossible record counts as none
 * @param payee takes the watt-milliseconds of its record, and then those of the fall after it
 */
record Command(
        long proposedMillis,
        int setpointWatts,
        int holdMillis,
        byte report,
        int deliveredWatts,
        int inForceMillis,
        int spanWatts,
        LongConsumer payee) {
    /** One command may be this much longer on its way than the next. */
    private static final int JITTER_MILLIS = 500;

    /** Few leases are shorter. A shorter record mostly shows that commands which were late have caught up. */
    private static final int SHORT_LEASE_MILLIS = 1_000;

    static Command of(Slice slice, int unit, int row, Outcome outcome, LongConsumer payee) {
        Block block = slice.block();
        boolean metered = outcome == Outcome.APPLIED && slice.impossible(row).isEmpty();
        return new Command(
                slice.revisions().proposedMicros()[block.revision()[row]] / 1_000,
                block.setpointWatts()[row],
                block.holdMillis()[row],
                metered ? block.report()[row] : Block.NO_RECORD,
                metered ? block.deliveredWatts()[row] : 0,
                metered ? block.inForceMillis()[row] : 0,
                slice.spanWatts(unit, row),
                payee);
    }

    boolean hasRecord() {
        return report != Block.NO_RECORD;
    }

    /** The unit applied nothing between its previous record and this one. */
    boolean continuesRecords() {
        return report == Block.RECORD;
    }

    /**
     * Whether its record ended with its hold or its lease, and not because another command came. A lease is in no row:
     * that it ran out shows in a record that ended before the next command could have replaced it.
     */
    boolean ranOutBefore(long nextProposedMillis) {
        long jitterMillis = inForceMillis < SHORT_LEASE_MILLIS ? Arrivals.LATEST_ARRIVAL_MILLIS : JITTER_MILLIS;
        return hasRecord()
                && (inForceMillis >= holdMillis
                        || (holdMillis == Commanding.LONGEST_HOLD_MILLIS
                                && nextProposedMillis > proposedMillis + inForceMillis + jitterMillis));
    }
}
