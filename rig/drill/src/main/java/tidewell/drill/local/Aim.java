package tidewell.drill.local;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tidewell.drill.client.ClusterWatch;
import tidewell.drill.client.PoolView;
import tidewell.drill.support.WallClock;

/** Finds a pool's coordinator at the moment that an event fires, by asking the nodes. */
final class Aim {
    private static final Duration SURVEY_PATIENCE = Duration.ofMillis(150);
    private static final Duration SURVEY_GAP = Duration.ofMillis(20);
    /** An event may start up to 1 s late. */
    private static final Duration WAIT_FOR_ELECTION = Duration.ofMillis(550);

    private final LocalCluster cluster;
    private final ClusterWatch watch;

    Aim(LocalCluster cluster, ClusterWatch watch) {
        this.cluster = cluster;
        this.watch = watch;
    }

    /** Brings the nodes' views up to date, and gives an election that is under way a moment to end. */
    void survey(List<String> pools) throws InterruptedException {
        long giveUpMicros = WallClock.after(WAIT_FOR_ELECTION);
        watch.refresh(Set.copyOf(running()), SURVEY_PATIENCE);
        while (pools.stream().anyMatch(pool -> coordinator(pool).isEmpty()) && WallClock.nowMicros() < giveUpMicros) {
            Thread.sleep(SURVEY_GAP);
            watch.refresh(Set.copyOf(running()), SURVEY_PATIENCE);
        }
    }

    /** The coordinator, unless the one that the others still name is down or cut off from the pool's majority. */
    Optional<Integer> coordinator(String pool) {
        List<Integer> running = running();
        return watch.bestView(pool, running)
                .map(PoolView::coordinator)
                .filter(node -> running.contains(node) && reachesMajority(node, watch.replicas(pool)));
    }

    /** For a pool with no coordinator: a replica that could become it, failing that any replica. */
    int standIn(String pool) {
        List<Integer> replicas = watch.replicas(pool);
        List<Integer> running = running().stream().filter(replicas::contains).toList();
        return Stream.of(
                        running.stream().filter(node -> reachesMajority(node, replicas)),
                        running.stream(),
                        replicas.stream())
                .flatMap(nodes -> nodes)
                .findFirst()
                .orElse(0);
    }

    private boolean reachesMajority(int node, List<Integer> replicas) {
        List<Cut> cuts = cluster.cuts();
        long reached = replicas.stream()
                .filter(peer -> cuts.stream().noneMatch(cut -> cut.blocks(node, peer) || cut.blocks(peer, node)))
                .count();
        return 2 * reached > replicas.size();
    }

    private List<Integer> running() {
        return cluster.nodes().stream()
                .filter(LocalNode::isRunning)
                .map(LocalNode::id)
                .toList();
    }
}
