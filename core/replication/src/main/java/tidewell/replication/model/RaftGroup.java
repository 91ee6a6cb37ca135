package tidewell.replication.model;

import java.util.List;

/**
 * A Raft group, as one of its replicas is told of it.
 *
 * @param founders the members that the group was created with: the same on every replica, for ever. The first is
 *     favoured as leader.
 * @param joined this replica was added after the founding, so it must never help to found the group again
 * @param kind keeps apart the beats of two groups of one name
 * @param era 0 until the group is known to have been founded. From then on it is the same on every founder, and rises
 *     with each restore.
 */
public record RaftGroup(
        String name, int self, List<Integer> founders, boolean joined, LogLimits limits, Kind kind, long era) {
    public enum Kind {
        POOL,
        CATALOG
    }

    public RaftGroup(String name, int self, List<Integer> founders, boolean joined, LogLimits limits) {
        this(name, self, founders, joined, limits, Kind.POOL, 0);
    }

    public RaftGroup inEra(long known) {
        return new RaftGroup(name, self, founders, joined, limits, kind, known);
    }

    public RaftGroup(String name, int self, List<Integer> founders, boolean joined) {
        this(name, self, founders, joined, LogLimits.USUAL);
    }

    public RaftGroup(String name, int self, List<Integer> founders) {
        this(name, self, founders, !founders.contains(self));
    }

    public static RaftGroup ofCatalog(int self, List<Integer> founders, boolean joined) {
        return new RaftGroup("catalog", self, founders, joined, LogLimits.USUAL, Kind.CATALOG, 0);
    }

    public boolean foundsAlone() {
        return founders.equals(List.of(self));
    }
}
