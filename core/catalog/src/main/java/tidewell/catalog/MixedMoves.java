package tidewell.catalog;

import java.util.List;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.Poll;
import tidewell.catalog.wire.PoolRow;

/**
 * Refuses jobs that would copy replicas while 0.4.0 runs a node. That release lets a newcomer vote during its copy, so one
 * site can hold half of a group's votes. A job that was taken and held back would keep {@code nodes restart} waiting.
 */
final class MixedMoves {
    private MixedMoves() {}

    static void refuse(Draft draft, Census census) {
        Directory before = draft.base().directory();
        List<Integer> older = census.notKnownTo(Poll::hasAuthor, before).stream()
                .filter(census::heard)
                .toList();
        // Mending a group is worth the risk.
        boolean mending = before.nodeRows().stream().anyMatch(node -> census.absent(node.getId()));
        if (!older.isEmpty() && !mending && outlivesASite(before) && copies(before, draft.directory())) {
            throw Tally.refusal(
                    0,
                    "nodes " + older + " run an earlier release, under which the loss of one site during a move"
                            + " can stop a pool. Upgrade them first.");
        }
    }

    private static boolean outlivesASite(Directory directory) {
        var sites = new Sites(directory);
        return directory.nodes().stream().anyMatch(node -> !node.site().isEmpty())
                && directory.poolRows().stream()
                        .anyMatch(pool -> pool.getReplicasCount() >= 3 && sites.excess(pool.getReplicasList()) == 0);
    }

    private static boolean copies(Directory before, Directory after) {
        return after.nodeRows().stream()
                        .filter(node -> before.nodeRow(node.getId())
                                .filter(old -> old.getState() == node.getState())
                                .isEmpty())
                        .anyMatch(node -> node.getState() == NodeRow.State.FILLING
                                || (!Directory.stays(node) && hostsAny(before, node.getId())))
                || before.poolRows().stream().anyMatch(pool -> grows(pool, after));
    }

    private static boolean hostsAny(Directory directory, int node) {
        return directory.poolRows().stream()
                .anyMatch(pool -> Directory.hosts(pool).contains(node));
    }

    private static boolean grows(PoolRow pool, Directory after) {
        return after.poolRow(pool.getSettings().getName()).orElseThrow().getWantedReplicas() > pool.getWantedReplicas();
    }
}
