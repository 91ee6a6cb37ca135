package tidewell.settlement.segment;

import java.util.List;
import tidewell.settlement.wire.Contents;
import tidewell.settlement.wire.Evidence;
import tidewell.settlement.wire.Names;

/** A segment in memory. */
public record Draft(Contents contents, Revisions revisions, Evidence evidence, List<Names> names, List<Block> rows)
        implements Segment {
    @Override
    public int blocks() {
        return rows.size();
    }

    @Override
    public Names names(int block) {
        return names.get(block);
    }

    @Override
    public Block block(int block) {
        return rows.get(block);
    }
}
