package tidewell.settlement.query;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidewell.protocol.Commanding;
import tidewell.protocol.Owners;
import tidewell.protocol.log.Deliveries;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.RecordLimits;
import tidewell.settlement.segment.Revisions;
import tidewell.settlement.segment.Segment;
import tidewell.settlement.segment.Spans;
import tidewell.settlement.wire.Names;

/**
 * Finds the records that stand beside no command, as when a restore has lost it. They have no time of their own, so a
 * period selects them by that of the first revision from their stamp on.
 */
public final class Unmatched {
    /**
     * What a unit reported.
     *
     * @param placedMicros the time by which a period selects it
     * @param lostMillis how long the log had no revision before that
     * @param spanWatts as in {@link RecordLimits#check}
     */
    public record Row(
            long stamp,
            long placedMicros,
            long lostMillis,
            String unit,
            String owner,
            int spanWatts,
            int deliveredWatts,
            int inForceMillis) {
        /** Nothing, if no command can have led to it. */
        public long possibleWattMillis() {
            return RecordLimits.check(spanWatts, 0, Commanding.LONGEST_HOLD_MILLIS, deliveredWatts, inForceMillis)
                            .isEmpty()
                    ? (long) deliveredWatts * inForceMillis
                    : 0;
        }
    }

    /** Which of them to find. */
    public enum Kind {
        ALL,
        /** Also those that the log has again, as exports before the eighth edition list them. */
        EACH_COPY,
        /** The log lacks their whole revision, so no block of commands need be read. */
        OF_LOST_REVISIONS
    }

    /** Gives a segment when it is needed, since few may be open at once. */
    interface Opener {
        Segment open() throws IOException;
    }

    /** It has the commands above this stamp. */
    private record Stretch(long afterStamp, long afterMicros, Opener commands) {}

    private final Selection selection;
    private final Kind kind;
    private final NavigableMap<Long, Stretch> byThroughStamp = new TreeMap<>();

    Unmatched(Selection selection, Kind kind) {
        this.kind = kind;
        this.selection = selection;
    }

    void searchIn(long afterStamp, long afterMicros, long throughStamp, Opener commands) {
        if (afterStamp < throughStamp) {
            byThroughStamp.put(throughStamp, new Stretch(afterStamp, afterMicros, commands));
        }
    }

    /** A record that is not beside its command in a block is always in some segment's evidence. */
    void visit(Segment segment, Scan.Visitor<Row> visitor) throws IOException {
        Deliveries records = segment.lateRecords();
        Spans spans = Spans.of(segment.contents());
        boolean withOwners = selection.withOwners() && !segment.withholdsOwners();
        Map<Long, List<Integer>> byStretch = IntStream.range(0, records.getSlotsCount())
                .filter(i -> isSearched(records.getStamps(i)))
                .boxed()
                .collect(Collectors.groupingBy(
                        i -> byThroughStamp.ceilingKey(records.getStamps(i)), TreeMap::new, Collectors.toList()));
        for (var part : byStretch.entrySet()) {
            Stretch stretch = Objects.requireNonNull(byThroughStamp.get(part.getKey()));
            var commands = new Commands(stretch.commands().open());
            Names names = Names.getDefaultInstance();
            int block = -1;
            for (int i : part.getValue()) {
                int slot = records.getSlots(i);
                long stamp = records.getStamps(i);
                if (commands.lack(slot, stamp)) {
                    if (slot / Block.MAX_UNITS != block) {
                        block = slot / Block.MAX_UNITS;
                        names = segment.names(block);
                    }
                    String unit = names.getUnits(slot % Block.MAX_UNITS);
                    if (selection.containsUnit(unit, commands.placedMicros(stamp))) {
                        String owner = withOwners ? commands.ownerAsPlaced(slot, stamp, names) : "";
                        visitor.visit(new Row(
                                stamp,
                                commands.placedMicros(stamp),
                                commands.lostMillis(stamp, stretch.afterMicros()),
                                unit,
                                withOwners && owner.isEmpty() ? unit : owner,
                                spans.largestWatts(slot),
                                records.getDeliveredW(i),
                                records.getInForceMs(i)));
                    }
                }
            }
        }
    }

    private boolean isSearched(long stamp) {
        var stretch = byThroughStamp.ceilingEntry(stamp);
        return stretch != null && stamp > stretch.getValue().afterStamp() && selection.containsStamp(stamp);
    }

    /** One segment's, asked for by rising slot. */
    private final class Commands {
        private final Segment segment;
        private final Revisions revisions;
        private Block block = Block.allocate(new int[1]);
        private int index = -1;
        private Names ownNames = Names.getDefaultInstance();
        private int namesIndex = -1;

        Commands(Segment segment) throws IOException {
            this.segment = segment;
            revisions = segment.revisions();
        }

        long placedMicros(long stamp) {
            int found = Arrays.binarySearch(revisions.stamps(), stamp);
            return revisions.proposedMicros()[Math.min(found < 0 ? -found - 1 : found, revisions.size() - 1)];
        }

        long lostMillis(long stamp, long afterMicros) {
            int found = Arrays.binarySearch(revisions.stamps(), stamp);
            int before = (found < 0 ? -found - 1 : found) - 1;
            return Math.max(
                            0,
                            placedMicros(stamp)
                                    - (before < 0 ? afterMicros : revisions.proposedMicros()[before]))
                    / 1_000;
        }

        /** The unit may have been sold before its record was sealed, beside these later names. */
        String ownerAsPlaced(int slot, long stamp, Names later) throws IOException {
            int unit = slot % Block.MAX_UNITS;
            if (slot / Block.MAX_UNITS != namesIndex) {
                namesIndex = slot / Block.MAX_UNITS;
                ownNames = namesIndex < segment.blocks() ? segment.names(namesIndex) : later;
            }
            Names names = unit < ownNames.getOwnersCount() ? ownNames : later;
            return names.getHandoversList().stream()
                    .filter(handover -> handover.getUnit() == unit)
                    .findAny()
                    .map(sale -> Owners.at(names.getOwners(unit), sale.getFormerOwnersList(), placedMicros(stamp)))
                    .orElse(names.getOwners(unit));
        }

        /** False outside the period too. */
        boolean lack(int slot, long stamp) throws IOException {
            int found = Arrays.binarySearch(revisions.stamps(), stamp);
            if (revisions.size() == 0
                    || (found >= 0 && kind == Kind.OF_LOST_REVISIONS)
                    || !selection.containsTime(placedMicros(stamp))) {
                return false;
            }
            if (found < 0 || slot / Block.MAX_UNITS >= segment.blocks()) {
                return true;
            }
            if (slot / Block.MAX_UNITS != index) {
                index = slot / Block.MAX_UNITS;
                block = segment.block(index);
            }
            int unit = slot % Block.MAX_UNITS;
            return unit >= block.units()
                    || Arrays.binarySearch(block.revision(), block.starts()[unit], block.starts()[unit + 1], found) < 0;
        }
    }
}
