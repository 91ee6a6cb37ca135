package tidewell.drill.local;

import java.util.Set;

/** A lag in force: every link between nodes that has one of these at either end takes this much longer each way. */
record SlowLinks(Set<Integer> nodes, long delayNanos) {
    long delayNanos(int from, int to) {
        return from != Cut.CLIENT && (nodes.contains(from) || nodes.contains(to)) ? delayNanos : 0;
    }
}
