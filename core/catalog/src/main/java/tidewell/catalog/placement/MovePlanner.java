package tidewell.catalog.placement;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.Lineups;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.Founding;
import tidewell.catalog.wire.Move.Stage;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.NodeRow.State;
import tidewell.catalog.wire.PoolRow;

/** Chooses the next move, for the {@link Mover} to carry out. */
public final class MovePlanner {
    /** Copies compete with dispatch for the new node's disk and network. */
    private static final int MAX_COPIES_TO_A_NODE = 2;

    /** A move for balance alone must lighten the heavier node by this share. */
    private static final double MIN_GAIN = 0.02;

    private record Candidate(PoolRow pool, int from, long gain) {}

    private final CatalogDraft draft;
    private final NodeCensus census;
    private final Directory directory;
    private final NodeLoads loads;
    private final Set<Integer> homes;

    public MovePlanner(CatalogDraft draft, NodeCensus census) {
        this.draft = draft;
        this.census = census;
        directory = draft.directory();
        loads = new NodeLoads(directory);
        homes = census.homes(directory);
    }

    /** Starts one move, if one is called for: first those that replace a lost replica, then those that were asked for or spread a group over the sites, and last those that fill a node. */
    public void start() {
        var idle = directory.poolRows().stream().filter(this::idle).toList();
        if (idle.stream().anyMatch(this::mend)
                || idle.stream().anyMatch(this::startWanted)
                || idle.stream().anyMatch(this::spread)
                || directory.poolRows().stream().anyMatch(pool -> evicted(pool).isPresent() && !stranded(pool))) {
            return;
        }
        directory.nodeRows().stream()
                .filter(node -> node.getState() == State.FILLING && homes.contains(node.getId()))
                .map(NodeRow::getId)
                .min(Comparator.comparingLong(loads::on))
                .ifPresent(this::fill);
    }

    private boolean idle(PoolRow pool) {
        return !pool.hasMove()
                && pool.getFounding() == Founding.FOUNDED
                && census.coordinator(pool).isPresent();
    }

    /** Its moves wait for a node to come back, and hold up no other group's. */
    private boolean stranded(PoolRow pool) {
        return health(pool).lostMajority();
    }

    private boolean mend(PoolRow pool) {
        var health = health(pool);
        for (int lost : health.lost()) {
            if (pool.getReplicasCount() > pool.getWantedReplicas() && canSpare(pool, lost)) {
                return shrink(pool, lost);
            }
            var home = health.homeInPlaceOf(lost, loads);
            if (home.isPresent() && (hasRoom(home.get()) || makeRoom(home.get()))) {
                return copy(pool, Optional.of(lost), home.get());
            }
        }
        return false;
    }

    /** Calls off one copy to the node that mends nothing. */
    private boolean makeRoom(int home) {
        var other = directory.poolRows().stream()
                .filter(pool -> NodeLoads.copying(pool) && pool.getMove().getNode() == home)
                .filter(pool -> !health(pool).isMending())
                .findFirst();
        other.ifPresent(pool -> Mover.callOff(draft, pool));
        return other.isPresent();
    }

    private boolean startWanted(PoolRow pool) {
        var evicted = evicted(pool);
        if (pool.getLastWaits()
                && pool.getReplicasCount() == pool.getWantedReplicas()
                && health(pool).allReady()) {
            Mover.row(draft, pool).clearLastWaits();
            return true;
        }
        if (pool.getReplicasCount() > pool.getWantedReplicas()) {
            return nextToGo(pool).filter(leaver -> shrink(pool, leaver)).isPresent();
        }
        if ((evicted.isEmpty() && pool.getReplicasCount() == pool.getWantedReplicas()) || awaitsMending(pool)) {
            return false;
        }
        return loads.homeFor(pool, evicted, homes)
                .filter(home -> hasRoom(home) && copy(pool, evicted, home))
                .isPresent();
    }

    private boolean awaitsMending(PoolRow pool) {
        var health = health(pool);
        return health.lost().stream()
                .anyMatch(lost -> health.homeInPlaceOf(lost, loads).isPresent());
    }

