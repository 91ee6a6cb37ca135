package tidewell.catalog.directory;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import tidewell.catalog.wire.PoolRow;
import tidewell.protocol.log.PoolSettings;

/** The room that some logs and their units take in a node's heap. See journal/decisions/room-in-the-heap.md. */
public record HeapRoom(int logs, long units) {
    public static final HeapRoom NONE = new HeapRoom(0, 0);

    /** What stays live where a unit's log is led, and some slack. */
    private static final long NEEDED_BYTES_PER_UNIT = 6 << 10;

    /** What stays live on average. A node with less would end under load. */
    private static final long LEAST_BYTES_PER_UNIT = 4 << 10;

    /** A log takes as much by itself. */
    private static final int UNITS_PER_LOG = 48;

    /** The young generation and the node's own parts, which take half of a small heap. */
    private static final long FIXED_BYTES = 192L << 20;

    /** A retired slot counts as half a unit. So do those that a pool's own log has handed to its shards. */
    public static HeapRoom of(PoolRow log) {
        PoolSettings settings = log.getSettings();
        return new HeapRoom(
                1,
                settings.getShardsCount() > 0
                        ? settings.getShards(0).getInheritedSlots() / 2
                        : ((long) log.getSlots() + log.getUnits()) / 2);
    }

    public static Map<Integer, HeapRoom> byNode(Directory directory) {
        var rooms = new HashMap<Integer, HeapRoom>();
        directory
                .poolRows()
                .forEach(log -> Directory.hosts(log).forEach(node -> rooms.merge(node, of(log), HeapRoom::plus)));
        return rooms;
    }

    public HeapRoom plus(HeapRoom other) {
        return new HeapRoom(logs + other.logs, units + other.units);
    }

    /** The heap with which a node may be given these. */
    public long neededBytes() {
        return bytesAt(NEEDED_BYTES_PER_UNIT);
    }

    /** The heap without which a node does not take these up, though it has been given them. */
    public long leastBytes() {
        return bytesAt(LEAST_BYTES_PER_UNIT);
    }

    /** For a person. */
    public String contents() {
        return String.format(Locale.ROOT, "%,d units in %,d pools and shards", units, logs);
    }

    public String remedy() {
        return "Restart it with -Xmx" + Math.ceilDiv(neededBytes(), 1 << 20) + "m or more in TIDEWELL_JAVA_OPTS";
    }

    private long bytesAt(long bytesPerUnit) {
        long bytes = (units + (long) UNITS_PER_LOG * logs) * bytesPerUnit;
        return bytes + Math.min(bytes, FIXED_BYTES);
    }
}
