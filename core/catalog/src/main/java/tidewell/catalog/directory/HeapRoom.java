package tidewell.catalog.directory;

import java.util.HashMap;
import java.util.Map;
import tidewell.catalog.wire.PoolRow;

/** How many units a node's heap has room for. See journal/decisions/room-in-the-heap.md. */
public final class HeapRoom {
    /** What stays live where a unit's log is led, and some slack. */
    private static final long NEEDED_BYTES_PER_UNIT = 6 << 10;

    /** What stays live on average. A node with less would end under load. */
    private static final long LEAST_BYTES_PER_UNIT = 4 << 10;

    /** The young generation and the node's own parts, which take half of a small heap. */
    private static final long FIXED_BYTES = 192L << 20;

    private HeapRoom() {}

    /** A log that has been split hands its units on. */
    public static long unitsOf(PoolRow log) {
        return log.getSettings().getShardsCount() > 0 ? 0 : log.getUnits();
    }

    public static Map<Integer, Long> unitsByNode(Directory directory) {
        var units = new HashMap<Integer, Long>();
        directory
                .poolRows()
                .forEach(log -> Directory.hosts(log).forEach(node -> units.merge(node, unitsOf(log), Long::sum)));
        return units;
    }

    /** The heap with which a node may be given this many. */
    public static long neededBytes(long units) {
        return withFixedPart(units * NEEDED_BYTES_PER_UNIT);
    }

    /** The heap without which a node does not take up this many, though it has been given them. */
    public static long leastBytes(long units) {
        return withFixedPart(units * LEAST_BYTES_PER_UNIT);
    }

    /** For a person. */
    public static String remedy(long units) {
        return "Restart it with -Xmx" + Math.ceilDiv(neededBytes(units), 1 << 20) + "m or more in TIDEWELL_JAVA_OPTS";
    }

    private static long withFixedPart(long bytes) {
        return bytes + Math.min(bytes, FIXED_BYTES);
    }
}
