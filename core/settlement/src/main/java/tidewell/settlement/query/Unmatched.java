package tidewell.settlement.query;

import java.io.IOException;
import java.util.NavigableMap;
import java.util.TreeMap;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Deliveries;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Revisions;
import tidewell.settlement.segment.Segment;
import tidewell.settlement.wire.Names;

/**
 * Finds the records whose commands a restore lost. Their stamps lie in a gap: above the backup's last revision, and
 * below the first after the restore, which always begins a segment. They have no time of their own, so a period
 * selects them by that first revision's.
 */
public final class Unmatched {
    /** What a unit reported. */
    public record Row(long stamp, String unit, String owner, int deliveredWatts, int inForceMillis) {}

    private final Selection selection;
    /** From the stamp before each gap to the one after it. */
    private final NavigableMap<Long, Long> gaps = new TreeMap<>();

    Unmatched(Selection selection) {
        this.selection = selection;
    }

    void noteGap(long afterStamp, Revisions next) {
        if (next.size() > 0
                && Stamp.epoch(next.stamps()[0]) > Stamp.epoch(afterStamp) + 1
                && selection.containsTime(next.proposedMicros()[0])) {
            gaps.put(afterStamp, next.stamps()[0]);
        }
    }

    boolean anyGap() {
        return !gaps.isEmpty();
    }

    void visit(Segment segment, Scan.Visitor<Row> visitor) throws IOException {
        Deliveries records = segment.evidence().getRecords();
        Names names = Names.getDefaultInstance();
        int block = -1;
        for (int i = 0; i < records.getSlotsCount(); i++) {
            long stamp = records.getStamps(i);
            var gap = gaps.lowerEntry(stamp);
            if (gap == null || stamp >= gap.getValue() || !selection.containsStamp(stamp)) {
                continue;
            }
            int slot = records.getSlots(i);
            if (slot / Block.MAX_UNITS != block) {
                block = slot / Block.MAX_UNITS;
                names = segment.names(block);
            }
            String unit = names.getUnits(slot % Block.MAX_UNITS);
            if (selection.unit().map(unit::equals).orElse(true)) {
                boolean shown = selection.withOwners() && !segment.withholdsOwners();
                String owner = shown ? names.getOwners(slot % Block.MAX_UNITS) : "";
                owner = shown && owner.isEmpty() ? unit : owner;
                visitor.visit(new Row(stamp, unit, owner, records.getDeliveredW(i), records.getInForceMs(i)));
            }
        }
    }
}
