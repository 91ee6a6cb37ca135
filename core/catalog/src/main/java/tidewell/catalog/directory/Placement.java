package tidewell.catalog.directory;

import java.util.List;
import tidewell.protocol.Layout;
import tidewell.protocol.LogIds;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.unit.Welcome;
import tidewell.replication.model.Lineup;

/**
 * Where a pool lives.
 *
 * @param layout the replicas that hold its buckets, and so can answer for it
 * @param founders the members that its Raft group was created with; the first is favoured as coordinator
 * @param lineup the members that its Raft group should have now
 * @param departedFounders founders that have since been let go, whether or not they came back
 */
public record Placement(
        PoolSettings settings, Layout layout, List<Integer> founders, Lineup lineup, List<Integer> departedFounders) {
    /** With no replica on the move. */
    public Placement(
            PoolSettings settings,
            Layout layout,
            List<Integer> founders,
            List<Integer> voters,
            List<Integer> departedFounders) {
        this(settings, layout, founders, Lineup.of(voters), departedFounders);
    }

    public List<Integer> members() {
        return lineup.members();
    }

    /** Whether the node's replica can go on from the other placement, or must be started again from its disk. */
    public boolean continues(Placement other, int node) {
        return founders.equals(other.founders) && joined(node) == other.joined(node);
    }

    /** Whether the node's replica was added after the founding, and so must never help to found the group again. */
    public boolean joined(int node) {
        return !founders.contains(node) || departedFounders.contains(node);
    }

    /** What a node that does not hold the pool tells its units. */
    public Welcome directions() {
        return layout.welcome(settings.getLeap()).build();
    }

    /** See {@link tidewell.replication.model.RaftGroup#era}. */
    public long era() {
        return LogIds.wasFounded(settings, Shards.numberOf(pool())) ? settings.getLeap() + 1 : 0;
    }

    public String pool() {
        return settings.getName();
    }

    public List<Integer> replicas() {
        return layout.replicas().stream().map(Layout.Holder::node).toList();
    }
}
