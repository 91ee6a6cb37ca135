package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.Lineups;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.NodeRow.State;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.PoolRow;
import tidewell.protocol.log.Shard;

/** A job is asked for, and any one node dies for good at a drawn step of it. {@code -Djobs.seeds} runs more seeds. */
@Tag("slow")
public class EveryJobEndsTest {
    private static final int FOUNDERS = 6;
    private static final int NEWCOMER = FOUNDERS;
    private static final List<String> SITES = List.of("a", "b", "c", "a", "b", "c", "a");

    enum Job {
        ADD,
        DRAIN,
        REMOVE,
        REPLACE,
        GROW,
        SHRINK,
        SPLIT,
        CREATE,
        GROW_TO_FOUR,
        SHRINK_TO_FOUR,
        DRAIN_OF_FOUR
    }

    @TempDir
    Path root;

    static Stream<Arguments> cases() {
        return Stream.of(Job.values()).flatMap(job -> seeds().mapToObj(seed -> Arguments.of(job, seed)));
    }

    @ParameterizedTest(name = "{0} {1}")
    @MethodSource("cases")
    void itEndsAndNothingCommittedIsLost(Job job, int seed) {
        var random = new SplittableRandom(31L * seed + job.name().hashCode());
        var cluster = new Cluster(root, FOUNDERS, seed, random.nextBoolean() ? SITES : List.of());
        cluster.realLogs = true;
        cluster.insist(0, Edits.pools(4000, 3000, 2000));
        cluster.insist(0, Edits.fleet(30, 3));
        int size = switch (job) {
            case GROW, GROW_TO_FOUR -> 3;
            case DRAIN_OF_FOUR -> 4;
            case SHRINK, SHRINK_TO_FOUR -> 5;
            default -> random.nextInt(4) == 0 ? 5 : 3;
        };
        if (size > 3) {
            cluster.insist(0, Edits.replicas("p0", size));
            cluster.await(() -> settled(cluster), 60_000);
        }
        assertThat(cluster.commits("p0", 10_000)).isTrue();
        cluster.run(3_000);
        List<ByteString> committed = List.copyOf(logs(cluster).findFirst().orElseThrow().applied);
        int subject = random.nextInt(FOUNDERS);
        cluster.start(NEWCOMER);
        if (job != Job.ADD && job != Job.REPLACE && job != Job.GROW) {
            cluster.insist(0, Edits.add(NEWCOMER));
            cluster.await(() -> settled(cluster), 120_000);
        }
        cluster.lossShare = random.nextBoolean() ? 0.01 : 0;

        long steps = random.nextInt(-1, job == Job.CREATE ? 2 : 10);
        int dead = random.nextInt(job == Job.GROW || job == Job.REPLACE ? FOUNDERS : FOUNDERS + 1);
        int desk = (dead + 1) % FOUNDERS;
        Runnable death = random.nextBoolean() ? () -> cluster.crash(dead) : () -> cluster.kill(dead);
        if (steps < 0) {
            death.run();
        }
        Outcome asked = cluster.insist(desk, request(job, subject));
        assertThat(asked.getStatus()).as(asked.getProblem()).isEqualTo(Outcome.Status.DONE);
        for (int wait = 0; wait < 2_000 && cluster.directory().version() < asked.getVersion() + steps; wait++) {
            cluster.run(20);
        }
        if (steps >= 0) {
            cluster.run(random.nextInt(500));
            death.run();
        }

        for (int second = 0; second < 600 && !(settled(cluster) && free(cluster, dead)); second++) {
            cluster.run(1_000);
        }
        assertThat(settled(cluster))
                .as(
                        "node %d died, and the job of node %d is left at %s",
                        dead, subject, cluster.directory().since(0))
                .isTrue();
        for (var group : cluster.directory().groups()) {
            assertThat(cluster.commits(group.pool(), 10_000)).as(group.pool()).isTrue();
        }
        assertThat(logs(cluster))
                .allSatisfy(log -> assertThat(log.applied).startsWith(committed.toArray(ByteString[]::new)));
        if (cluster.insist(desk, Edits.state(dead, State.LEAVING)).getStatus() == Outcome.Status.DONE) {
            cluster.await(() -> cluster.directory().node(dead).isEmpty() && settled(cluster), 120_000);
        }
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("jobs.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void jobsThatCrossEachOtherAndOutagesEndOnceTheNodesAreBack(int seed) {
        var random = new SplittableRandom(seed);
        var cluster = new Cluster(root, FOUNDERS, seed, random.nextBoolean() ? SITES : List.of());
        cluster.realLogs = true;
        cluster.start(NEWCOMER);
        cluster.insist(0, Edits.pools(4000, 3000, 2000));
        assertThat(cluster.commits("p0", 10_000)).isTrue();
        cluster.run(3_000);
        List<ByteString> committed = List.copyOf(logs(cluster).findFirst().orElseThrow().applied);

        for (int round = 0; round < 25; round++) {
            int node = random.nextInt(FOUNDERS + 1);
            var up = cluster.nodes().stream().filter(each -> each.running).toList();
            switch (random.nextInt(8)) {
                case 0, 1 -> {
                    if (up.size() > FOUNDERS - 1 && cluster.node(node).running) {
                        cluster.crash(node);
                    }
                }
                case 2 -> startAll(cluster);
                case 3 -> cluster.node(node).whole = random.nextBoolean();
                case 4 -> cluster.ask(up.getFirst().id, Edits.replicas("p" + random.nextInt(3), random.nextInt(1, 6)));
                case 5 -> cluster.ask(up.getFirst().id, Edits.state(node, State.FILLING));
                default ->
                    cluster.ask(up.getFirst().id, request(Job.values()[random.nextInt(Job.values().length)], node));
            }
            cluster.run(random.nextInt(10) == 0 ? NodeCensus.DEAD_MILLIS : random.nextInt(8_000));
        }
        startAll(cluster);
        cluster.nodes().forEach(node -> node.whole = true);

        for (int second = 0; second < 600 && !settled(cluster); second++) {
            cluster.run(1_000);
        }
        assertThat(settled(cluster)).as("%s", cluster.directory().since(0)).isTrue();
        for (var group : cluster.directory().groups()) {
            assertThat(cluster.commits(group.pool(), 10_000)).as(group.pool()).isTrue();
        }
        assertThat(logs(cluster))
                .allSatisfy(log -> assertThat(log.applied).startsWith(committed.toArray(ByteString[]::new)));
    }

    /** Then no voter is fit to take over from the coordinator. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void allNodesOfAPoolCanBeDrainedAtOnce(int wantedReplicas) {
        var cluster = new Cluster(root, FOUNDERS, 1);
        cluster.realLogs = true;
        cluster.insist(0, Edits.pools(4000));
        assertThat(cluster.commits("p0", 10_000)).isTrue();
        cluster.run(3_000);
        var drain = CatalogRequest.newBuilder();
        row(cluster)
                .getReplicasList()
                .forEach(node ->
                        drain.mergeFrom(Edits.state(node, State.DRAINING).build()));
        IntStream.range(0, FOUNDERS)
                .filter(node ->
                        wantedReplicas == 1 && !row(cluster).getReplicasList().contains(node))
                .skip(1)
                .forEach(
                        node -> drain.mergeFrom(Edits.state(node, State.LEAVING).build()));
        cluster.nodes().forEach(node -> node.whole = false);
        cluster.insist(0, drain);
        cluster.nodes().forEach(node -> node.whole = true);

        cluster.await(() -> settled(cluster), 120_000);

        assertThat(row(cluster).getReplicasList()).hasSize(wantedReplicas);
        assertThat(cluster.commits("p0", 10_000)).isTrue();
        assertThat(cluster.history.breaches).isEmpty();
    }

    private static void startAll(Cluster cluster) {
        List.copyOf(cluster.nodes()).stream().filter(node -> !node.running).forEach(node -> cluster.start(node.id));
    }

    private static CatalogRequest.Builder request(Job job, int subject) {
        return switch (job) {
            case ADD -> Edits.add(NEWCOMER);
            case DRAIN, DRAIN_OF_FOUR -> Edits.state(subject, State.DRAINING);
            case REMOVE -> Edits.state(subject, State.LEAVING);
            case REPLACE -> Edits.replace(subject, NEWCOMER);
            case GROW -> Edits.replicas("p0", 5);
            case SHRINK -> Edits.replicas("p0", 3);
            case GROW_TO_FOUR, SHRINK_TO_FOUR -> Edits.replicas("p0", 4);
            case SPLIT -> Edits.shards("p0", 2);
            case CREATE -> Edits.pools(4000, 3000, 2000, 1000, 1000, 1000);
        };
    }

    private static Stream<PoolLog> logs(Cluster cluster) {
        return row(cluster).getReplicasList().stream()
                .map(node -> cluster.node(node).log("p0"))
                .flatMap(Optional::stream);
    }

    private static PoolRow row(Cluster cluster) {
        return cluster.directory().poolRow("p0").orElseThrow();
    }

    private static boolean free(Cluster cluster, int node) {
        return cluster.directory().poolRows().stream()
                .noneMatch(pool -> Directory.hosts(pool).contains(node));
    }

    /** A node that died while it filled is left waiting for a person. */
    public static boolean settled(Cluster cluster) {
        return cluster.directory().poolRows().stream().allMatch(EveryJobEndsTest::settled)
                && cluster.directory().nodeRows().stream().allMatch(node -> switch (node.getState()) {
                    case FILLING -> !cluster.node(node.getId()).running;
                    case LEAVING -> false;
                    case DRAINING -> free(cluster, node.getId()) && node.getSeatValue() == 0;
                    default -> true;
                });
    }

    private static boolean settled(PoolRow pool) {
        var shards = pool.getSettings().getShardsList();
        return !pool.hasMove()
                && Lineups.counted(pool).size() == pool.getWantedReplicas()
                && shards.size() >= pool.getWantedShards()
                && shards.stream().allMatch(shard -> shard.getStage() == Shard.Stage.OWNING);
    }
}
