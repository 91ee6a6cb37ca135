package tidewell.settlement.query;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tidewell.protocol.Counted;
import tidewell.protocol.log.Deliveries;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.LateBudget;
import tidewell.settlement.segment.Segment;
import tidewell.settlement.segment.UnitRecords;

/** The late records that a scan holds, by the number of the segment that has them. */
final class LateEvidence {
    /** Fewer take too little memory to be worth decoding commands twice for. */
    private static final int LEAST_THINNED = 100_000;

    /** Those that the scan reads. */
    interface Commands {
        /** Gives at least each segment that has one between the two stamps. */
        void between(long fromStamp, long throughStamp, Scan.Visitor<Segment> visitor) throws IOException;
    }

    interface Source {
        Segment open() throws IOException;
    }

    private final Selection selection;
    private final Commands commands;
    private final NavigableMap<Long, Part.Late> bySegment = new TreeMap<>();
    private long held;

    /** Those that there was no room for. They are read again for each part. */
    private final NavigableMap<Long, Source> unheld = new TreeMap<>();

    private final long mostHeld;

    LateEvidence(Selection selection, Commands commands, long mostHeld) {
        this.selection = selection;
        this.commands = commands;
        this.mostHeld = mostHeld;
    }

    void take(long number, Source source) throws IOException {
        if (!bySegment.containsKey(number) && !unheld.containsKey(number)) {
            Segment segment = source.open();
            Deliveries records = thinned(segment.lateRecords());
            if (held + records.getSlotsCount() > mostHeld) {
                unheld.put(number, source);
            } else {
                held += records.getSlotsCount();
                bySegment.put(number, late(records, segment));
            }
        }
    }

    void drop(long number) {
        if (unheld.remove(number) == null) {
            held -= Objects.requireNonNull(bySegment.remove(number)).records().getSlotsCount();
        }
    }

    /** At least those that bear on the commands after the one stamp and through the other, oldest segment first. */
    List<Part.Late> about(long afterStamp, long throughStamp) throws IOException {
        var all = new TreeMap<>(bySegment);
        var followed = new BitSet();
        long count = held;
        for (var each : unheld.entrySet()) {
            Segment segment = each.getValue().open();
            Deliveries records = segment.lateRecords();
            var bearing = Deliveries.newBuilder();
            for (int i = 0; i < records.getSlotsCount(); i++) {
                boolean later = records.getStamps(i) > throughStamp;
                if (records.getStamps(i) > afterStamp && !(later && followed.get(records.getSlots(i)))) {
                    copy(records, i, bearing);
                    followed.set(records.getSlots(i), later || followed.get(records.getSlots(i)));
                }
            }
            Deliveries kept =
                    count - held + bearing.getSlotsCount() < LEAST_THINNED ? bearing.build() : thinned(bearing.build());
            count += kept.getSlotsCount();
            LateBudget.check(count);
            all.put(each.getKey(), late(kept, segment));
        }
        return List.copyOf(all.values());
    }

    private Part.Late late(Deliveries records, Segment segment) throws IOException {
        boolean matters = selection.heedsLeaps() && records.getSlotsCount() > 0;
        return new Part.Late(records, matters ? segment.contents().getSettings().getLeap() : 0);
    }

    private static void copy(Deliveries records, int i, Deliveries.Builder to) {
        to.addSlots(records.getSlots(i))
                .addStamps(records.getStamps(i))
                .addDeliveredW(records.getDeliveredW(i))
                .addInForceMs(records.getInForceMs(i))
                .addFirstSinceBoot(records.getFirstSinceBoot(i));
        Counted.of(records, i).addTo(to);
    }

    /** Of a unit's records between two of its commands, only the first says anything: the fate of the commands before it. */
    private Deliveries thinned(Deliveries records) throws IOException {
        int count = records.getSlotsCount();
        if (count == 0 || held + count < LEAST_THINNED) {
            return records;
        }
        var span = IntStream.range(0, count).mapToLong(records::getStamps).summaryStatistics();
        int[] places = new int[count];
        commands.between(span.getMin(), span.getMax(), segment -> place(records, segment, places));
        var kept = Deliveries.newBuilder();
        for (int i = 0; i < count; i++) {
            if (i == 0
                    || places[i] % 2 == 1
                    || places[i] != places[i - 1]
                    || records.getSlots(i) != records.getSlots(i - 1)) {
                copy(records, i, kept);
            }
        }
        return kept.build();
    }

    /** Adds 2 for each of a unit's commands that is before its record, and 1 for the record's own. */
    private static void place(Deliveries records, Segment segment, int[] places) throws IOException {
        long[] stamps = segment.revisions().stamps();
        for (int index = 0; index < segment.blocks(); index++) {
            int firstSlot = index * Block.MAX_UNITS;
            int from = UnitRecords.firstAtOrAbove(records, firstSlot);
            if (from == UnitRecords.firstAtOrAbove(records, firstSlot + Block.MAX_UNITS)) {
                continue;
            }
            Block block = segment.block(index);
            for (int unit = 0; unit < block.units(); unit++) {
                long[] own = Arrays.stream(block.revision(), block.starts()[unit], block.starts()[unit + 1])
                        .mapToLong(revision -> stamps[revision])
                        .toArray();
                var range = UnitRecords.of(records, firstSlot + unit);
                for (int i = range.from(); i < range.to(); i++) {
                    int found = Arrays.binarySearch(own, records.getStamps(i));
                    places[i] += found >= 0 ? 2 * found + 1 : 2 * (-found - 1);
                }
            }
        }
    }
}
