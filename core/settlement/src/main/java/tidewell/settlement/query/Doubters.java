package tidewell.settlement.query;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.Counted;
import tidewell.protocol.log.Deliveries;
import tidewell.protocol.unit.Counters.Flag;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.OpenLoads;
import tidewell.settlement.segment.RecordLimits;
import tidewell.settlement.segment.Revisions;
import tidewell.settlement.segment.Segment;
import tidewell.settlement.segment.Spans;
import tidewell.settlement.wire.Contents;
import tidewell.settlement.wire.OpenLoad;

/**
 * Finds one log's units that may have energy or a doubt outside their own records' times, and reads their rows. Past the
 * period it needs only each one's next record, unless the unit doubts earlier records. So most later blocks stay undecoded.
 */
final class Doubters implements Scan.PartReader {
    private final long endMicros;
    private final Scan.LoadVisitor carried;
    private final Slice.RowVisitor visitor;

    // By slot. Each has those below it.
    private final BitSet unfinished = new BitSet();
    private final BitSet flagging = new BitSet();
    private final BitSet doubtingEarlier = new BitSet();

    /** Of the part that was begun last. */
    private BitSet wanted = new BitSet();

    private @Nullable Revisions previous;

    Doubters(long endMicros, Scan.LoadVisitor carried, Slice.RowVisitor visitor) {
        this.endMicros = endMicros;
        this.carried = carried;
        this.visitor = visitor;
    }

    /** Before any part is begun. A record that bears on other times is sealed among the late ones. */
    void findIn(Segment segment) throws IOException {
        Contents contents = segment.contents();
        contents.getOpenLoadsList().forEach(load -> unfinished.set(load.getSlot()));
        for (int slot = 0; slot < contents.getOutlastMsCount(); slot++) {
            unfinished.set(slot, unfinished.get(slot) || contents.getOutlastMs(slot) != 0);
        }
        Deliveries late = segment.lateRecords();
        Spans spans = Spans.of(contents);
        for (int i = 0; i < late.getCounterMarksCount(); i++) {
            Counted counted = Counted.of(late, i);
            int slot = late.getSlots(i);
            int spanWatts = spans.wattsAt(slot, late.getStamps(i));
            if (RecordLimits.bearsOnOtherTimes(spanWatts, late.getInForceMs(i), counted)) {
                unfinished.set(slot);
                flagging.set(slot);
                if (counted.has(Flag.DOUBTS_EARLIER)
                        || (!counted.doubtsGap()
                                && RecordLimits.doubtsBeyondItself(spanWatts, late.getInForceMs(i), counted))) {
                    doubtingEarlier.set(slot);
                }
            }
        }
    }

    boolean isEmpty() {
        return unfinished.isEmpty();
    }

    boolean wantsBlock(int block) {
        return !wanted.get(block * Block.MAX_UNITS, (block + 1) * Block.MAX_UNITS)
                .isEmpty();
    }

    @Override
    public Scan.Visitor<Slice> begin(Part part) throws IOException {
        Map<Integer, OpenLoad> loads = new HashMap<>();
        var slots = (BitSet) flagging.clone();
        for (OpenLoad load : part.segment().contents().getOpenLoadsList()) {
            slots.set(load.getSlot());
            loads.put(load.getSlot(), load);
        }
        long[] micros = part.segment().revisions().proposedMicros();
        if (micros.length == 0 || micros[0] < endMicros) {
            slots.or(unfinished);
        }
        slots.and(unfinished);
        wanted = slots;
        Revisions before = previous;
        if (before != null) {
            loads.values().removeIf(load -> !OpenLoads.isOfARow(load, before));
        }
        previous = part.segment().revisions();
        boolean[] selected = part.selected();
        return slice -> {
            for (int unit = 0; unit < slice.block().units(); unit++) {
                OpenLoad load = loads.get(slice.slot(unit));
                if (load != null) {
                    carried.visit(slice, unit, load);
                }
                if (slots.get(slice.slot(unit))) {
                    slice.visit(unit, selected, this::visit);
                }
            }
        };
    }

    private void visit(Slice slice, int unit, int row, Outcome outcome) throws IOException {
        int slot = slice.slot(unit);
        if (unfinished.get(slot)) {
            visitor.visit(slice, unit, row, outcome);
            if (outcome == Outcome.APPLIED && slice.proposedMicros(row) >= endMicros && !doubtingEarlier.get(slot)) {
                unfinished.clear(slot);
            }
        }
    }
}
