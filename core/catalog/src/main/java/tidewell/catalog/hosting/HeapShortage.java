package tidewell.catalog.hosting;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.HeapRoom;
import tidewell.catalog.wire.PoolRow;

/**
 * The logs that a node does not start, since they would end it and all its other pools.
 *
 * @param units of all the logs that it has been given
 */
record HeapShortage(Set<String> logs, long units) {
    static final HeapShortage NONE = new HeapShortage(Set.of(), 0);

    /** Nodes with the same logs and heap choose alike, so that those which run have their majorities. */
    private static final Comparator<PoolRow> FIRST_SERVED = Comparator.comparingInt(
                    (PoolRow log) -> -log.getSettings().getPriority())
            .thenComparingLong(HeapRoom::unitsOf)
            .thenComparing(log -> log.getSettings().getName());

    /** @param running these go on in any case */
    static HeapShortage of(Directory directory, int node, Set<String> running, long heapBytes) {
        var toStart = new ArrayList<PoolRow>();
        long held = 0;
        for (PoolRow log : directory.poolRows()) {
            if (!Directory.hosts(log).contains(node)) {
                continue;
            }
            if (running.contains(log.getSettings().getName())) {
                held += HeapRoom.unitsOf(log);
            } else {
                toStart.add(log);
            }
        }
        toStart.sort(FIRST_SERVED);
        var left = new TreeSet<String>();
        long leftUnits = 0;
        for (PoolRow log : toStart) {
            long units = HeapRoom.unitsOf(log);
            if (units == 0 || HeapRoom.leastBytes(held + units) <= heapBytes) {
                held += units;
            } else {
                left.add(log.getSettings().getName());
                leftUnits += units;
            }
        }
        return new HeapShortage(left, held + leftUnits);
    }

    Optional<WaitForPerson> trouble(int node) {
        return logs.isEmpty()
                ? Optional.empty()
                : Optional.of(new WaitForPerson(
                        "node " + node + " does not run " + logs.size()
                                + " of its pools and shards, since its heap has no room for their units",
                        HeapRoom.remedy(units) + ".",
                        List.copyOf(logs)));
    }
}
