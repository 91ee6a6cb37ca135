package tidewell.catalog.lead;

import java.util.List;

/**
 * Why the catalog's leader neither changes nor lists anything yet: see {@link LogCertainty}.
 *
 * @param silent the nodes that may know of later changes
 * @param leaderless the pools and shards whose logs may, once no node is silent
 * @param unlisted the logs that are on a node's disk, though the catalog does not place them there
 * @param restarted the members whose disks may be old
 */
public record LeaderDoubt(
        List<Integer> silent, List<String> leaderless, List<String> unlisted, List<Integer> restarted) {
    /** A pool with no coordinator is no sign of that, and may be one whose only voter waits for the catalog. */
    public boolean mayHideAMove() {
        return !silent.isEmpty() || !unlisted.isEmpty();
    }

    public String problem() {
        if (!unlisted.isEmpty()) {
            return "the catalog's members have restarted, and change nothing while there are logs that they do not place there: "
                    + unlisted;
        }
        return "the catalog's members have restarted, and change nothing until they hear from "
                + (silent.isEmpty() ? "a coordinator of " + leaderless : "nodes " + silent);
    }

    public String action() {
        if (!unlisted.isEmpty()) {
            return "If the disks of nodes " + restarted + " were neither replaced nor restored, those are leftovers:"
                    + " run `tidewell vouch` for each of these nodes. Otherwise put their newest `catalog` folders back,"
                    + " or restore the cluster.";
        }
        return (silent.isEmpty() ? "Get those running." : "Start those, empty if need be.")
                + " Or run `tidewell vouch` for each of nodes " + restarted
                + " whose disk was neither replaced nor restored.";
    }
}
