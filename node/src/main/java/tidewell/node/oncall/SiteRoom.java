package tidewell.node.oncall;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tidewell.catalog.directory.NodeAddress;
import tidewell.catalog.directory.Placement;
import tidewell.dispatch.overload.ReplicaCost;

/** Whether the other nodes have the processor time to lead the logs of any one site. A node without a site is one by itself. */
final class SiteRoom {
    /** The kernel's part, and the bursts of targets, take the rest. See journal/decisions/placement.md. */
    private static final double MOST_BUSY_SHARE = 0.7;

    /** Their units cost their shards' replicas. */
    private final Set<String> splitPools;

    SiteRoom(List<Placement> logs) {
        splitPools = logs.stream()
                .filter(log -> log.settings().getShardsCount() > 0)
                .map(Placement::pool)
                .collect(toSet());
    }

    /** One for each node that would lack it. There is none while a node is missing, since the others have its logs already. */
    List<Finding> check(List<NodeAddress> nodes, Map<Integer, NodeStatus> answers) {
        if (!nodes.stream().map(NodeAddress::id).allMatch(answers::containsKey)) {
            return List.of();
        }
        Map<String, Set<Integer>> sites = nodes.stream()
                .collect(groupingBy(
                        node -> node.site().isEmpty() ? "node " + node.id() : "site " + node.site(),
                        TreeMap::new,
                        mapping(NodeAddress::id, toSet())));
        var found = new ArrayList<Finding>();
        new TreeMap<>(answers).values().forEach(node -> check(node, sites).ifPresent(found::add));
        return found;
    }

    private Optional<Finding> check(NodeStatus node, Map<String, Set<Integer>> sites) {
        Double busyShare = node.busyShare();
        if (busyShare == null) {
            return Optional.empty();
        }
        double costNow = cost(node, Set.of());
        return sites.entrySet().stream()
                .filter(site -> !site.getValue().contains(node.node()))
                .filter(site -> busyShare * cost(node, site.getValue()) > MOST_BUSY_SHARE * costNow)
                .map(Map.Entry::getKey)
                .findFirst()
                .map(site -> Finding.warning(
                        "node " + node.node() + " would be short of processor if " + site + " were lost",
                        "Give it more cores, or add nodes and run `tidewell nodes rebalance`."));
    }

    /** Heirs share a lost leader's logs out about evenly. */
    private double cost(NodeStatus node, Set<Integer> lost) {
        return Stream.concat(node.pools().stream(), node.shards().stream())
                .mapToDouble(log -> {
                    int units = splitPools.contains(log.pool()) ? 0 : log.units();
                    long survivors = log.replicas().stream()
                            .filter(replica -> !lost.contains(replica))
                            .count();
                    double leads = lost.contains(log.coordinator())
                            ? 1.0 / (double) Math.max(1, survivors)
                            : log.coordinator() == node.node() ? 1 : 0;
                    return leads * (double) ReplicaCost.of(units, true)
                            + (1 - leads) * (double) ReplicaCost.of(units, false);
                })
                .sum();
    }
}
