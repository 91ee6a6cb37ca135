package tidewell.settlement.query;

import java.io.IOException;
import java.util.List;
import tidewell.protocol.log.Deliveries;
import tidewell.settlement.segment.Segment;

/** A segment as a scan meets it, with the late records that may concern it, oldest segment first. */
public record Part(Segment segment, List<Late> late, Selection selection) {
    /** @param leap that of the log as it held them */
    record Late(Deliveries records, long leap) {}

    Slice slice(int block) throws IOException {
        return new Slice(segment, block, late, selection.withOwners());
    }

    /** By revision. */
    public boolean[] selected() throws IOException {
        var revisions = segment.revisions();
        boolean[] selected = new boolean[revisions.size()];
        for (int i = 0; i < selected.length; i++) {
            selected[i] = selection.contains(revisions.stamps()[i], revisions.proposedMicros()[i]);
        }
        return selected;
    }
}
