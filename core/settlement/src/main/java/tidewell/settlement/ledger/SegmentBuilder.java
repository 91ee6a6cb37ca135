package tidewell.settlement.ledger;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import tidewell.protocol.Counted;
import tidewell.protocol.EnergySchedule;
import tidewell.protocol.LoggedCommands;
import tidewell.protocol.LoggedRecords;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Deliveries;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Draft;
import tidewell.settlement.segment.LateBudget;
import tidewell.settlement.segment.RecordLimits;
import tidewell.settlement.segment.Revisions;
import tidewell.settlement.segment.Segment;
import tidewell.settlement.wire.Contents;
import tidewell.settlement.wire.Evidence;
import tidewell.settlement.wire.Names;
import tidewell.settlement.wire.Seal;
import tidewell.settlement.wire.Terms;

/**
 * Turns log entries into a segment: sorts the commands by unit, and puts each record beside its command.
 *
 * <p>A unit is open while a sealed command of it has neither a record nor a later record to show its fate. An open
 * unit's next record goes into the evidence even if its command is here. So the fate of any sealed command can be
 * read from its own segment and the evidence of those that reach back to it.
 */
final class SegmentBuilder {
    enum Purpose {
        /** Records above the range are left for the next segment. */
        SEAL,
        /** Each unit's first record above the range is evidence, since it shows what was refused. */
        QUERY
    }

    private record Late(
            int slot, long stamp, int deliveredWatts, int inForceMillis, boolean firstSinceBoot, Counted counted) {}

    /** Those of one entry. */
    private record Records(
            int[] slots,
            long[] stamps,
            int[] deliveredWatts,
            int[] inForceMillis,
            int[] firstSinceBoot,
            LoggedRecords.Counters counters) {
        static Records of(LoggedRecords logged) {
            return new Records(
                    logged.slots(),
                    logged.stamps(),
                    logged.deliveredWatts(),
                    logged.inForceMillis(),
                    logged.firstSinceBoot(),
                    logged.counters());
        }
    }

    private static final int FETCHED_AT_ONCE = 64;

    private final LedgerTail tail;
    private final LedgerTail.Range range;
    private final Purpose purpose;
    /** A cut has terms only if every replica can build the newest format. */
    private final boolean mayBeNewest;

    private final int units;
    private final List<Block> blocks = new ArrayList<>();
    private final List<Late> late = new ArrayList<>();
    /** By slot: a stamp at or below the oldest sealed command of unknown fate, or none. */
    private final long[] openSince;
    /** By slot: the first row that no record has reached. */
    private final int[] nextRow;
    /** For a query, the slots whose next record above the range would show the fate of a command. */
    private final BitSet undecided = new BitSet();

    private long[] stamps = {};
    private long reachStamp;
    private boolean hasCounters;
    private boolean hasLaterMarks;
    private boolean hasDoubtAlone;
    private boolean hasFlags;

