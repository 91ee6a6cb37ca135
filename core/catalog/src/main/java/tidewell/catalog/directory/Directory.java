package tidewell.catalog.directory;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.wire.Delta;
import tidewell.catalog.wire.Founding;
import tidewell.catalog.wire.News;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.Page;
import tidewell.catalog.wire.Poll;
import tidewell.catalog.wire.PoolRow;
import tidewell.protocol.Layout;
import tidewell.protocol.LogIds;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Shard;

/** The nodes and pools at one version of the catalog: all of it but the units. Immutable. */
public final class Directory {
    private static final int MAX_SEATS = 5;

    private final long version;
    private final Map<Integer, NodeAddress> founders;
    private final SortedMap<Integer, NodeRow> nodes;
    private final SortedMap<String, PoolRow> pools;
    private final Optional<NodeRow> originRow;
    private @Nullable Recent recent;
    /** Each target asks for one, and the watchdog for remote pools for all. */
    private final Map<String, Placement> placements = new ConcurrentHashMap<>();

    private volatile @Nullable List<Placement> allPlacements;

    /** The rows, newest first. Every node asks the leader for each change, and must not cost it a pass over all rows. */
    private record Recent(List<NodeRow> nodes, List<PoolRow> pools) {}

    private Directory(
            long version,
            Map<Integer, NodeAddress> founders,
            SortedMap<Integer, NodeRow> nodes,
            SortedMap<String, PoolRow> pools) {
        this.version = version;
        this.founders = founders;
        this.nodes = nodes;
        this.pools = pools;
        originRow =
                nodes.values().stream().filter(row -> row.getClusterId() != 0).findFirst();
    }

    /** Version 0, which every node derives from its configuration. */
    public static Directory founding(List<NodeAddress> founders) {
        var byId = new TreeMap<>(founders.stream().collect(Collectors.toMap(NodeAddress::id, Function.identity())));
        var nodes = new TreeMap<Integer, NodeRow>();
        for (int id : byId.keySet()) {
            var seat = nodes.size() < seatsAmong(byId.size()) ? NodeRow.Seat.MEMBER : NodeRow.Seat.NONE;
            nodes.put(id, NodeRow.newBuilder().setId(id).setSeat(seat).build());
        }
        return new Directory(0, byId, nodes, new TreeMap<>());
    }

    /** The size of the catalog's own group in a cluster of this many nodes. */
    public static int seatsAmong(int nodes) {
        return largestOddUpTo(Math.min(MAX_SEATS, nodes));
    }

    public static int largestOddUpTo(int count) {
        return (count - 1) | 1;
    }

    public long version() {
        return version;
    }

    public ClusterOrigin origin() {
        return originRow
                .map(row -> new ClusterOrigin(row.getClusterId(), row.getClusterIdVersion()))
                .orElse(new ClusterOrigin(0, version));
    }

    /** The row that has the cluster's id and the authors. */
    public Optional<NodeRow> originRow() {
        return originRow;
    }

    public VersionAuthors authors() {
        return new VersionAuthors(originRow.map(NodeRow::getAuthorsList).orElse(List.of()));
    }

    public long author() {
        return authors().of(version);
    }

    /** This history has that version, and by another author. */
    public boolean contradicts(long theirVersion, long theirAuthor) {
        return theirVersion <= version && authors().of(theirVersion) != theirAuthor;
    }

    public boolean contradicts(Directory other) {
        return contradicts(other.version, other.author());
    }

    public boolean contradicts(Poll poll) {
        return contradicts(poll.getVersion(), poll.getAuthor());
    }

    /** Whether it is the one that the pool's row names, and not that version's in another history. */
    public boolean lists(Page page) {
        long author = authors().of(page.getVersion());
        return (author == page.getAuthor() || author == 0 || page.getAuthor() == 0)
                && poolRow(Shards.poolOf(page.getPool()))
                        .filter(pool -> page.getIndex() < pool.getPageVersionsCount()
                                && pool.getPageVersions(page.getIndex()) == page.getVersion())
                        .isPresent();
    }

