package tidewell.drill.client;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewell.drill.support.DrillFailure;
import tidewell.drill.support.Tasks;
import tidewell.drill.support.WallClock;
import tidewell.web.Json;
import tidewell.web.NodeClient;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** What a client can know of a cluster by asking each node for its status twice a second. */
public final class ClusterWatch implements AutoCloseable {
    /** Stands between the names of a pool and of its shard. */
    static final char SHARD_MARK = '~';

    private static final Duration POLL_PERIOD = Duration.ofMillis(500);
    private static final Duration TRUSTED_FOR = Duration.ofMillis(1_200);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration NODES_TIMEOUT = Duration.ofSeconds(30);

    /** A deposed coordinator may still name itself, but under a lower token. */
    private static final Comparator<PoolView> BY_AUTHORITY = Comparator.comparingLong(PoolView::token)
            .thenComparing(PoolView::ready)
            .thenComparing(view -> view.coordinator() >= 0);

    private record Sighting(long trustedUntilMicros, Map<String, PoolView> pools) {}

    private final List<NodeClient> nodes;
    private final Map<Integer, Sighting> sightings = new ConcurrentHashMap<>();
    private final Map<String, List<Integer>> lastReplicas = new ConcurrentHashMap<>();
    private final Map<Integer, Vitals> vitals = new ConcurrentHashMap<>();
    private final Map<Integer, String> lastProblems = new ConcurrentHashMap<>();
    private final Tasks polls = Tasks.light("watch");

    public ClusterWatch(List<NodeClient> nodes) {
        this.nodes = nodes;
        for (int node : allNodes()) {
            polls.start(() -> {
                while (true) {
                    poll(node);
                    Thread.sleep(POLL_PERIOD);
                }
            });
        }
    }

    public List<Integer> allNodes() {
        return IntStream.range(0, nodes.size()).boxed().toList();
    }

    /** Asks these nodes now, and waits this long at most for their answers. */
    public void refresh(Set<Integer> asked, Duration patience) throws InterruptedException {
        var answered = new CountDownLatch(asked.size());
        for (int node : asked) {
            polls.start(() -> {
                poll(node);
                answered.countDown();
            });
        }
        var _ = answered.await(patience.toMillis(), TimeUnit.MILLISECONDS);
    }

    private void poll(int node) {
        NodeClient client = nodes.get(node);
        var request = client.request("/v1/status").timeout(POLL_TIMEOUT).build();
        long askedMicros = WallClock.nowMicros();
        try (InputStream body = client.send(request).body()) {
            long answeredMicros = WallClock.nowMicros();
            JsonNode status = Json.MAPPER.readTree(body.readAllBytes());
            vitals(node).take(status, askedMicros, answeredMicros);
            Map<String, PoolView> pools = Stream.concat(
                            status.required("pools").valueStream(),
                            status.path("shards").valueStream())
                    .map(PoolView::of)
                    .collect(Collectors.toMap(PoolView::pool, view -> view));
            sightings.put(node, new Sighting(WallClock.after(TRUSTED_FOR), pools));
            pools.values().stream()
                    .filter(PoolView::ready)
                    .forEach(view -> lastReplicas.put(view.pool(), withAddresses(view.replicas())));
        } catch (IOException | JacksonException unreachable) {
            sightings.remove(node);
            lastProblems.put(node, " (" + unreachable + ")");
        }
    }

    /** A replica may move to a node that joined later. Any other node forwards to it. */
    private List<Integer> withAddresses(List<Integer> replicas) {
        return replicas.stream().filter(node -> node < nodes.size()).toList();
    }

    private Optional<Sighting> sighting(int node) {
        return Optional.ofNullable(sightings.get(node))
                .filter(sighting -> WallClock.nowMicros() < sighting.trustedUntilMicros);
    }

    public Vitals vitals(int node) {
        return vitals.computeIfAbsent(node, _ -> new Vitals());
    }

    /** For nodes that someone else has started. */
    public void awaitAllNodes() throws InterruptedException {
        DrillFailure.unlessSupplied(NODES_TIMEOUT, this::lackOfNodes);
    }

    public Optional<String> lackOfNodes() {
        return allNodes().stream()
                .filter(node -> !answers(node))
                .findFirst()
                .map(node -> "node " + node + " does not answer at "
                        + nodes.get(node).address() + lastProblems.getOrDefault(node, ""));
    }

    boolean answers(int node) {
        return sighting(node).isPresent();
    }

    List<String> shards() {
        return lastReplicas.keySet().stream()
                .filter(group -> group.indexOf(SHARD_MARK) >= 0)
                .sorted()
                .toList();
    }

    /** The nodes that were last known to replicate a pool. */
    public List<Integer> replicas(String pool) {
        return lastReplicas.getOrDefault(pool, List.of());
    }

    /** The views of the pool's replicas among these nodes, as far as they answer. */
    public List<PoolView> views(String pool, List<Integer> among) {
        return among.stream()
                .flatMap(node -> sighting(node).stream())
                .map(sighting -> sighting.pools.get(pool))
                .filter(Objects::nonNull)
                .toList();
    }

    public Optional<PoolView> bestView(String pool, List<Integer> among) {
        return views(pool, among).stream().max(BY_AUTHORITY);
    }

    public Optional<PoolView> bestView(String pool) {
        return bestView(pool, replicas(pool));
    }

    /** Whom to ask about a pool, in order: its coordinator, then its other replicas. Never empty. */
    public List<Integer> preferredNodes(String pool) {
        int coordinator = bestView(pool).map(PoolView::coordinator).orElse(-1);
        List<Integer> known = replicas(pool).isEmpty() ? allNodes() : replicas(pool);
        List<Integer> answering = known.stream().filter(this::answers).toList();
        return (answering.isEmpty() ? known : answering)
                .stream()
                        .sorted(Comparator.comparing(node -> node != coordinator))
                        .toList();
    }

    @Override
    public void close() {
        polls.close();
    }
}
