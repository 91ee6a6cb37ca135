package tidewell.dispatch.records;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.state.FormerMakers;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.wire.FormerMaker;
import tidewell.protocol.Counted;
import tidewell.protocol.Ledger;
import tidewell.protocol.RecordRow;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Deliveries;

/**
 * Delivery records on their way into the log, for one term.
 *
 * <p>It takes each record that is neither stored nor on its way, in the order of its report. What does not fit, or passes
 * the unit's budget, is left for the unit to repeat.
 */
public final class RecordQueue {
    private static final int LEAST_RECORDS_PER_ENTRY = 32_768;
    private static final int MAX_QUEUED_ENTRIES = 16;

    /** Beyond its budget a unit may hand in one record in this time, so that no true one is shut out for good. */
    private static final int OVERDRAFT_GAP_MILLIS = 10_000;

    /** Who vouches for a list of records. */
    public enum Source {
        /** The unit or its maker, under this slot. */
        UNIT,
        /** Another log or slot, which heard the unit in this one's place. Which devices it heard is not known here. */
        HANDED
    }

    private record Tenure(int slot, long until) {
        Tenure(FormerMaker former) {
            this(former.getSlot(), former.getUntil());
        }
    }

    /** An entry, with its place in the term's order. */
    private record Queued(long number, Deliveries.Builder records) {}

    private final PoolState state;
    private final Ledger ledger;
    private final BootChanges boots;
    /** Until then this replica may have been paused or cut off, and so have missed a boot. */
    private final long termBeganStamp;

    private final RecordsUnderWay underWay = new RecordsUnderWay();
    private final Map<Integer, Long> overdrawnMillis = new HashMap<>();
    private final Map<Tenure, Long> queuedOfFormer = new HashMap<>();
    private final Map<FormerMakers.Name, Long> queuedByName = new HashMap<>();
    private final Deque<Queued> entries = new ArrayDeque<>();
    private long made;
    private long proposed;
    private boolean offered;

    public RecordQueue(PoolState state, Ledger ledger, BootChanges boots) {
        this.ledger = ledger;
        this.boots = boots;
        termBeganStamp = state.lastStamp();
        this.state = state;
    }

    /**
     * The stamp of the newest record that is stored or on its way, under the mark that a record with this stamp moves.
     *
     * @param maker a former one, or {@link FormerMakers#BY_STAMP}
     */
    private long mark(int slot, long stamp, String maker) {
        long stored = state.storedThrough(slot, stamp, maker);
        if (!maker.equals(FormerMakers.BY_STAMP)) {
            return Math.max(stored, queuedByName.getOrDefault(new FormerMakers.Name(slot, maker), Stamp.NONE));
        }
        long newest = Math.max(underWay.queuedThrough(slot), state.storedThrough(slot));
        if (state.formerMakers().of(slot).isEmpty()) {
            return newest;
        }
        for (FormerMaker former : state.formerMakers().of(slot)) {
            // What was on its way at the change is not stored twice.
            queuedOfFormer.putIfAbsent(new Tenure(former), newest <= former.getUntil() ? newest : Stamp.NONE);
        }
        var former = state.formerMakers().at(slot, stamp);
        return former.isEmpty()
                ? newest
                : Math.max(stored, queuedOfFormer.getOrDefault(new Tenure(former.get()), Stamp.NONE));
    }

    private void raiseMark(int slot, long stamp, String maker) {
        if (maker.equals(FormerMakers.BY_STAMP)) {
            var former = state.formerMakers().at(slot, stamp);
            if (former.isPresent()) {
                queuedOfFormer.merge(new Tenure(former.get()), stamp, Math::max);
            }
            underWay.raiseQueuedThrough(slot, stamp);
        } else {
            queuedByName.merge(new FormerMakers.Name(slot, maker), stamp, Math::max);
        }
    }

    /** It is neither stored nor on its way. */
    boolean isNew(int slot, RecordRow record) {
        return !state.records().has(slot, record) && !underWay.has(slot, record.stamp());
    }

    boolean hasNew(ReportRow report) {
        for (int i = report.getRecordsCount() - 1; i >= 0; i--) {
            if (isNew(report.getSlot(), report.getRecords(i))) {
                return true;
            }
        }
        return false;
    }

    /** The record is stored in the log that this shard was split from, or under its unit's former slot. */
    void inherit(int slot, long stamp, int extent, String maker) {
        boolean isNew = state.records().receipt(slot, stamp, extent) == Stamp.NONE && !underWay.has(slot, stamp);
        Deliveries.Builder entry = isNew ? withRoom(slot, stamp, maker) : null;
        if (entry != null) {
            entry.addInheritedSlots(slot).addInheritedStamps(stamp).addInheritedExtents(extent);
            if (stamp > mark(slot, stamp, maker)) {
                raiseMark(slot, stamp, maker);
            }
        }
    }