    public Directory atFounding() {
        return founding(List.copyOf(founders.values()));
    }

    public Optional<NodeAddress> node(int id) {
        return nodeRow(id).filter(Directory::inCluster).map(this::address);
    }

    public List<NodeAddress> nodes() {
        return nodeRows().stream().map(this::address).toList();
    }

    public Optional<Placement> pool(String name) {
        Placement known = placements.get(name);
        return known != null
                ? Optional.of(known)
                : poolRow(name).filter(Directory::isPool).map(this::ownPlacement);
    }

    private Placement ownPlacement(PoolRow own) {
        return placements.computeIfAbsent(own.getSettings().getName(), _ -> placement(own));
    }

    /** Every shard that the pool has ever had, by number. */
    public List<Placement> shardsOf(String pool) {
        return poolRow(pool).stream()
                .flatMap(this::shardRows)
                .map(this::placement)
                .toList();
    }

    /** A pool's own log, and those of its shards. */
    public Stream<PoolRow> logsOf(PoolRow pool) {
        return Stream.concat(Stream.of(pool), shardRows(pool));
    }

    /** With one shard at another stage, and at the same version. See {@code UnaidedHandovers}. */
    public Directory amended(PoolRow pool, Shard step) {
        var tree = new ShardTree(pool).with(step);
        var rows = new TreeMap<>(pools);
        var own = tree.pool().toBuilder();
        if (step.getStage() == Shard.Stage.OWNING) {
            // Units keep the highest layout. The catalog's next is at least this high, and is amended too if it lacks
            // the step.
            own.setLayoutVersion(layout(pool).version() + 1);
        }
        rows.put(pool.getSettings().getName(), own.build());
        for (Shard shard : tree.shards()) {
            rows.computeIfPresent(
                    tree.group(shard),
                    (_, row) -> tree.describe(shard, row.toBuilder()).build());
        }
        return new Directory(version, founders, nodes, rows);
    }

    private Stream<PoolRow> shardRows(PoolRow pool) {
        return pool.getSettings().getShardsList().stream()
                .map(shard -> poolRow(Shards.group(pool.getSettings().getName(), shard.getNumber()))
                        .orElseThrow());
    }

    /** The shards that the pool has, or is about to get. A pool with one log counts as one. */
    public static int shardCount(PoolRow pool) {
        return Math.max(pool.getWantedShards(), new ShardTree(pool).buckets());
    }

    /** Nothing rests on it yet, and it may wait for long: a shard that has had no unit, or a new log that lacks a founder. */
    public boolean isYetToServe(String log) {
        return poolRow(log)
                .filter(row -> row.getSettings().getShard().getStage() == Shard.Stage.WAITING
                        || (row.getFounding() != Founding.FOUNDED
                                && LogIds.isAwaited(row.getSettings())
                                && row.getReplicasList().stream()
                                        .anyMatch(node ->
                                                nodeRow(node).orElseThrow().getSilentMs() > 0)))
                .isPresent();
    }

    public static boolean isPool(PoolRow row) {
        return !row.getSettings().hasShard();
    }

    public List<Placement> pools() {
        List<Placement> all = allPlacements;
        if (all == null) {
            all = allPlacements = pools.values().stream()
                    .filter(Directory::isPool)
                    .map(this::ownPlacement)
                    .toList();
        }
        return all;
    }

    /** Pools and shards. */
    public List<Placement> groups() {
        return pools.values().stream().map(this::placement).toList();
    }

    /** Those of removed nodes too. */
    public Optional<NodeRow> nodeRow(int id) {
        return Optional.ofNullable(nodes.get(id));
    }

    /** By rising number, without removed nodes. */
    public List<NodeRow> nodeRows() {
        return nodes.values().stream().filter(Directory::inCluster).toList();
    }

    public Optional<PoolRow> poolRow(String name) {
        return Optional.ofNullable(pools.get(name));
    }

