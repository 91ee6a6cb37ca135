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
 * @param wanted by all the logs that it has been given
 */
record HeapShortage(Set<String> logs, HeapRoom wanted) {
    static final HeapShortage NONE = new HeapShortage(Set.of(), HeapRoom.NONE);

    /** Nodes with the same logs and heap choose alike, so that those which run have their majorities. */
    private static final Comparator<PoolRow> FIRST_SERVED = Comparator.comparingInt(
                    (PoolRow log) -> -log.getSettings().getPriority())
            .thenComparingLong(log -> HeapRoom.of(log).units())
            .thenComparing(log -> log.getSettings().getName());

    /** @param running these go on in any case */
    static HeapShortage of(Directory directory, int node, Set<String> running, long heapBytes) {
        var toStart = new ArrayList<PoolRow>();
        HeapRoom held = HeapRoom.NONE;
        for (PoolRow log : directory.poolRows()) {
            if (!Directory.hosts(log).contains(node)) {
                continue;
            }
            if (running.contains(log.getSettings().getName())) {
                held = held.plus(HeapRoom.of(log));
            } else {
                toStart.add(log);
            }
        }
        toStart.sort(FIRST_SERVED);
        var left = new TreeSet<String>();
        HeapRoom wanted = held;
        for (PoolRow log : toStart) {
            HeapRoom room = HeapRoom.of(log);
            wanted = wanted.plus(room);
            if (held.plus(room).leastBytes() <= heapBytes) {
                held = held.plus(room);
            } else {
                left.add(log.getSettings().getName());
            }
        }
        return new HeapShortage(left, wanted);
    }

    Optional<WaitForPerson> trouble(int node) {
        return logs.isEmpty()
                ? Optional.empty()
                : Optional.of(new WaitForPerson(
                        "node " + node + " does not run " + logs.size()
                                + " of its pools and shards, since its heap has no room for them",
                        wanted.remedy() + ".",
                        List.copyOf(logs)));
    }
}