    /** Means nothing. It keeps the compiler from leaving out the reads. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    SegmentBuilder(LedgerTail tail, LedgerTail.Range range, Purpose purpose) {
        this.tail = tail;
        this.range = range;
        this.purpose = purpose;
        mayBeNewest = !tail.notes.terms().isEmpty();
        units = tail.roster.size();
        openSince = new long[units];
        nextRow = new int[units];
        reachStamp = tail.head.throughStamp() + 1;
        // A backup does not say which units are open, and the records that followed it are lost.
        if (tail.followsRestore() && (mayBeNewest || purpose == Purpose.QUERY)) {
            Arrays.fill(openSince, Stamp.of(1, 0));
        }
        for (int i = 0; i < tail.headSeal.getOpenSlotsCount(); i++) {
            openSince[tail.headSeal.getOpenSlots(i)] = tail.headSeal.getOpenStamps(i);
        }
    }

    Draft build(ByteString salt, int format, RollCaller.Summary calls) {
        List<Unsealed> allocations = tail.entries.stream()
                .filter(entry ->
                        entry.isAllocation() && range.contains(entry.place().getHorizonStamp()))
                .toList();
        var revisions = Revisions.of(allocations.stream().map(tail::revision).toList());
        stamps = revisions.stamps();
        sortCommands(allocations.stream()
                .map(entry -> LoggedCommands.in(entry.bytes()))
                .toList());
        for (int slot = 0; purpose == Purpose.QUERY && slot < units; slot++) {
            boolean open = openSince[slot] != Stamp.NONE && openSince[slot] <= range.throughStamp();
            undecided.set(slot, open || nextRow[slot] < endRow(slot));
        }
        tail.entries.stream().filter(this::concerns).forEach(this::take);
        tail.noticeEntries(range).forEach(entry -> reachStamp = Math.min(reachStamp, entry.noticeFiledAt()));
        var micros = Arrays.stream(revisions.proposedMicros()).summaryStatistics();
        long lastMicros = Math.max(micros.getMax(), revisions.size() == 0 ? tail.head.lastMicros() : 0);
        List<Terms> earlier = earlierTerms();
        long namesFrom = mayBeNewest ? Math.min(micros.getMin(), calls.firstMicros()) : micros.getMin();
        long namesThrough = mayBeNewest ? Math.max(lastMicros, calls.lastMicros()) : lastMicros;
        boolean newest = mayBeNewest
                && (!earlier.isEmpty()
                        || hasCounters
                        || calls.needsNewestFormat()
                        || tail.roster.changesHands(namesFrom, Math.min(micros.getMin(), namesThrough))
                        || tail.roster.changesHands(lastMicros, namesThrough));
        boolean hasSeconds = revisions.all().stream()
                .anyMatch(revision -> revision.getAllocation().getSecondsCount() > 0);
        boolean scheduled = format == Segment.FORMAT && EnergySchedule.exists(tail.settings());
        List<Integer> outlastMillis = tail.roster.outlastMillis();
        List<Integer> readWithinMillis = tail.roster.readWithinMillis();
        int least = newest ? Segment.COUNTED_FORMAT : scheduled ? Segment.SCHEDULED_FORMAT : format;
        if (hasFlags
                || !outlastMillis.isEmpty()
                || !readWithinMillis.isEmpty()
                || tail.headSeal.getOpenLoadsCount() > 0) {
            least = Segment.NEWEST_FORMAT;
        } else if (hasLaterMarks || hasSeconds) {
            least = hasDoubtAlone ? Segment.DOUBT_ALONE_FORMAT : Segment.SERIES_FORMAT;
        }
        Contents built = Contents.newBuilder()
                .setSalt(salt)
                .setFormat(least)
                .addAllOutlastMs(outlastMillis)
                .addAllReadWithinMs(readWithinMillis)
                .addAllOpenLoads(tail.headSeal.getOpenLoadsList())
                .addAllSpanW(
                        format == 0
                                ? List.of()
                                : tail.roster.units().stream()
                                        .map(RecordLimits::spanWatts)
                                        .toList())
                .setSettings(tail.roster.settings())
                .addAllEarlierTerms(earlier)
                .addAllRevisions(revisions.all())
                .build();
        IntFunction<Names> names =
                format == 0 ? tail.roster::newestNames : block -> tail.roster.names(block, namesFrom, namesThrough);
        return new Draft(built, revisions, evidence(calls.encoded()), names, blocks);
    }

    /** Those that ended after the first revision here or have a trade that is now forgotten, without the last ones if they still hold. */
    private List<Terms> earlierTerms() {
        var earlier = new ArrayList<>(tail.notes.terms());
        earlier.removeIf(terms -> (stamps.length == 0 || terms.getThroughStamp() < stamps[0])
                && !EnergySchedule.beginsSooner(terms.getSettings(), tail.roster.settings()));
        while (!earlier.isEmpty()
                && earlier.getLast().equals(tail.roster.terms(earlier.getLast().getThroughStamp()))) {
            earlier.removeLast();
        }
        return earlier;
    }

    long reachStamp() {
        return reachStamp;
    }

    Seal.Builder stillOpen() {
        var seal = Seal.newBuilder();
        for (int slot = 0; slot < units; slot++) {
            if (openSince[slot] != Stamp.NONE) {
                seal.addOpenSlots(slot).addOpenStamps(openSince[slot]);
            } else if (nextRow[slot] < endRow(slot)) {
                seal.addOpenSlots(slot).addOpenStamps(stamps[blockOf(slot).revision()[nextRow[slot]]]);
            }
        }
        return seal;
    }

    private void sortCommands(List<LoggedCommands> revisions) {
        int[] counts = new int[units];
        for (LoggedCommands commands : revisions) {
            for (int slot : commands.slots()) {
                counts[slot]++;
            }
        }
        for (int first = 0; first < units; first += Block.MAX_UNITS) {
            int[] starts = new int[Math.min(Block.MAX_UNITS, units - first) + 1];
            for (int unit = 1; unit < starts.length; unit++) {
                starts[unit] = starts[unit - 1] + counts[first + unit - 1];
            }
            blocks.add(Block.allocate(starts));
            System.arraycopy(starts, 0, nextRow, first, starts.length - 1);
        }
        int[] freeRow = nextRow.clone();
        for (int revision = 0; revision < revisions.size(); revision++) {
            place(revisions.get(revision), revision, freeRow);
        }
    }

    private void place(LoggedCommands commands, int revision, int[] freeRow) {
        for (int i = 0; i < commands.slots().length; i++) {
            int slot = commands.slots()[i];
            int row = freeRow[slot]++;
            Block block = blockOf(slot);
            block.revision()[row] = revision;
            block.setpointWatts()[row] = commands.watts()[i];
            block.holdMillis()[row] = commands.holdMillis()[i];
        }
    }

