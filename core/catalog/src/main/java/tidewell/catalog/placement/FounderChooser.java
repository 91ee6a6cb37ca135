package tidewell.catalog.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.Founding;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.ReplicaReport;

/**
 * Chooses the nodes that found a group. It starts only once all of them run, so one that is missing is exchanged. That
 * takes two steps: the others are halted, and only when they still have no log then is it sure that nothing was committed.
 */
public final class FounderChooser {
    private FounderChooser() {}

    /** Places a new group, on nodes that are not absent if there are enough. */
    public static List<Integer> place(
            CatalogDraft draft, PoolRow.Builder group, Directory directory, NodeLoads loads, NodeCensus census) {
        Set<Integer> homes = homes(directory);
        var present = homes.stream().filter(node -> !census.absent(node)).collect(Collectors.toSet());
        return placeAmong(draft, group, loads, present.size() >= group.getWantedReplicas() ? present : homes);
    }

    /** A restore waits for no node. The group starts on those that run, and grows to its wanted size as others come. */
    public static List<Integer> placeRestored(
            CatalogDraft draft, PoolRow.Builder group, Directory directory, NodeLoads loads, NodeCensus census) {
        Set<Integer> running = census.homes(directory);
        return placeAmong(draft, group, loads, running.isEmpty() ? homes(directory) : running);
    }

    private static Set<Integer> homes(Directory directory) {
        return directory.nodeRows().stream()
                .filter(Directory::stays)
                .map(NodeRow::getId)
                .collect(Collectors.toSet());
    }

    private static List<Integer> placeAmong(
            CatalogDraft draft, PoolRow.Builder group, NodeLoads loads, Set<Integer> candidates) {
        var nodes = loads.place(group, candidates);
        group.addAllFounders(nodes).addAllReplicas(nodes).setFounding(Founding.PENDING);
        LogMarks.awaitId(draft, group.getSettings().getName());
        return nodes;
    }

    public static void step(CatalogDraft draft, NodeCensus census) {
        for (var group : draft.base().directory().poolRows()) {
            if (group.getFounding() != Founding.FOUNDED) {
                step(draft, group, census);
            } else if (hasMoved(group) && isLost(group, draft.base().directory(), census)) {
                draft.pool(group.getSettings().getName())
                        .setFounding(Founding.PENDING)
                        .clearFounders()
                        .addAllFounders(group.getReplicasList())
                        .clearDepartedFounders()
                        .clearMove()
                        .clearLastWaits();
            }
        }
    }

    /** Its empty replicas would wait for founders that have left, or for a log to join. */
    private static boolean hasMoved(PoolRow group) {
        return group.getDepartedFoundersCount() > 0 || !group.getFoundersList().containsAll(Directory.hosts(group));
    }

    /** Any node that is away may be a former replica that has yet to drop its log, unless a person has said that it is gone. */
    private static boolean isLost(PoolRow group, Directory directory, NodeCensus census) {
        List<Integer> hosts = Directory.hosts(group);
        return hosts.stream()
                        .allMatch(node -> census.report(group, node)
                                .filter(ReplicaReport::getBlank)
                                .isPresent())
                && directory.nodeRows().stream()
                        .filter(node -> !hosts.contains(node.getId()))
                        .allMatch(node -> census.holdsNothingOf(group, node.getId())
                                || (node.getState() == NodeRow.State.LEAVING && census.absent(node.getId())));
    }

    private static void step(CatalogDraft draft, PoolRow group, NodeCensus census) {
        String name = group.getSettings().getName();
        List<Integer> founders = group.getReplicasList();
        List<ReplicaReport> reports = founders.stream()
                .flatMap(node -> census.report(group, node).stream())
                .toList();
        List<Integer> missing = founders.stream().filter(census::absent).toList();
        if (reports.stream().anyMatch(report -> !report.getBlank())) {
            draft.pool(name).setFounding(Founding.FOUNDED);
        } else if (missing.isEmpty()) {
            if (group.getFounding() == Founding.HALTED && reports.size() == founders.size()) {
                draft.pool(name).setFounding(Founding.PENDING);
            }
        } else if (reports.stream().filter(ReplicaReport::getBlank).count() == founders.size() - missing.size()
                && canSpare(missing, group, draft.base().directory())) {
            exchange(draft, group, missing, census);
        }
    }

    /** A majority could have committed by itself, so it takes a person's word that those nodes are gone. */
    private static boolean canSpare(List<Integer> missing, PoolRow group, Directory directory) {
        return 2 * missing.size() < group.getReplicasCount()
                || missing.stream()
                        .allMatch(node -> directory.nodeRow(node).orElseThrow().getState() == NodeRow.State.LEAVING);
    }

    private static void exchange(CatalogDraft draft, PoolRow group, List<Integer> missing, NodeCensus census) {
        var directory = draft.directory();
        var loads = new NodeLoads(directory);
        var homes = census.homes(directory);
        var next = new ArrayList<>(group.getReplicasList());
        next.removeAll(missing);
        // A removal may have lowered the number that is wanted, and left no spare.
        int size = Math.min(group.getReplicasCount(), group.getWantedReplicas());
        for (int lacking = size - next.size(); lacking > 0; lacking--) {
            loads.bestHome(group, next, size, homes).ifPresent(next::add);
        }
        if (next.size() < size) {
            return;
        }
        var changed = draft.pool(group.getSettings().getName());
        if (group.getFounding() == Founding.PENDING) {
            changed.setFounding(Founding.HALTED);
        } else {
            changed.setFounding(Founding.PENDING)
                    .clearFounders()
                    .addAllFounders(next)
                    .clearReplicas()
                    .addAllReplicas(next)
                    .setLayoutVersion(draft.version());
        }
    }
}
