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
                if (!stays(directory, move.getNode())) {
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
        // While units relink, each shard rests on its other holders.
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

    /** Starts one move, if one is called for: first those that were asked for, then those that fill a node. */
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
        var home = loads.homeFor(pool, homes).filter(node -> loads.copiesTo(node) < MAX_COPIES_TO_A_NODE);
        home.ifPresent(node -> {
            var move = move(Stage.COPYING, node);
            evicted.ifPresent(move::setReplaces);
            draft.pool(pool.getSettings().getName()).setMove(move);
        });
        return home.isPresent();
    }

    private static boolean shrink(Draft draft, PoolRow pool, Optional<Integer> evicted, Loads loads, Census census) {
        int coordinator = census.coordinator(pool).orElseThrow().getCoordinator();
        int leaver = evicted.orElseGet(() -> pool.getReplicasList().stream()
                .filter(node -> node != coordinator)
                .max(Comparator.<Integer, Boolean>comparing(node -> !census.ready(pool, node))
                        .thenComparingLong(loads::on))
                .orElseThrow());
        var rest =
                pool.getReplicasList().stream().filter(node -> node != leaver).toList();
        if (leaver == coordinator || !rest.stream().allMatch(node -> census.ready(pool, node))) {
            return false;
        }
        relayOut(draft, pool, rest).setMove(move(Stage.RELINKING, leaver));
        return true;
    }

    private static void fill(Draft draft, Directory directory, int node, Loads loads, Census census) {
        var best = directory.poolRows().stream()
                .filter(pool -> !pool.hasMove() && !pool.getReplicasList().contains(node))
                .flatMap(pool -> pool.getReplicasList().stream()
                        .map(from -> new Candidate(pool, from, loads.gain(pool, from, node))))
                .filter(candidate -> candidate.gain() > MIN_GAIN * loads.on(candidate.from()))
                .max(Comparator.comparingLong(Candidate::gain));
        if (best.isEmpty()) {
            if (directory.poolRows().stream().noneMatch(PoolRow::hasMove)) {
                draft.node(node).setState(State.ACTIVE);
            }
        } else if (allReady(best.get().pool(), census) && loads.copiesTo(node) < MAX_COPIES_TO_A_NODE) {
            draft.pool(best.get().pool().getSettings().getName())
                    .setMove(move(Stage.COPYING, node).setReplaces(best.get().from()));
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