    private boolean concerns(Unsealed entry) {
        if (entry.place().getHorizonStamp() < range.fromStamp() || !entry.head().hasDeliveries()) {
            return false;
        }
        if (entry.place().getHorizonStamp() <= range.throughStamp()) {
            return true;
        }
        Unsealed.Reach reach = entry.reach();
        return reach.oldestStamp() <= range.throughStamp() || reach.slots().intersects(undecided);
    }

    private void take(Unsealed entry) {
        var records = Records.of(LoggedRecords.in(entry.bytes()));
        long takenStamp = tail.takenStamp(entry);
        for (int i = 0; i < records.slots.length; i++) {
            if (i % FETCHED_AT_ONCE == 0) {
                fetchRows(records.slots, i);
            }
            long filedAt = entry.filedAt(records.stamps[i]);
            int slot = records.slots[i];
            if (filedAt > takenStamp && range.contains(filedAt)) {
                takeRecord(records, i);
            } else if (filedAt > Math.max(takenStamp, range.throughStamp()) && undecided.get(slot)) {
                undecided.clear(slot);
                keepLate(records, i);
            }
        }
    }

    /** Records come in no order of slots, and this loop is so short that the processor waits for many rows at once. */
    private void fetchRows(int[] slots, int from) {
        for (int i = from; i < Math.min(slots.length, from + FETCHED_AT_ONCE); i++) {
            if (slots[i] < units) {
                touched += openSince[slots[i]] + blockOf(slots[i]).touch(nextRow[slots[i]]);
            }
        }
    }

    private void takeRecord(Records records, int i) {
        int slot = records.slots[i];
        long stamp = records.stamps[i];
        Block block = blockOf(slot);
        int row = nextRow[slot];
        int end = endRow(slot);
        while (row < end && stamps[block.revision()[row]] < stamp) {
            row++;
        }
        boolean commandIsHere = row < end && stamps[block.revision()[row]] == stamp;
        nextRow[slot] = commandIsHere ? row + 1 : row;
        Counted counted = counters(records, i);
        if (commandIsHere && openSince[slot] == Stamp.NONE && !isSought(records, i, counted)) {
            block.setRecord(row, records.firstSinceBoot[i] != 0, records.deliveredWatts[i], records.inForceMillis[i]);
            block.counters().set(row, counted);
            if (row + 1 == end) {
                undecided.clear(slot);
            }
            return;
        }
        keepLate(records, i);
        reachStamp = Math.min(reachStamp, stamp);
        if (openSince[slot] != Stamp.NONE) {
            reachStamp = Math.min(reachStamp, openSince[slot]);
            openSince[slot] = stamp < tail.head.throughStamp() ? Math.max(openSince[slot], stamp + 1) : Stamp.NONE;
        }
    }

    /** Statements of other times look for such a record, and must not have to decode every row for that. */
    private boolean isSought(Records records, int i, Counted counted) {
        return counted.hasLaterMarks()
                && RecordLimits.bearsOnOtherTimes(
                        tail.roster.spanWatts(records.slots[i]), records.inForceMillis[i], counted);
    }

    private void keepLate(Records records, int i) {
        if (purpose == Purpose.QUERY) {
            LateBudget.check(late.size());
        }
        late.add(new Late(
                records.slots[i],
                records.stamps[i],
                records.deliveredWatts[i],
                records.inForceMillis[i],
                records.firstSinceBoot[i] != 0,
                counters(records, i)));
    }

    /** A replica of 0.4.0 passes over them, and all must seal the same. */
    private Counted counters(Records records, int i) {
        Counted counted = mayBeNewest || purpose == Purpose.QUERY ? records.counters.of(i) : Counted.NONE;
        hasCounters |= counted.isPresent();
        hasDoubtAlone |= counted.isPresent() && !counted.hasCounters();
        hasFlags |= counted.hasFlags();
        hasLaterMarks |= counted.hasLaterMarks();
        return counted;
    }

    private Evidence evidence(List<ByteString> rollCalls) {
        late.sort(Comparator.comparingInt(Late::slot));
        var records = Deliveries.newBuilder();
        for (Late record : late) {
            records.addSlots(record.slot())
                    .addStamps(record.stamp())
                    .addDeliveredW(record.deliveredWatts())
                    .addInForceMs(record.inForceMillis())
                    .addFirstSinceBoot(record.firstSinceBoot());
            record.counted().addTo(records);
        }
        return Evidence.newBuilder()
                .setRecords(records)
                .addAllNotices(tail.notices(range))
                .addAllRollCalls(rollCalls)
                .build();
    }

    private Block blockOf(int slot) {
        return blocks.get(slot / Block.MAX_UNITS);
    }

    private int endRow(int slot) {
        return blockOf(slot).starts()[slot % Block.MAX_UNITS + 1];
    }
}