    /** By name, with those of shards. */
    public Collection<PoolRow> poolRows() {
        return List.copyOf(pools.values());
    }

    /** A founder's address always comes from the configuration, so that editing it there is enough. */
    public NodeAddress address(NodeRow row) {
        return founders.getOrDefault(row.getId(), NodeAddress.in(row));
    }

    /** The members that the catalog's own group should have. */
    public List<Integer> seats() {
        return nodes.values().stream()
                .filter(row -> row.getSeat() == NodeRow.Seat.MEMBER)
                .map(NodeRow::getId)
                .toList();
    }

    /** The nodes that run a replica of the pool, with the one on its way in or out. */
    public static List<Integer> hosts(PoolRow pool) {
        var hosts = new ArrayList<>(pool.getReplicasList());
        if (pool.hasMove()) {
            hosts.add(pool.getMove().getNode());
        }
        return List.copyOf(hosts);
    }

    /** Whether the node may be given replicas. */
    public static boolean stays(NodeRow node) {
        return switch (node.getState()) {
            case ACTIVE, FILLING, RESTING -> true;
            case DRAINING, LEAVING, REMOVED, UNRECOGNIZED -> false;
        };
    }

    public Placement placement(PoolRow pool) {
        return new Placement(
                pool.getSettings(),
                layout(pool),
                pool.getFoundersList(),
                Lineups.of(pool),
                pool.getFounding() == Founding.HALTED ? pool.getFoundersList() : pool.getDepartedFoundersList());
    }

    private Layout layout(PoolRow group) {
        PoolRow pool = poolRow(Shards.poolOf(group.getSettings().getName())).orElse(group);
        List<PoolRow> shards = shardRows(pool).toList();
        long version = shards.stream().mapToLong(PoolRow::getLayoutVersion).reduce(pool.getLayoutVersion(), Math::max);
        return new ShardTree(pool)
                .layoutOf(
                        Shards.numberOf(group.getSettings().getName()),
                        version,
                        number -> holders(number == Shards.NONE ? pool : shards.get(number)));
    }

    private List<Layout.Holder> holders(PoolRow group) {
        return group.getReplicasList().stream()
                .map(id -> new Layout.Holder(id, node(id).orElseThrow().mqtt()))
                .toList();
    }

    public Delta since(long known) {
        var delta = Delta.newBuilder().setSince(known).setVersion(version);
        if (known < version) {
            Recent rows = recent();
            rows.nodes.stream().takeWhile(row -> row.getVersion() > known).forEach(delta::addNodes);
            rows.pools.stream().takeWhile(row -> row.getVersion() > known).forEach(delta::addPools);
        }
        return delta.build();
    }

    public News.Builder newsSince(long known) {
        return News.newBuilder().setDelta(since(known)).setAuthor(author());
    }

    /** This directory itself, if the delta is no newer or would leave a gap. */
    public Directory with(Delta delta) {
        if (delta.getVersion() <= version || delta.getSince() > version) {
            return this;
        }
        var newNodes = new TreeMap<>(nodes);
        var newPools = new TreeMap<>(pools);
        delta.getNodesList().forEach(row -> newNodes.put(row.getId(), row));
        delta.getPoolsList().forEach(row -> newPools.put(row.getSettings().getName(), row));
        return new Directory(delta.getVersion(), founders, newNodes, newPools);
    }

    private synchronized Recent recent() {
        if (recent == null) {
            recent = new Recent(
                    newestFirst(nodes.values(), NodeRow::getVersion), newestFirst(pools.values(), PoolRow::getVersion));
        }
        return recent;
    }

    private static <R> List<R> newestFirst(Collection<R> rows, ToLongFunction<R> version) {
        return rows.stream()
                .sorted(Comparator.comparingLong(version).reversed())
                .toList();
    }

    private static boolean inCluster(NodeRow row) {
        return row.getState() != NodeRow.State.REMOVED;
    }
}
