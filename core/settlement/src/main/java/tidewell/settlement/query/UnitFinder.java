package tidewell.settlement.query;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Segment;

/** Finds a name's slots in one segment after another. A unit that left the pool and came back has several. */
public final class UnitFinder {
    private final String name;
    private final List<Integer> slots = new ArrayList<>();
    /** A slot keeps its name for good, so a full block is searched only once. */
    private int settledBlocks;

    public UnitFinder(String name) {
        this.name = name;
    }

    /** Segments must come oldest first. */
    public List<Integer> slotsIn(Segment segment) throws IOException {
        for (int block = settledBlocks; block < segment.blocks(); block++) {
            List<String> names = segment.names(block).getUnitsList();
            for (int unit = 0; unit < names.size(); unit++) {
                int slot = block * Block.MAX_UNITS + unit;
                if (names.get(unit).equals(name) && !slots.contains(slot)) {
                    slots.add(slot);
                }
            }
            settledBlocks = names.size() == Block.MAX_UNITS ? block + 1 : block;
        }
        // A restore by 0.4.0 left the parents of shards without their units.
        int known = segment.units();
        return slots.stream().filter(slot -> slot < known).toList();
    }
}
