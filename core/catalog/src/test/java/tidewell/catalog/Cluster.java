package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.Outcome;
import tidewell.protocol.Loop;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Unit;
import tidewell.replication.Disk;
import tidewell.testkit.VirtualTime;

/** Real catalogs and Raft logs in virtual time. The pools are stand-ins that do what they are told. */
public final class Cluster {
    /** One process. */
    public final class Node implements PoolHost, Loop {
        public final Map<String, Placement> hosted = new TreeMap<>();
        public final Map<String, List<Unit>> units = new TreeMap<>();
        public final List<String> dropped = new ArrayList<>();
        final Map<String, Long> defined = new TreeMap<>();
        final Set<Integer> heardFrom = new HashSet<>();
        final int id;
        final Catalog catalog;
        boolean running = true;
        boolean whole = true;
        long bytesReceived;
        int messagesReceived;

        Node(int id, Path dir) {
            this.id = id;
            var means = new Catalog.Means(
                    time,
                    this,
                    (to, message) -> carry(id, to, message),
                    this,
                    folder -> new Folder(files.computeIfAbsent(folder, _ -> new TreeMap<>()), this),
                    random.split());
            catalog = Catalog.start(new Catalog.Config(sited(id), founders, 3, dir), means, this);
        }

        public Catalog catalog() {
            return catalog;
        }

        @Override
        public void execute(Runnable task) {
            schedule(task, 0);
        }

        @Override
        public void schedule(Runnable task, long delayMillis) {
            time.schedule(
                    () -> {
                        if (running) {
                            task.run();
                        }
                    },
                    delayMillis);
        }

        @Override
        public void nodes(List<NodeAddress> known) {}

        @Override
        public void host(Placement placement) {
            hosted.put(placement.pool(), placement);
            coordinators.putIfAbsent(placement.pool(), placement.founders().getFirst());
        }

        @Override
        public void define(long version, PoolSettings settings, List<Unit> unitsBySlot) {
            units.put(settings.getName(), unitsBySlot);
            defined.put(settings.getName(), version);
        }

        @Override
        public void drop(String pool) {
            hosted.remove(pool);
            dropped.add(pool);
        }

        @Override
        public void handOver(String pool, int node) {
            coordinators.put(pool, node);
        }

        @Override
        public List<ReplicaView> replicas() {
            return hosted.values().stream().map(this::view).toList();
        }

        private ReplicaView view(Placement placement) {
            String pool = placement.pool();
            var members = placement.members();
            int coordinator = Objects.requireNonNull(coordinators.compute(
                    pool,
                    (_, old) -> old != null && node(old).running && (members.contains(old) || old != id)
                            ? old
                            : members.stream()
                                    .filter(each -> node(each).running)
                                    .findFirst()
                                    .orElse(id)));
            return new ReplicaView(
                    pool,
                    coordinator,
                    members,
                    members,
                    true,
                    whole,
                    stalled.contains(pool) ? 0 : defined.getOrDefault(pool, 0L),
                    0,
                    0);
        }
    }

    final Map<String, Integer> coordinators = new TreeMap<>();
    /** Pools whose logs take no new definition. */
    final Set<String> stalled = new HashSet<>();

    double lossShare;

    private final List<String> sites;
    private final Path root;
    private final List<NodeAddress> founders;
    private final SplittableRandom random;
    private final Map<Integer, Node> nodes = new TreeMap<>();
    private final Map<Integer, Integer> disksLost = new HashMap<>();
    private final Map<Path, Map<String, ByteString>> files = new HashMap<>();
    private final VirtualTime time = new VirtualTime(0);

    public Cluster(Path root, int size, long seed) {
        this(root, size, seed, List.of());
    }

    /** {@code sites} are by node number. */
    Cluster(Path root, int size, long seed, List<String> sites) {
        this.sites = sites;
        this.root = root;
        random = new SplittableRandom(seed);
        founders = IntStream.range(0, size).mapToObj(this::sited).toList();
        founders.forEach(node -> start(node.id()));
    }

    static NodeAddress address(int id) {
        return new NodeAddress(id, "host" + id, 7100, 7200, 7300);
    }

    private NodeAddress sited(int id) {
        return NodeAddress.in(address(id).row().toBuilder()
                .setSite(id < sites.size() ? sites.get(id) : "")
                .build());
    }

    public Node node(int id) {
        return Objects.requireNonNull(nodes.get(id));
    }

    Collection<Node> nodes() {
        return nodes.values();
    }

    public void start(int id) {
        nodes.put(id, new Node(id, root.resolve(id + "-" + disksLost.getOrDefault(id, 0))));
    }

    void kill(int id) {
        node(id).running = false;
    }

    void wipe(int id) {
        disksLost.merge(id, 1, Integer::sum);
    }

    int leader() {
        return nodes().stream()
                .filter(node -> node.running
                        && node.catalog
                                .seatStatus()
                                .filter(seat -> seat.leader() == node.id)
                                .isPresent())
                .findAny()
                .orElseThrow()
                .id;
    }

    /** The newest that any running node has. */
    Directory directory() {
        return nodes().stream()
                .filter(node -> node.running)
                .map(node -> node.catalog.directory())
                .max(Comparator.comparingLong(Directory::version))
                .orElseThrow();
    }

    Outcome ask(int node, CatalogRequest.Builder request) {
        var outcome = node(node).catalog.submit(request.build());
        await(outcome::isDone, 120_000);
        return outcome.join();
    }

    /** Asks until the answer is final, as a client would. */
    Outcome insist(int node, CatalogRequest.Builder request) {
        return Stream.generate(() -> ask(node, request))
                .limit(20)
                .filter(outcome -> outcome.getStatus() != Outcome.Status.UNAVAILABLE)
                .findFirst()
                .orElseThrow();
    }

    /** Returns how long it took. */
    long await(BooleanSupplier condition, long limitMillis) {
        long start = time.nowMillis();
        while (!condition.getAsBoolean()) {
            assertThat(time.nowMillis() - start).as("time waited").isLessThan(limitMillis);
            run(5);
        }
        return time.nowMillis() - start;
    }

    public void run(long millis) {
        time.pass(millis);
    }

    private void carry(int from, int to, ByteString message) {
        if (random.nextDouble() >= lossShare) {
            time.schedule(
                    () -> Optional.ofNullable(nodes.get(to)).ifPresent(node -> {
                        node.bytesReceived += message.size();
                        node.messagesReceived++;
                        node.heardFrom.add(from);
                        node.catalog.receive(from, message);
                    }),
                    1 + random.nextInt(4));
        }
    }

    private record Folder(Map<String, ByteString> files, Loop loop) implements Disk {
        @Override
        public List<String> list() {
            return List.copyOf(files.keySet());
        }

        @Override
        public ByteString read(String file) {
            return files.getOrDefault(file, ByteString.EMPTY);
        }

        @Override
        public void write(String file, long offset, ByteString bytes) {
            files.put(file, read(file).substring(0, (int) offset).concat(bytes));
        }

        @Override
        public void sync(String file) {}

        @Override
        public void rename(String from, String to) {
            files.put(to, Objects.requireNonNull(files.remove(from)));
        }

        @Override
        public void delete(String file) {
            files.remove(file);
        }

        @Override
        public void inBackground(Runnable job) {
            loop.schedule(job, 1);
        }

        @Override
        public void close() {}
    }
}
