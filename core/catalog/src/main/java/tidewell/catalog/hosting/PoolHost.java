package tidewell.catalog.hosting;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import tidewell.catalog.directory.NodeAddress;
import tidewell.catalog.directory.Placement;
import tidewell.catalog.wire.Poll;
import tidewell.protocol.Findings;
import tidewell.protocol.kinds.KindFinding;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Unit;

/** The node, as the catalog steers it. Calls come in order on the catalog's loop, and must not wait for long. */
public interface PoolHost {
    /** A log was once dropped from this node. */
    sealed interface Departure {
        /** No copy of the catalog below this version may start it again. */
        record Noted(long clusterId, long version) implements Departure {}

        /** It may have been by any version. */
        record Unreadable() implements Departure {}
    }

    /** Where these nodes are. It comes before any placement that names a new one. */
    void nodes(List<NodeAddress> nodes);

    /** Starts this node's replica of the pool, or updates the one that runs. See {@link Placement#continues}. */
    void host(Placement placement);

    /**
     * What a hosted pool should hold. It may come long after {@link #host}: until then the pool runs on what its own
     * log says.
     *
     * @param authors see {@code VersionAuthors.of}
     */
    void define(long version, PoolSettings settings, List<Unit> unitsBySlot, LongUnaryOperator authors);

    /** The pool's Raft group has let this replica go, and its successor is whole. Its data may be deleted. */
    void drop(String pool);

    /** Keeps this with the pools' data, before their log is dropped. */
    void noteDeparture(String pool, Departure.Noted departure);

    Optional<Departure> departure(String pool);

    /** Asks this node, if it coordinates the pool, to hand that over. */
    void handOver(String pool, int node);

    /** By log, the node that should lead it if its leader is lost. A log that is not named keeps its heir. */
    default void nameHeirs(Map<String, Integer> heirs) {}

    /** The pools and shards whose logs were on the disk at the start, and have been neither hosted nor dropped since. */
    Collection<String> idleLogs();

    /** What all pools have measured of each kind of hardware. It comes before any placement, and with each change. */
    default void kindsStored(Findings findings) {}

    /** What the pools that are coordinated here have said that they measure, since the last call. */
    default List<KindFinding> takeKindsFound() {
        return List.of();
    }

    /** How long the oldest write of any of its logs has waited for the disk. */
    default long unwrittenMillis() {
        return 0;
    }

    default Poll.Processor processor() {
        return Poll.Processor.AT_EASE;
    }

    default long heapBytes() {
        return Long.MAX_VALUE;
    }

    /** How late the ticks of this node or another have been in the last minute or so. */
    default int lateMillisOf(int node) {
        return 0;
    }

    /** The latest that is known of each running replica, without waiting for any. */
    List<ReplicaView> replicas();
}
