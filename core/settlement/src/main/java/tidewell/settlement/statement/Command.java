package tidewell.settlement.statement;

import java.util.OptionalLong;
import tidewell.protocol.Commanding;
import tidewell.protocol.Counted;
import tidewell.protocol.unit.Counters.Flag;
import tidewell.settlement.query.Outcome;
import tidewell.settlement.query.Slice;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.RecordLimits;

/**
 * A command that its unit applied or may have applied, apart from the segment that it was read from.
 *
 * @param leap that of its log then, which each restore raises
 * @param commonDelayMillis how late nearly all of the pool's commands were then, as far as the record shows
 * @param report as in {@link Block}. An impossible record counts as none
 * @param payee takes the energy of its record, and then that of the fall after it
 */
record Command(
        long proposedMillis,
        long leap,
        boolean timeInDoubt,
        int commonDelayMillis,
        int setpointWatts,
        int holdMillis,
        byte report,
        int deliveredWatts,
        int inForceMillis,
        int spanWatts,
        Counted counted,
        Payee payee) {
    interface Payee {
        /** @param modelled no counter shows this energy, or its direction */
        void pay(long wattMillis, boolean modelled);

        /** The truth may be this much less than what was paid, in the direction of its sign. */
        default void mayBeLess(long wattMillis) {}

        default void mayBeMore(long wattMillis) {}

        /** Gives the net energy. */
        default long payCounted(Counted.BothWays energy) {
            pay(energy.upWattMillis(), false);
            pay(-energy.downWattMillis(), false);
            return energy.net();
        }
    }

    /** One command may be this much longer on its way than the next. */
    private static final int JITTER_MILLIS = 500;

    /** Few leases are shorter. Unless all are late, a shorter record mostly shows that late commands have caught up. */
    private static final int SHORT_LEASE_MILLIS = 1_000;

    static Command of(Slice slice, int unit, int row, Outcome outcome, int commonDelayMillis, Payee payee) {
        Block block = slice.block();
        boolean metered = outcome == Outcome.APPLIED && slice.impossible(row).isEmpty();
        return new Command(
                slice.revisions().proposedMicros()[block.revision()[row]] / 1_000,
                slice.settings(row).getLeap(),
                slice.revisions().timeInDoubt(block.revision()[row]),
                commonDelayMillis,
                block.setpointWatts()[row],
                block.holdMillis()[row],
                metered ? block.report()[row] : Block.NO_RECORD,
                metered ? block.deliveredWatts()[row] : 0,
                metered ? block.inForceMillis()[row] : 0,
                slice.spanWatts(unit, row),
                metered ? block.counters().get(row) : Counted.NONE,
                payee);
    }

    /** Through the unit's clock, one proposal that a wrong clock has dated would move its whole run. */
    boolean mayDate(Command other) {
        return !timeInDoubt || other.timeInDoubt;
    }

    /** When it would arrive at a unit that is as late as the rest. */
    long expectedMillis() {
        return proposedMillis + commonDelayMillis;
    }

    boolean hasRecord() {
        return report != Block.NO_RECORD;
    }

    /** The unit applied nothing between its previous record and this one. */
    boolean continuesRecords() {
        return report == Block.RECORD;
    }

    /** Whether its counters may be paid: they agree with its mean, and the unit's ratings allow them. */
    boolean hasSoundCounters() {
        return counted.hasCounters()
                && counted.fitsMean(deliveredWatts, inForceMillis)
                && counted.inForce().gross() <= mostWattMillis(inForceMillis)
                && counted.fall().gross() <= mostWattMillis(Commanding.LONGEST_HOLD_MILLIS);
    }

    /** Bridged ones are paid all the same, since the mean is made of the same readings and cancels at a reversal. */
    boolean hasDoubtfulCounters() {
        return counted.hasCounters()
                && (counted.isBridged()
                        || !hasSoundCounters()
                        || statedWattMillis()
                                > mostWattMillis((double) inForceMillis + Commanding.LONGEST_HOLD_MILLIS));
    }

    boolean doubtsBeyondItself() {
        return RecordLimits.doubtsBeyondItself(spanWatts, inForceMillis, counted);
    }

    long statedWattMillis() {
        return counted.knownDoubtJoules().orElse(0) * 1_000;
    }

    /** The most of that which is of this record and earlier ones, and not of the time between them. */
    long doubtOfRecordsWattMillis() {
        return counted.doubtsGap() && !counted.has(Flag.DOUBTS_EARLIER)
                ? Math.min(statedWattMillis(), shown().grossWattMillis())
                : statedWattMillis();
    }

    long mostWattMillis(double millis) {
        return (long) RecordLimits.mostWattMillis(spanWatts, Math.abs((long) setpointWatts), millis);
    }

    /** What its record says, with the fall before it. */
    Energy shown() {
        var energy = new Energy();
        if (hasSoundCounters()) {
            energy.add(counted.inForce().upWattMillis() + counted.fall().upWattMillis());
            energy.add(-counted.inForce().downWattMillis() - counted.fall().downWattMillis());
        } else {
            energy.add((long) deliveredWatts * inForceMillis);
        }
        return energy;
    }

    /** From the end of the unit's previous record to the start of this one, if its clock tells. */
    OptionalLong gapAfter(Command previous) {
        int millis = counted.startClockMillis() - previous.counted.startClockMillis() - previous.inForceMillis;
        return continuesRecords()
                        && counted.hasCounters()
                        && previous.counted.hasCounters()
                        && millis >= -Counted.ROUNDING_MILLIS
                ? OptionalLong.of(millis <= Counted.ROUNDING_MILLIS ? 0 : millis)
                : OptionalLong.empty();
    }

    /** The unit's previous record ran out in an earlier boot, and its journal kept the fall after that. */
    boolean bringsFallOfEarlierBoot() {
        return !continuesRecords() && counted.fall().gross() > 0;
    }

    /**
     * Whether its record ended with its hold or its lease, and not because another command came. A lease is in no row:
     * that it ran out shows in a record that ended before the next command could have replaced it.
     */
    boolean ranOutBefore(long nextExpectedMillis) {
        long jitterMillis = inForceMillis < SHORT_LEASE_MILLIS && commonDelayMillis == 0
                ? Arrivals.LATEST_ARRIVAL_MILLIS
                : JITTER_MILLIS;
        return hasRecord()
                && !counted.isCutShort()
                && (inForceMillis >= holdMillis
                        || (holdMillis == Commanding.LONGEST_HOLD_MILLIS
                                && nextExpectedMillis > expectedMillis() + inForceMillis + jitterMillis));
    }
}
