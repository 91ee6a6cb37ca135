package tidewell.catalog;

import java.util.List;

/**
 * Why the catalog's leader makes no change yet: see {@link Certainty}.
 *
 * @param silent the nodes that may know of later changes
 * @param leaderless the pools and shards whose logs may, once no node is silent
 * @param restarted the members whose disks may be old
 */
public record Doubt(List<Integer> silent, List<String> leaderless, List<Integer> restarted) {
    public String problem() {
        return "the catalog's members have restarted, and change nothing until they hear from "
                + (silent.isEmpty() ? "a coordinator of " + leaderless : "nodes " + silent);
    }

    public String action() {
        return (silent.isEmpty() ? "Get those running." : "Start those, empty if need be.")
                + " Or run `tidewell vouch` for each of nodes " + restarted
                + " whose disk was neither replaced nor restored.";
    }
}
