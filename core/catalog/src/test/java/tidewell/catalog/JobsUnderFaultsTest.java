package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.Lineups;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.NodeRow.State;
import tidewell.replication.ReplicaStatus;
import tidewell.replication.ReplicaStatus.Need;
import tidewell.replication.ReplicaStatus.Phase;
import tidewell.replication.VouchWord;

/**
 * The real catalog over real logs that keep taking entries. Jobs of every kind meet deaths, cuts, lost sites, blackouts, empty or old
 * disks and true words for a disk. {@code -Djobs.seeds} runs more seeds, from {@code -Djobs.seed}.
 */
@Tag("slow")
class JobsUnderFaultsTest {
    private static final int NODES = 7;
    private static final int ROUNDS = 40;
    private static final List<String> SITES = List.of("a", "b", "c", "a", "b", "c", "a");

    @TempDir
    Path root;

    static IntStream seeds() {
        int first = Integer.getInteger("jobs.seed", 0);
        return IntStream.range(first, first + Integer.getInteger("jobs.seeds", 12));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("seeds")
    void nothingCommittedIsLostAndEveryJobEndsOnceTheFaultsDo(int seed) {
        new Story(root, seed, false).play(seed % 2 == 0);
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("seeds")
    void norIfANodeThatHasLostItsDiskStartsCutOff(int seed) {
        new Story(root, seed, true).play(seed % 2 == 0);
    }

    private static final class Story {
        private final SplittableRandom random;
        private final Cluster cluster;
        private final boolean startsCutOff;
        private final Map<Integer, Runnable> copies = new HashMap<>();
        private final List<String> told = new ArrayList<>();

        /** The node that has lost its disk and has not caught up. The promises allow one. */
        private Optional<Integer> emptied = Optional.empty();

        Story(Path root, int seed, boolean startsCutOff) {
            this.startsCutOff = startsCutOff;
            random = new SplittableRandom(seed);
            int founders = List.of(1, 3, 6).get(seed % 3);
            cluster = new Cluster(root, founders, seed, random.nextBoolean() ? SITES : List.of());
            cluster.realLogs = true;
            IntStream.range(founders, NODES).forEach(cluster::start);
            cluster.insist(0, Edits.pools(4000, 3000));
            cluster.lossShare = random.nextBoolean() ? 0.01 : 0;
            told.add("seed %d, with %d founders".formatted(seed, founders));
        }

        void play(boolean oldDisks) {
            for (int round = 0; round < ROUNDS; round++) {
                if (oldDisks && round % (ROUNDS / 2) == 3) {
                    IntStream.range(0, NODES).forEach(node -> copies.put(node, cluster.copyDisk(node)));
                }
                if (random.nextBoolean()) {
                    askForAJob();
                    write(random.nextInt(random.nextBoolean() ? 1_500 : 8_000));
                }
                strike();
                write(random.nextInt(30) == 0 ? NodeCensus.DEAD_MILLIS : random.nextInt(4_000));
            }
            mend();
            for (int wait = 0; wait < 600 && !EveryJobEndsTest.settled(cluster); wait++) {
                write(1_000);
            }
            assertThat(cluster.history.breaches).as(this::story).isEmpty();
            assertThat(EveryJobEndsTest.settled(cluster)).as(this::story).isTrue();
            for (var group : cluster.directory().groups()) {
                assertThat(cluster.commits(group.pool(), 10_000))
                        .as(() -> group.pool() + " commits, in " + story())
                        .isTrue();
            }
            assertThat(cluster.history.breaches).as(this::story).isEmpty();
        }

        private void askForAJob() {
            int node = random.nextInt(NODES);
            int stranger = IntStream.range(0, NODES)
                    .filter(id -> cluster.directory().nodeRow(id).isEmpty())
                    .findFirst()
                    .orElse(node);
            String pool = "p" + random.nextInt(2);
            CatalogRequest.Builder request = switch (random.nextInt(12)) {
                case 0, 1, 2 -> Edits.add(stranger);
                case 3 -> Edits.replace(node, stranger);
                case 4 -> Edits.state(node, State.DRAINING);
                case 5 -> Edits.state(node, random.nextBoolean() ? State.LEAVING : State.ACTIVE);
                case 6 -> Edits.state(node, State.FILLING);
                case 7 -> Edits.shards(pool, 2);
                case 8 -> Edits.pools(4000, 3000, 2000);
                default -> Edits.replicas(pool, List.of(1, 3, 3, 4, 5).get(random.nextInt(5)));
            };
            if (emptied.isEmpty()) {
                running().findFirst().ifPresent(desk -> {
                    tell(request.toString().replaceAll("\\s+", " "));
                    var _ = desk.catalog.submit(request.build());
                });
            }
        }

        private void strike() {
            int node = random.nextInt(NODES);
            switch (random.nextInt(12)) {
                case 0 -> stopUnlessAll(Set.of(node));
                case 1 -> stopUnlessAll(siteOf(node));
                case 2 -> {
                    stop(IntStream.range(0, NODES).boxed().collect(Collectors.toSet()));
                    IntStream.range(0, NODES).filter(id -> id != node).forEach(this::start);
                }
                case 3 -> {
                    cluster.cutOff = random.nextBoolean() ? Set.of(node) : siteOf(node);
                    tell(cluster.cutOff + " are cut off");
                }
                case 4 -> empty(node);
                case 5 -> {
                    cluster.node(node).whole = false;
                    tell("node " + node + " lacks segments");
                }
                case 6, 7 -> running().forEach(this::vouch);
                default -> mend();
            }
        }

        private void stopUnlessAll(Set<Integer> nodes) {
            if (running().anyMatch(node -> !nodes.contains(node.id))) {
                stop(nodes);
            }
        }

        private void stop(Set<Integer> nodes) {
            tell(nodes + " stop");
            nodes.stream()
                    .sorted()
                    .filter(node -> cluster.node(node).running)
                    .forEach(random.nextBoolean() ? cluster::crash : cluster::kill);
        }

        private void start(int node) {
            if (!cluster.node(node).running) {
                tell("node " + node + " starts");
                cluster.start(node);
            }
        }

        private void mend() {
            tell("all is mended");
            cluster.cutOff = Set.of();
            IntStream.range(0, NODES).forEach(this::start);
            cluster.nodes().forEach(node -> node.whole = true);
        }

        /** Only while every group has a disk to spare. */
        private void empty(int node) {
            mend();
            write(NodeCensus.ABSENT_MILLIS);
            var directory = cluster.directory();
            boolean spare = directory.seats().size() >= 3
                    && cluster.nodes().stream().allMatch(this::caughtUp)
                    && directory.poolRows().stream()
                            .allMatch(group -> !Directory.hosts(group).contains(node)
                                    || Math.min(Lineups.counted(group).size(), group.getWantedReplicas()) >= 3);
            if (spare && emptied.isEmpty() && directory.node(node).isPresent()) {
                tell("node " + node + (copies.containsKey(node) ? " gets an old disk" : " is emptied"));
                emptied = Optional.of(node);
                cluster.crash(node);
                copies.getOrDefault(node, () -> cluster.wipe(node)).run();
                cluster.cutOff = startsCutOff ? Set.of(node) : Set.of();
                cluster.start(node);
                write(node == 0 || copies.containsKey(node) ? 3_000 : 0);
            }
        }

        private void vouch(Cluster.Node node) {
            if (!emptied.equals(Optional.of(node.id))
                    && statuses(node).anyMatch(status -> status.need() == Need.WORD_FOR_DISK)) {
                tell("a word for the disk of node " + node.id);
                var _ = node.catalog.vouch(VouchWord.FOR_THE_DISK);
                var _ = node.catalog.vouchForOnlyVoters();
                node.logs.values().forEach(PoolLog::vouch);
            }
        }

        private void write(long millis) {
            for (long left = millis; left > 0; left -= 250) {
                running().forEach(node -> node.logs.values().forEach(PoolLog::propose));
                cluster.run(Math.min(left, 250));
                emptied = emptied.filter(node -> !caughtUp(cluster.node(node)));
            }
        }

        private boolean caughtUp(Cluster.Node node) {
            return cluster.directory().node(node.id).isEmpty()
                    || (node.running
                            && node.catalog.directory().version()
                                    == cluster.directory().version()
                            && statuses(node).allMatch(status -> status.phase() == Phase.CURRENT));
        }

        private static Stream<ReplicaStatus> statuses(Cluster.Node node) {
            return Stream.concat(
                    node.catalog.seatStatus().stream(),
                    node.logs.values().stream().map(PoolLog::status));
        }

        private static Set<Integer> siteOf(int node) {
            return IntStream.range(0, NODES)
                    .filter(id -> SITES.get(id).equals(SITES.get(node)))
                    .boxed()
                    .collect(Collectors.toSet());
        }

        private Stream<Cluster.Node> running() {
            return cluster.nodes().stream().filter(node -> node.running);
        }

        private void tell(String event) {
            told.add("%d ms: %s".formatted(cluster.nowMillis(), event));
        }

        private String story() {
            var replicas = running()
                    .map(node -> "node %d has the catalog and %s as %s"
                            .formatted(
                                    node.id, node.logs.keySet(), statuses(node).toList()));
            String directory = cluster.directory().since(0).toString().replaceAll("\\s+", " ");
            return Stream.of(told.stream(), replicas, Stream.of(directory))
                    .flatMap(lines -> lines)
                    .collect(Collectors.joining("\n"));
        }
    }
}
