package tidewell.catalog;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tidewell.catalog.wire.Move;
import tidewell.catalog.wire.Move.Stage;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.NodeRow.State;
import tidewell.catalog.wire.PoolRow;
import tidewell.protocol.ReplicatedLog;

/** Moves replicas: add, catch up, change the layout, let units relink, and only then remove. */
final class Mover {
    /** Copies compete with dispatch for the new node's disk and network. */
    private static final int MAX_COPIES_TO_A_NODE = 2;

    /** Long enough for units to hear of the new layout and link to the new holder. */
    static final long RELINK_MILLIS = 5_000;

    /** A move for balance alone must lighten the heavier node by this share. */
    private static final double MIN_GAIN = 0.02;

    private record Candidate(PoolRow pool, int from, long gain) {}

    private final Map<String, Long> relinkingSinceMillis = new HashMap<>();

    /** Takes each move under way one stage further, if it is safe to. */
    void advance(Draft draft, Census census) {
        var directory = draft.base().directory();
        for (var pool : directory.poolRows()) {
            String name = pool.getSettings().getName();
            var move = pool.getMove();
            if (move.getStage() != Stage.RELINKING) {
                relinkingSinceMillis.remove(name);
            }
            if (!pool.hasMove()) {
                continue;
            }
            if (move.getStage() == Stage.COPYING) {
                if (!stays(directory, move.getNode()) || census.dead().contains(move.getNode())) {
                    draft.pool(name).setMove(move(Stage.RELEASING, move.getNode()));
                } else if (copied(pool, census)) {
                    takeOverShards(draft, pool);
                }
            } else if (move.getStage() == Stage.RELINKING) {
                long since = relinkingSinceMillis.computeIfAbsent(name, _ -> census.nowMillis());
                if (census.nowMillis() - since >= RELINK_MILLIS) {
                    draft.pool(name).setMove(move(Stage.RELEASING, move.getNode()));
                }
            } else if (released(pool, census)) {
                var changed = draft.pool(name).clearMove();
                if (!directory.placement(pool).joined(move.getNode())) {
                    changed.addDepartedFounders(move.getNode());
                }
            }
        }
    }

    private static boolean copied(PoolRow pool, Census census) {
        var move = pool.getMove();
        int leaver = move.hasReplaces() ? move.getReplaces() : ReplicatedLog.NOBODY;
        boolean promoted = census.coordinator(pool)
                .filter(report -> report.getVotersList().contains(move.getNode()))
                .filter(report -> report.getCoordinator() != leaver || pool.getReplicasCount() == 1)
                .isPresent();
        // While units relink, each bucket rests on its other holders.
        boolean covered = !census.ready(pool, leaver) || allReady(pool, census);
        return promoted && covered && census.ready(pool, move.getNode());
    }

    private static void takeOverShards(Draft draft, PoolRow pool) {
        var changed = relayOut(draft, pool, Loads.destined(pool)).clearMove();
        if (pool.getMove().hasReplaces()) {
            changed.setMove(move(Stage.RELINKING, pool.getMove().getReplaces()));
        }
    }

    private static PoolRow.Builder relayOut(Draft draft, PoolRow pool, List<Integer> replicas) {
        return draft.pool(pool.getSettings().getName())
                .clearReplicas()
                .addAllReplicas(replicas)
                .setLayoutVersion(draft.version());
    }

    /** The leaver deletes its data on this, so a majority of those that stay must say it, and hold everything. */
    private static boolean released(PoolRow pool, Census census) {
        long witnesses = pool.getReplicasList().stream()
                .filter(node -> census.ready(pool, node))
                .flatMap(node -> census.report(pool, node).stream())
                .filter(report ->
                        !report.getMembersList().contains(pool.getMove().getNode()))
                .count();
        return witnesses > pool.getReplicasCount() / 2;
    }

    /** Starts one move, if one is called for: first those that were asked for, then those that replace a dead replica or spread a group over the sites, and last those that fill a node. */
    void start(Draft draft, Census census) {
        var directory = draft.directory();
        var loads = new Loads(directory);
        var idle = directory.poolRows().stream()
                .filter(pool -> !pool.hasMove() && census.coordinator(pool).isPresent())
                .toList();
        var homes = directory.nodeRows().stream()
                .filter(node -> Directory.stays(node) && census.heard(node.getId()))
                .toList();
        var homeIds = homes.stream().map(NodeRow::getId).collect(Collectors.toSet());
        for (var pool : idle) {
            if (startWanted(draft, directory, pool, loads, homeIds, census)) {
                return;
            }
        }
        if (idle.stream().anyMatch(pool -> replaceDead(draft, pool, loads, homeIds, census))
                || idle.stream().anyMatch(pool -> spread(draft, pool, loads, homeIds, census))) {
            return;
        }
        if (directory.poolRows().stream()
                .anyMatch(pool -> evicted(directory, pool).isPresent())) {
            return;
        }
        homes.stream()
                .filter(node -> node.getState() == State.FILLING)
                .map(NodeRow::getId)
                .min(Comparator.comparingLong(loads::on))
                .ifPresent(node -> fill(draft, directory, node, loads, census));
    }

