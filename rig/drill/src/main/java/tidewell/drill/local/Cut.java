package tidewell.drill.local;

import java.util.Set;

/**
 * A partition in force.
 *
 * @param side the nodes that are cut off, and still reach each other
 * @param oneWay the side still hears the other nodes
 * @param clients the operator and the units are cut off from the side too, both ways
 */
public record Cut(Set<Integer> side, boolean oneWay, boolean clients) {
    /** Stands for the operator where a node's number is expected. */
    static final int CLIENT = -1;

    boolean blocks(int from, int to) {
        if (side.contains(from) == side.contains(to)) {
            return false;
        }
        return from == CLIENT ? clients : (side.contains(from) || !oneWay);
    }
}
