package tidewell.settlement.query;

import java.io.IOException;
import java.util.List;
import tidewell.protocol.log.Deliveries;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Revisions;
import tidewell.settlement.segment.UnitRecords;
import tidewell.settlement.wire.Names;

/** One block of one segment, with every late record put beside its command. */
public final class Slice {
    /** The arguments are positions in the slice's block. */
    public interface RowVisitor {
        void visit(Slice slice, int unit, int row, Outcome outcome) throws IOException;
    }

    private final Revisions revisions;
    private final Names names;
    private final Block block;
    private final int firstSlot;
    /** By unit: the kind of its first record after this segment. */
    private final byte[] nextReport;

    /** Writes the late records into the block. They are given oldest segment first. */
    Slice(Revisions revisions, Names names, Block block, int firstSlot, List<Deliveries> late) {
        this.revisions = revisions;
        this.names = names;
        this.block = block;
        this.firstSlot = firstSlot;
        this.nextReport = new byte[block.units()];
        for (Deliveries records : late) {
            int end = UnitRecords.firstAtOrAbove(records, firstSlot + block.units());
            for (int i = UnitRecords.firstAtOrAbove(records, firstSlot); i < end; i++) {
                join(records, i);
            }
        }
    }

    public Revisions revisions() {
        return revisions;
    }

    public Block block() {
        return block;
    }

    public int slot(int unit) {
        return firstSlot + unit;
    }

    public String name(int unit) {
        return names.getUnits(unit);
    }

    public String owner(int unit) {
        return owner(names, unit);
    }

    static String owner(Names names, int unit) {
        return names.getOwners(unit).isEmpty() ? names.getUnits(unit) : names.getOwners(unit);
    }

    void visit(int unit, boolean[] selected, RowVisitor visitor) throws IOException {
        int end = block.starts()[unit + 1];
        int nextRecord = -1;
        for (int row = block.starts()[unit]; row < end; row++) {
            if (selected[block.revision()[row]]) {
                nextRecord = Math.max(nextRecord, row);
                while (nextRecord < end && block.report()[nextRecord] == Block.NO_RECORD) {
                    nextRecord++;
                }
                byte witness = nextRecord < end ? block.report()[nextRecord] : nextReport[unit];
                Outcome withoutRecord = witness == Block.RECORD ? Outcome.REFUSED : Outcome.UNHEARD;
                visitor.visit(this, unit, row, nextRecord == row ? Outcome.APPLIED : withoutRecord);
            }
        }
    }

    private void join(Deliveries records, int i) {
        int unit = records.getSlots(i) - firstSlot;
        long stamp = records.getStamps(i);
        int low = block.starts()[unit];
        int end = block.starts()[unit + 1];
        for (int high = end; low < high; ) {
            int middle = (low + high) >>> 1;
            if (stampOf(middle) < stamp) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        if (low == end) {
            if (nextReport[unit] == Block.NO_RECORD) {
                nextReport[unit] = Block.report(records.getFirstSinceBoot(i));
            }
        } else if (stampOf(low) == stamp && block.report()[low] == Block.NO_RECORD) {
            block.setRecord(low, records.getFirstSinceBoot(i), records.getDeliveredW(i), records.getInForceMs(i));
        }
    }

    private long stampOf(int row) {
        return revisions.stamps()[block.revision()[row]];
    }
}