    private static boolean startWanted(
            Draft draft, Directory directory, PoolRow pool, Loads loads, Set<Integer> homes, Census census) {
        var evicted = evicted(directory, pool);
        if (pool.getReplicasCount() > pool.getWantedReplicas()) {
            return shrink(draft, pool, evicted, loads, census);
        }
        if (evicted.isEmpty() && pool.getReplicasCount() == pool.getWantedReplicas()) {
            return false;
        }
        return loads.homeFor(pool, evicted, homes)
                .filter(home -> copy(draft, pool, evicted, home, loads))
                .isPresent();
    }

    /** Never into a site that has its share already, so the loss of a whole site sets off no copying. */
    private static boolean replaceDead(Draft draft, PoolRow pool, Loads loads, Set<Integer> homes, Census census) {
        return pool.getReplicasList().stream()
                .filter(census.dead()::contains)
                .anyMatch(dead -> moveWithin(0, draft, pool, dead, loads, homes));
    }

    private static boolean spread(Draft draft, PoolRow pool, Loads loads, Set<Integer> homes, Census census) {
        return loads.sites().excess(pool.getReplicasList()) > 0
                && allReady(pool, census)
                && pool.getReplicasList().stream()
                        .sorted(Comparator.comparingLong(loads::on).reversed())
                        .anyMatch(from -> moveWithin(-1, draft, pool, from, loads, homes));
    }

    /** Moves a replica to its best home, unless that adds more than {@code mostExcess} to the pool's sites. */
    private static boolean moveWithin(
            int mostExcess, Draft draft, PoolRow pool, int from, Loads loads, Set<Integer> homes) {
        return loads.homeFor(pool, Optional.of(from), homes)
                .filter(home -> loads.sites().moved(pool.getReplicasList(), from, home) <= mostExcess)
                .filter(home -> copy(draft, pool, Optional.of(from), home, loads))
                .isPresent();
    }

    /** False if the node is receiving enough already. */
    private static boolean copy(Draft draft, PoolRow pool, Optional<Integer> replaced, int home, Loads loads) {
        if (loads.copiesTo(home) >= MAX_COPIES_TO_A_NODE) {
            return false;
        }
        var move = move(Stage.COPYING, home);
        replaced.ifPresent(move::setReplaces);
        draft.pool(pool.getSettings().getName()).setMove(move);
        return true;
    }

    private static boolean shrink(Draft draft, PoolRow pool, Optional<Integer> evicted, Loads loads, Census census) {
        int coordinator = census.coordinator(pool).orElseThrow().getCoordinator();
        int leaver = evicted.orElseGet(() -> pool.getReplicasList().stream()
                .filter(node -> node != coordinator)
                .max(Comparator.<Integer, Boolean>comparing(node -> !census.ready(pool, node))
                        .thenComparingInt(node -> -loads.sites().excess(without(pool, node), pool.getWantedReplicas()))
                        .thenComparingLong(loads::on))
                .orElseThrow());
        var rest = without(pool, leaver);
        if (leaver == coordinator || !rest.stream().allMatch(node -> census.ready(pool, node))) {
            return false;
        }
        relayOut(draft, pool, rest).setMove(move(Stage.RELINKING, leaver));
        return true;
    }

    private static List<Integer> without(PoolRow pool, int leaver) {
        return pool.getReplicasList().stream().filter(node -> node != leaver).toList();
    }

    private static void fill(Draft draft, Directory directory, int node, Loads loads, Census census) {
        var best = directory.poolRows().stream()
                .filter(pool -> !pool.hasMove() && !pool.getReplicasList().contains(node))
                .flatMap(pool -> pool.getReplicasList().stream()
                        .filter(from -> loads.sites().moved(pool.getReplicasList(), from, node) <= 0)
                        .map(from -> new Candidate(pool, from, loads.gain(pool, from, node))))
                .filter(candidate -> candidate.gain() > MIN_GAIN * loads.on(candidate.from()))
                .max(Comparator.comparingLong(Candidate::gain));
        if (best.isEmpty()) {
            if (directory.poolRows().stream().noneMatch(PoolRow::hasMove)) {
                draft.node(node).setState(State.ACTIVE);
            }
        } else if (allReady(best.get().pool(), census)) {
            copy(draft, best.get().pool(), Optional.of(best.get().from()), node, loads);
        }
    }

    private static Optional<Integer> evicted(Directory directory, PoolRow pool) {
        return Loads.destined(pool).stream()
                .filter(node -> !stays(directory, node))
                .findFirst();
    }

    private static boolean allReady(PoolRow pool, Census census) {
        return pool.getReplicasList().stream().allMatch(node -> census.ready(pool, node));
    }

    private static boolean stays(Directory directory, int node) {
        return directory.nodeRow(node).filter(Directory::stays).isPresent();
    }

    private static Move.Builder move(Stage stage, int node) {
        return Move.newBuilder().setStage(stage).setNode(node);
    }
}
