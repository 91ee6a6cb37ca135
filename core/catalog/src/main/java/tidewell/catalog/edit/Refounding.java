package tidewell.catalog.edit;

import java.util.List;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.change.RequestTally;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeAddress;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.NodeRow.State;
import tidewell.catalog.wire.Poll;

/**
 * Makes an empty cluster of the nodes that run, for a restore. Their configs name the founders of long ago, of which some
 * may since have been replaced.
 */
final class Refounding {
    private Refounding() {}

    /** It changes nothing once there is a pool. */
    static void enlist(CatalogDraft draft, NodeCensus census, RequestTally tally) {
        var directory = draft.directory();
        if (!directory.poolRows().isEmpty()) {
            return;
        }
        List<NodeRow> joiners = census.polls().values().stream()
                .filter(Poll::hasJoiner)
                .map(Poll::getJoiner)
                .filter(row -> directory.nodeRow(row.getId()).isEmpty())
                .toList();
        List<NodeRow> missing = directory.nodeRows().stream()
                .filter(row -> Directory.stays(row) && !census.heard(row.getId()))
                .toList();
        for (NodeRow row : joiners) {
            draft.node(row.getId()).mergeFrom(row);
            tally.changed(
                    "added",
                    () -> "add node " + row.getId() + " at "
                            + NodeAddress.in(row).peer());
        }
        for (NodeRow row : missing) {
            int id = row.getId();
            // With no successor it may only be late, and a removal cannot be undone.
            if (joiners.size() >= missing.size()) {
                draft.node(id).setState(State.REMOVED).setSeat(NodeRow.Seat.NONE);
                tally.changed("removed", () -> "remove node " + id + ", which does not run");
            } else {
                tally.warn(
                        "node %d does not run, so the pools start without it. It gets its replicas once it does. If it is gone, run `tidewell nodes replace` or `tidewell nodes remove %d`"
                                .formatted(id, id));
            }
        }
    }
}
