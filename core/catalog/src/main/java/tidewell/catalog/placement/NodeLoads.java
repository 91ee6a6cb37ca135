package tidewell.catalog.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.wire.Move;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.PoolRowOrBuilder;

/** What each node will carry once the moves under way are done, counted in units on a maker's cloud. */
public final class NodeLoads {
    /** A process may hold 20,000 open files. The rest is left for clouds, peers and disks. */
    public static final int MAX_DIRECT_SOCKETS = 18_000;

    /** For a pool that has no units yet: 240 MW is sold from 60,000. */
    private static final long SOLD_WATTS_PER_UNIT = 4_000;

    /** Heartbeats, summaries and fsyncs, which even an empty pool has. */
    private static final long POOL_OVERHEAD = 200;

    /** A unit on its own link costs a system call for each message, where a cloud batches. */
    private static final long DIRECT_SURCHARGE = 3;

    private final Map<Integer, Long> replicated = new HashMap<>();
    private final Map<Integer, Long> founded = new HashMap<>();
    private final Map<Integer, Long> sockets = new HashMap<>();
    private final Map<Integer, Integer> copies = new HashMap<>();
    private final SortedSet<Integer> lightestFirst =
            new TreeSet<>(Comparator.comparingLong(this::on).thenComparingInt(node -> node));

    private final Sites sites;

    public NodeLoads(Directory directory) {
        sites = new Sites(directory);
        for (var pool : directory.poolRows()) {
            var nodes = destined(pool);
            if (nodes.isEmpty()) {
                // It is about to be placed.
                continue;
            }
            nodes.forEach(node -> add(pool, node));
            if (copying(pool)) {
                copies.merge(pool.getMove().getNode(), 1, Integer::sum);
            }
            int first = pool.getFounders(0);
            founded.merge(nodes.contains(first) ? first : nodes.getFirst(), weight(pool), Long::sum);
        }
        directory.nodeRows().forEach(node -> lightestFirst.add(node.getId()));
    }

    public static long weight(PoolRowOrBuilder pool) {
        if (pool.getSettings().getShardsCount() > 0) {
            return POOL_OVERHEAD;
        }
        long units = pool.getSlots() == 0 ? pool.getSettings().getSoldW() / SOLD_WATTS_PER_UNIT : pool.getUnits();
        return POOL_OVERHEAD + units + DIRECT_SURCHARGE * pool.getDirectUnits();
    }

    public long on(int node) {
        return replicated.getOrDefault(node, 0L);
    }

    public long socketsOn(int node) {
        return sockets.getOrDefault(node, 0L);
    }

    /** The replicas that are being copied to the node. */
    public int copiesTo(int node) {
        return copies.getOrDefault(node, 0);
    }

    /** Chooses a new pool's replicas, with its first coordinator in front. Heavy pools should come first. */
    List<Integer> place(PoolRowOrBuilder pool, Set<Integer> candidates) {
        var chosen = new ArrayList<Integer>();
        for (int i = 0; i < pool.getWantedReplicas(); i++) {
            bestHome(pool, chosen, pool.getWantedReplicas(), candidates).ifPresent(chosen::add);
        }
        chosen.sort(Comparator.comparingLong(node -> founded.getOrDefault(node, 0L)));
        chosen.forEach(node -> add(pool, node));
        founded.merge(chosen.getFirst(), weight(pool), Long::sum);
        return chosen;
    }

    /** The best home for one more replica of the pool, or for the successor of the one on {@code leaver}. */
    public Optional<Integer> homeFor(PoolRow pool, Optional<Integer> leaver, Set<Integer> candidates) {
        var staying = new ArrayList<>(pool.getReplicasList());
        leaver.ifPresent(staying::remove);
        // A successor's site is judged as Sites.moved will judge it, or whether there is one would change with the
        // loads.
        return bestHome(
                pool, staying, leaver.isPresent() ? pool.getReplicasCount() : pool.getWantedReplicas(), candidates);
    }

    Sites sites() {
        return sites;
    }

    /** How much lighter the heavier of two nodes gets if the pool's replica moves between them. */
    public long gain(PoolRow pool, int from, int to) {
        if (overflows(pool, to)) {
            return 0;
        }
        if (socketsOn(from) > MAX_DIRECT_SOCKETS && pool.getDirectUnits() > 0) {
            return Long.MAX_VALUE;
        }
        return gain(weight(pool), on(from), on(to));
    }

    static long gain(long weight, long fromLoad, long toLoad) {
        return fromLoad - Math.max(fromLoad - weight, toLoad + weight);
    }

    private void add(PoolRowOrBuilder pool, int node) {
        boolean listed = lightestFirst.remove(node);
        replicated.merge(node, weight(pool), Long::sum);
        if (listed) {
            lightestFirst.add(node);
        }
        sockets.merge(node, socketsPerReplica(pool), Long::sum);
    }

    /** The lightest. One that would run out of sockets comes only for lack of others, and one in a full site last. */
    Optional<Integer> bestHome(PoolRowOrBuilder pool, List<Integer> fellows, int size, Set<Integer> candidates) {
        Optional<Integer> best = Optional.empty();
        int leastFlaws = Integer.MAX_VALUE;
        for (var nodes = lightestFirst.iterator(); leastFlaws > 0 && nodes.hasNext(); ) {
            int node = nodes.next();
            if (candidates.contains(node)
                    && !fellows.contains(node)
                    && !pool.getReplicasList().contains(node)) {
                int flaws = 2 * sites.added(fellows, node, size) + (overflows(pool, node) ? 1 : 0);
                if (flaws < leastFlaws) {
                    best = Optional.of(node);
                    leastFlaws = flaws;
                }
            }
        }
        return best;
    }

    public static boolean copying(PoolRow pool) {
        return pool.hasMove() && pool.getMove().getStage() == Move.Stage.COPYING;
    }

    private boolean overflows(PoolRowOrBuilder pool, int node) {
        return pool.getDirectUnits() > 0 && socketsOn(node) + socketsPerReplica(pool) > MAX_DIRECT_SOCKETS;
    }

    /** A direct unit links to each holder of its bucket, and those are a majority of the replicas. */
    private static long socketsPerReplica(PoolRowOrBuilder pool) {
        int replicas = pool.getWantedReplicas();
        long units = pool.getSettings().getShardsCount() > 0 ? 0 : pool.getDirectUnits();
        return Math.ceilDiv(units * (replicas / 2 + 1), replicas);
    }

    /** The pool's replicas once the one that is being copied has its place in the layout. */
    static List<Integer> destined(PoolRow pool) {
        var nodes = new ArrayList<>(pool.getReplicasList());
        var move = pool.getMove();
        if (copying(pool)) {
            if (move.hasReplaces()) {
                nodes.set(nodes.indexOf(move.getReplaces()), move.getNode());
            } else {
                nodes.add(move.getNode());
            }
        }
        return nodes;
    }
}
