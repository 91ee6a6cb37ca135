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
import tidewell.protocol.log.Deliveries;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Revisions;
import tidewell.settlement.segment.Segment;
import tidewell.settlement.wire.Names;

/**
 * Finds the records that stand beside no command, as when a restore has lost it. They have no time of their own, so a
 * period selects them by that of the first revision from their stamp on.
 */
public final class Unmatched {
    /** What a unit reported. */
    public record Row(long stamp, String unit, String owner, int deliveredWatts, int inForceMillis) {}

    /** Gives a segment when it is needed, since few may be open at once. */
    interface Opener {
        Segment open() throws IOException;
    }

    /** It has the commands above this stamp. */
    private record Stretch(long afterStamp, Opener commands) {}

    private final Selection selection;
    private final NavigableMap<Long, Stretch> byThroughStamp = new TreeMap<>();

    Unmatched(Selection selection) {
        this.selection = selection;
    }

    void searchIn(long afterStamp, long throughStamp, Opener commands) {
        if (afterStamp < throughStamp) {
            byThroughStamp.put(throughStamp, new Stretch(afterStamp, commands));
        }
    }

    /** A record that is not beside its command in a block is always in some segment's evidence. */
    void visit(Segment segment, Scan.Visitor<Row> visitor) throws IOException {
        Deliveries records = segment.lateRecords();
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
                if (commands.lack(slot, records.getStamps(i))) {
                    if (slot / Block.MAX_UNITS != block) {
                        block = slot / Block.MAX_UNITS;
                        names = segment.names(block);
                    }
                    list(records, i, names, selection.withOwners() && !segment.withholdsOwners(), visitor);
                }
            }
        }
    }

    private boolean isSearched(long stamp) {
        var stretch = byThroughStamp.ceilingEntry(stamp);
        return stretch != null && stamp > stretch.getValue().afterStamp() && selection.containsStamp(stamp);
    }

    private void list(Deliveries records, int i, Names names, boolean withOwner, Scan.Visitor<Row> visitor)
            throws IOException {
        int place = records.getSlots(i) % Block.MAX_UNITS;
        String unit = names.getUnits(place);
        if (selection.containsUnit(unit)) {
            String owner = withOwner ? names.getOwners(place) : "";
            owner = withOwner && owner.isEmpty() ? unit : owner;
            visitor.visit(
                    new Row(records.getStamps(i), unit, owner, records.getDeliveredW(i), records.getInForceMs(i)));
        }
    }

    /** One segment's, asked for by rising slot. */
    private final class Commands {
        private final Segment segment;
        private final Revisions revisions;
        private Block block = Block.allocate(new int[1]);
        private int index = -1;

        Commands(Segment segment) throws IOException {
            this.segment = segment;
            revisions = segment.revisions();
        }

        /** False outside the period too. */
        boolean lack(int slot, long stamp) throws IOException {
            int found = Arrays.binarySearch(revisions.stamps(), stamp);
            int next = Math.min(found < 0 ? -found - 1 : found, revisions.size() - 1);
            if (next < 0 || !selection.containsTime(revisions.proposedMicros()[next])) {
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
