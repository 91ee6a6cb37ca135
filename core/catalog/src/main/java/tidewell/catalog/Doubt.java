package tidewell.catalog;

import java.util.List;

/**
 * Why the catalog's leader makes no change yet: see {@link Certainty}.
 *
 * @param silent the nodes that may know of later changes
 * @param leaderless the pools and shards whose logs may, once no node is silent
 * @param unlisted the logs that are on a node's disk, though the catalog does not place them there
 * @param restarted the members whose disks may be old
 */
public record Doubt(List<Integer> silent, List<String> leaderless, List<String> unlisted, List<Integer> restarted) {
    public String problem() {
        if (!unlisted.isEmpty()) {
            return "the catalog may be old, and changes nothing: it does not know the logs of " + unlisted;
        }
        return "the catalog's members have restarted, and change nothing until they hear from "
                + (silent.isEmpty() ? "a coordinator of " + leaderless : "nodes " + silent);
    }

    public String action() {
        if (!unlisted.isEmpty()) {
            return "Put the newest `catalog` folders back, or restore the cluster. If those logs are only leftovers,"
                    + " move them out of `pools`, and restart their nodes.";
        }
        return (silent.isEmpty() ? "Get those running." : "Start those, empty if need be.")
                + " Or run `tidewell vouch` for each of nodes " + restarted
                + " whose disk was neither replaced nor restored.";
    }
}