    private boolean spread(PoolRow pool) {
        return loads.sites().excess(pool.getReplicasList()) > 0
                && health(pool).allReady()
                && pool.getReplicasList().stream()
                        .sorted(Comparator.comparingLong(loads::on).reversed())
                        .anyMatch(from -> loads.homeFor(pool, Optional.of(from), homes)
                                .filter(home -> loads.sites().moved(pool.getReplicasList(), from, home) < 0)
                                .filter(home -> hasRoom(home) && copy(pool, Optional.of(from), home))
                                .isPresent());
    }

    private boolean hasRoom(int home) {
        return loads.copiesTo(home) < MAX_COPIES_TO_A_NODE;
    }

    /** Always true, for a chain of attempts. */
    private boolean copy(PoolRow pool, Optional<Integer> replaced, int home) {
        var move = Mover.copyTo(home);
        replaced.ifPresent(move::setReplaces);
        Mover.row(draft, pool).setMove(move);
        return true;
    }

    /** An evicted coordinator goes last of the evicted, once it has handed over. An only voter cannot, and is moved later. */
    private Optional<Integer> nextToGo(PoolRow pool) {
        int coordinator = coordinator(pool);
        boolean alone = census.coordinator(pool).orElseThrow().getVotersCount() == 1;
        return pool.getReplicasList().stream()
                .filter(node -> !health(pool).stays(node) && !(alone && node == coordinator))
                .min(Comparator.comparing(node -> node == coordinator))
                .or(() -> leastNeeded(pool));
    }

    private Optional<Integer> leastNeeded(PoolRow pool) {
        return pool.getReplicasList().stream()
                .filter(node -> node != coordinator(pool))
                .max(Comparator.<Integer, Boolean>comparing(node -> !census.ready(pool, node))
                        .thenComparingInt(node -> -loads.sites().excess(without(pool, node), pool.getWantedReplicas()))
                        .thenComparingLong(loads::on));
    }

    private boolean shrink(PoolRow pool, int leaver) {
        var health = health(pool);
        var rest = without(pool, leaver);
        if (leaver == coordinator(pool) || !health.readyOrLost(rest) || !canSpare(pool, leaver)) {
            return false;
        }
        // Of an even number the last may lose its vote, so that place goes to one that is lost.
        var ordered = rest.stream().sorted(Comparator.comparing(health::isLost)).toList();
        Mover.relayOut(draft, pool, ordered)
                .setLastWaits(Lineups.passesEven(pool, rest.size()))
                .setMove(Mover.move(Stage.RELINKING, leaver));
        return true;
    }

    /** The replicas that are left and not lost make as large a majority as the smaller group needs. */
    private boolean canSpare(PoolRow pool, int leaver) {
        var rest = without(pool, leaver);
        int size = rest.size() - (Lineups.passesEven(pool, rest.size()) ? 1 : 0);
        return rest.stream().filter(node -> !health(pool).isLost(node)).count() > size / 2;
    }

    private int coordinator(PoolRow pool) {
        return census.coordinator(pool).orElseThrow().getCoordinator();
    }

    private static List<Integer> without(PoolRow pool, int leaver) {
        return pool.getReplicasList().stream().filter(node -> node != leaver).toList();
    }

    /** Balance is not worth a move in a group that lacks a replica. */
    private void fill(int node) {
        var best = directory.poolRows().stream()
                .filter(pool -> !pool.hasMove() && !pool.getReplicasList().contains(node))
                .filter(pool -> health(pool).lost().isEmpty())
                .flatMap(pool -> pool.getReplicasList().stream()
                        .filter(from -> loads.sites().moved(pool.getReplicasList(), from, node) <= 0)
                        .map(from -> new Candidate(pool, from, loads.gain(pool, from, node))))
                .filter(candidate -> candidate.gain() > MIN_GAIN * loads.on(candidate.from()))
                .max(Comparator.comparingLong(Candidate::gain));
        if (best.isEmpty()) {
            if (directory.poolRows().stream().allMatch(pool -> !pool.hasMove() || stranded(pool))) {
                draft.node(node).setState(State.ACTIVE);
            }
        } else if (idle(best.get().pool()) && health(best.get().pool()).allReady() && hasRoom(node)) {
            copy(best.get().pool(), Optional.of(best.get().from()), node);
        }
    }

    private Optional<Integer> evicted(PoolRow pool) {
        return NodeLoads.destined(pool).stream()
                .filter(node -> !health(pool).stays(node))
                .findFirst();
    }

    private GroupHealth health(PoolRow pool) {
        return new GroupHealth(directory, census, pool);
    }
}
