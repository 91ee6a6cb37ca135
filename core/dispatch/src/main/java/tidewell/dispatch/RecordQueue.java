package tidewell.dispatch;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import tidewell.dispatch.wire.FormerMaker;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Deliveries;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

/**
 * Delivery records on their way into the log, for one term.
 *
 * <p>A report always starts at the unit's oldest unacknowledged record, and a term's entries commit in order. So one
 * mark for each unit, and one for each of its {@link FormerMakers}, is enough to store every record exactly once. What does not fit is left for the unit to repeat.
 */
final class RecordQueue {
    private static final int LEAST_RECORDS_PER_ENTRY = 32_768;
    private static final int MAX_QUEUED_ENTRIES = 16;

    private record Tenure(int slot, long until) {
        Tenure(FormerMaker former) {
            this(former.getSlot(), former.getUntil());
        }
    }

    private final PoolState state;
    private final Map<Tenure, Long> queuedOfFormer = new HashMap<>();
    private final Deque<Deliveries.Builder> entries = new ArrayDeque<>();
    private long[] queuedThrough = new long[0];

    RecordQueue(PoolState state) {
        this.state = state;
    }

    /** The stamp of the unit's newest record that is stored or on its way. */
    long mark(int slot) {
        if (slot >= queuedThrough.length) {
            queuedThrough = Arrays.copyOf(queuedThrough, state.roster().size());
        }
        return Math.max(queuedThrough[slot], state.storedThrough(slot));
    }

    /** The unit's records up to this stamp are stored in the log that this shard was split from, or under its former slot. */
    void inherit(int slot, long stamp) {
        if (stamp > mark(slot) && makeRoom()) {
            entries.getLast().addInheritedSlots(slot).addInheritedStamps(stamp);
            queuedThrough[slot] = stamp;
        }
    }

    /** @param lastEpoch the unit's later commands are another log's */
    void take(Report report, long lastEpoch) {
        int slot = report.getSlot();
        long newest = mark(slot);
        for (FormerMaker former : state.formerMakers().of(slot)) {
            // What was on its way at the change is not stored twice.
            queuedOfFormer.putIfAbsent(new Tenure(former), newest <= former.getUntil() ? newest : Stamp.NONE);
        }
        for (DeliveryRecord record : report.getRecordsList()) {
            long stamp = Stamp.of(record.getEpoch(), record.getRevision());
            var tenure = state.formerMakers().at(slot, stamp).map(Tenure::new);
            long mark = tenure.isEmpty()
                    ? newest
                    : Math.max(state.storedThrough(slot, stamp), queuedOfFormer.getOrDefault(tenure.get(), Stamp.NONE));
            if (stamp <= mark) {
                continue;
            }
            // A record of a command that was never issued would raise the mark over true ones.
            if (stamp > state.lastStamp() || record.getEpoch() > lastEpoch || !makeRoom()) {
                break;
            }
            // A log's first record of a unit proves nothing about earlier commands: the log may be a restored one.
            entries.getLast()
                    .addSlots(slot)
                    .addStamps(stamp)
                    .addDeliveredW(record.getDeliveredW())
                    .addInForceMs(record.getInForceMs())
                    .addFirstSinceBoot(record.getFirstSinceBoot() || mark == Stamp.NONE);
            tenure.ifPresent(former -> queuedOfFormer.put(former, stamp));
            newest = Math.max(newest, stamp);
        }
        queuedThrough[slot] = newest;
    }

    private boolean makeRoom() {
        if (!entries.isEmpty() && entries.getLast().getSlotsCount() < recordsPerEntry()) {
            return true;
        }
        return entries.size() < MAX_QUEUED_ENTRIES && entries.add(Deliveries.newBuilder());
    }

    /**
     * The backlog's budget: one entry is in flight at a time, so a target never waits behind more. It grows with the
     * pool, which would otherwise make records faster than they are stored, and repeat ever more of them.
     */
    private int recordsPerEntry() {
        return Math.max(LEAST_RECORDS_PER_ENTRY, state.roster().size() / 2);
    }

    boolean hasFullEntry() {
        return entries.size() > 1;
    }

    /** Offers the oldest records to the log. They stay queued unless it takes them. */
    void drainOne(Predicate<Deliveries.Builder> log) {
        if (!entries.isEmpty() && log.test(entries.getFirst())) {
            entries.removeFirst();
        }
    }
}
