package tidewell.catalog.placement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tidewell.catalog.directory.Directory;

/** Which nodes can be lost together. A node that names no site shares one with no other. */
public final class Sites {
    private final Map<Integer, String> siteByNode = new HashMap<>();

    public Sites(Directory directory) {
        directory.nodes().stream()
                .filter(node -> !node.site().isEmpty())
                .forEach(node -> siteByNode.put(node.id(), node.site()));
    }

    /**
     * How many of these members of a group of {@code size} stand beyond what their sites may hold. At 0, the group
     * keeps a majority through the loss of any one site.
     */
    int excess(List<Integer> members, int size) {
        int allowed = Math.max(1, (size - 1) / 2);
        var counts = new HashMap<String, Integer>();
        int excess = 0;
        for (int member : members) {
            String site = siteByNode.get(member);
            if (site != null && counts.merge(site, 1, Integer::sum) > allowed) {
                excess++;
            }
        }
        return excess;
    }

    /** The pools and shards, and the catalog, that have more than their share in one site. */
    public List<String> exposedIn(Directory directory) {
        return Stream.concat(
                        directory.poolRows().stream()
                                .filter(pool -> excess(pool.getReplicasList()) > 0)
                                .map(pool -> pool.getSettings().getName()),
                        Stream.of("the catalog").filter(_ -> excess(directory.seats()) > 0))
                .toList();
    }

    public int excess(List<Integer> members) {
        return excess(members, members.size());
    }

    /** What one more member would add to the {@link #excess}. */
    public int added(List<Integer> members, int node, int size) {
        var with = new ArrayList<>(members);
        with.add(node);
        return excess(with, size) - excess(members, size);
    }

    /** What it adds to the {@link #excess} to move a member. It is negative if the move spreads the group. */
    int moved(List<Integer> members, int from, int to) {
        return excess(members.stream().map(node -> node == from ? to : node).toList()) - excess(members);
    }
}