    /** @param lastEpoch the unit's later commands are another log's */
    public void take(ReportRow report, long lastEpoch, String maker, Source source, long nowMillis) {
        int slot = report.getSlot();
        offered |= report.getRecordsCount() > 0;
        for (int i = 0; i < report.getRecordsCount(); i++) {
            RecordRow record = report.getRecords(i);
            if (!isNew(slot, record)) {
                continue;
            }
            if (record.stamp() > state.lastStamp() || record.getEpoch() > lastEpoch) {
                return;
            }
            if (source == Source.UNIT && state.isOfNoRevision(slot, record.stamp(), ledger.epochBase())) {
                ledger.refusedRecord(slot);
            } else if (!mayHandIn(slot, nowMillis) || !add(slot, record, maker, source)) {
                return;
            }
        }
    }

    private boolean mayHandIn(int slot, long nowMillis) {
        if (state.recordBudget(slot, ledger.epochBase()) > underWay.count(slot)) {
            return true;
        }
        ledger.refusedRecord(slot);
        Long lastMillis = overdrawnMillis.get(slot);
        if (lastMillis != null && nowMillis - lastMillis < OVERDRAFT_GAP_MILLIS) {
            return false;
        }
        overdrawnMillis.put(slot, nowMillis);
        return true;
    }

    private boolean add(int slot, RecordRow record, String maker, Source source) {
        long stamp = record.stamp();
        Deliveries.Builder entry = withRoom(slot, stamp, maker);
        if (entry == null) {
            return false;
        }
        long mark = mark(slot, stamp, maker);
        // A unit's first record in a log, or since its leap, proves nothing about earlier commands: their records
        // may be lost. Nor does a device know what a spare applied while it was away.
        boolean first = record.getFirstSinceBoot()
                || Stamp.epoch(Math.min(mark, stamp)) <= state.settings().getLeap()
                || (stamp > mark && boots.twoBetween(slot, mark, stamp));
        entry.addSlots(slot)
                .addStamps(stamp)
                .addDeliveredW(record.getDeliveredW())
                .addInForceMs(record.getInForceMs())
                .addFirstSinceBoot(first)
                .addFollowsNewest(!first
                        && source == Source.UNIT
                        && maker.equals(FormerMakers.BY_STAMP)
                        && stamp > Math.max(underWay.queuedThrough(slot), state.storedThrough(slot))
                        && mark > termBeganStamp
                        && boots.noneBetween(slot, mark, stamp));
        Counted.of(record).addTo(entry);
        raiseMark(slot, stamp, maker);
        return true;
    }

    /** The entry that is to carry this record, which is then on its way. Null if there is no room. */
    private Deliveries.@Nullable Builder withRoom(int slot, long stamp, String maker) {
        Queued entry = underWay.hasRoom(slot) ? withRoom(maker) : null;
        if (entry == null) {
            return null;
        }
        underWay.add(slot, stamp, entry.number());
        return entry.records();
    }

    private @Nullable Queued withRoom(String maker) {
        Queued last = entries.peekLast();
        if (last != null && !last.records().getFormerMaker().equals(maker)) {
            last = entries.reversed().stream()
                    .filter(entry -> entry.records().getFormerMaker().equals(maker))
                    .findFirst()
                    .orElse(null);
        }
        if (last != null
                && last.records().getSlotsCount() + last.records().getInheritedSlotsCount() < recordsPerEntry()) {
            return last;
        }
        if (entries.size() == MAX_QUEUED_ENTRIES) {
            return null;
        }
        entries.add(new Queued(++made, Deliveries.newBuilder().setFormerMaker(maker)));
        return entries.getLast();
    }

    /**
     * The backlog's budget: one entry is in flight at a time, so a target never waits behind more. It grows with the
     * pool, which would otherwise make records faster than they are stored, and repeat ever more of them.
     */
    private int recordsPerEntry() {
        return Math.max(LEAST_RECORDS_PER_ENTRY, state.roster().size() / 2);
    }

    /** Any record, whether or not it was taken. */
    public boolean wasOffered() {
        return offered;
    }

    public boolean hasFullEntry() {
        return entries.size() > 1;
    }

    /** Offers the oldest records to the log. They stay queued unless it takes them. All that it took before must be committed. */
    public void drainOne(Predicate<Deliveries.Builder> log) {
        underWay.committedThrough(proposed);
        if (!entries.isEmpty() && log.test(entries.getFirst().records())) {
            proposed = entries.removeFirst().number();
        }
    }
}
