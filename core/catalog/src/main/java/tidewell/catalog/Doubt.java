package tidewell.catalog;

import java.util.List;

/**
 * Why the catalog's leader makes no change yet: see {@link Certainty}.
 *
 * @param silent the nodes that may know of later changes
 * @param leaderless the pools and shards whose logs may, once no node is silent
 * @param unlisted the pools that the catalog lacks, and of which some node has a log
 * @param restarted the members whose disks may be old
 */
public record Doubt(List<Integer> silent, List<String> leaderless, List<String> unlisted, List<Integer> restarted) {
    public String problem() {
        if (!unlisted.isEmpty()) {
            return "the catalog has lost pools " + unlisted
                    + ", whose logs are on the nodes' disks, and changes nothing";
        }
        return "the catalog's members have restarted, and change nothing until they hear from "
                + (silent.isEmpty() ? "a coordinator of " + leaderless : "nodes " + silent);
    }

    public String action() {
        if (!unlisted.isEmpty()) {
            return "Put the newest `catalog` folders back, or restore the cluster. If those logs are not of this cluster,"
                    + " move them out of `pools`, and restart their nodes.";
        }
        return (silent.isEmpty() ? "Get those running." : "Start those, empty if need be.")
                + " Or run `tidewell vouch` for each of nodes " + restarted
                + " whose disk was neither replaced nor restored.";
    }
}
