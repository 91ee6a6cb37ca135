package tidewell.catalog;

import java.util.List;
import tidewell.protocol.Layout;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.unit.Welcome;

/**
 * Where a pool lives.
 *
 * @param layout the replicas that hold its buckets, and so can answer for it
 * @param founders the members that its Raft group was created with; the first is favoured as coordinator
 * @param members the members that its Raft group should have now
 * @param departedFounders founders that have since been let go, whether or not they came back
 */
public record Placement(
        PoolSettings settings,
        Layout layout,
        List<Integer> founders,
        List<Integer> members,
        List<Integer> departedFounders) {
    /** Whether the node's replica was added after the founding, and so must never help to found the group again. */
    public boolean joined(int node) {
        return !founders.contains(node) || departedFounders.contains(node);
    }

    /** What a node that does not hold the pool tells its units. */
    public Welcome directions() {
        return layout.welcome(settings.getLeap()).build();
    }

    public String pool() {
        return settings.getName();
    }

    public List<Integer> replicas() {
        return layout.replicas().stream().map(Layout.Holder::node).toList();
    }
}
