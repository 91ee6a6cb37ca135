package tidewell.catalog.hosting;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.directory.CatalogContents;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.Lineups;
import tidewell.catalog.directory.NodeAddress;
import tidewell.catalog.directory.Placement;
import tidewell.catalog.directory.ShardTree;
import tidewell.catalog.directory.UnitRows;
import tidewell.catalog.sync.CatalogSender;
import tidewell.catalog.wire.Envelope;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.Page;
import tidewell.catalog.wire.PageQuery;
import tidewell.catalog.wire.Pages;
import tidewell.catalog.wire.PoolRow;
import tidewell.protocol.Clock;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;

/** Tells the node what the directory asks of it, and fetches the units of its own pools and no others. */
public final class Hosting {
    public static final int MAX_PAGES_A_QUERY = 8;

    private static final long RETRY_MILLIS = 500;

    /** The wait doubles up to this. On a slow link, answers that are asked for faster than they leave would fill it. */
    private static final long LONGEST_RETRY_MILLIS = 16_000;

    /** @param head the page without its rows */
    private record Units(Page head, List<Unit> units) {}

    private static final class Hosted {
        final Map<Integer, Units> pages = new HashMap<>();

        final String name;
        /** The directory whose pages are being gathered. That of a busy pool is outdated before they are all here. */
        Directory aim;

        long definedVersion;
        /** They can go on within a version. */
        List<Shard> definedShards = List.of();
        /** The pages of some definition have been on the disk. */
        boolean stocked;

        long retryAtMillis = Long.MIN_VALUE;
        long retryMillis = RETRY_MILLIS;

        @Nullable
        Placement placement;

        Hosted(String name, Directory aim) {
            this.name = name;
            this.aim = aim;
        }

        PoolSettings settings() {
            return aim.poolRow(name).orElseThrow().getSettings();
        }

        /** The pool's row, for a shard too. */
        PoolRow row() {
            return aim.poolRow(Shards.poolOf(name)).orElseThrow();
        }

        boolean holds(int index) {
            Units held = pages.get(index);
            return held != null && aim.lists(held.head());
        }

        boolean isAsking() {
            return retryAtMillis != Long.MIN_VALUE;
        }
    }

    private final int self;
    private final Clock clock;
    private final CatalogSender sender;
    private final PoolHost host;
    private final PageFiles files;
    private final UnaidedHandovers handovers;
    private final Map<String, Hosted> pools = new TreeMap<>();
    private List<NodeAddress> nodes = List.of();
    private Directory directory = Directory.founding(List.of());
    private int source;
    private final List<String> heldBack = new ArrayList<>();
    private HeapShortage shortage = HeapShortage.NONE;

    /** Since this process began, the catalog has shown this copy to be current, or a person has vouched for the disk. */
    private boolean current;

    public Hosting(
            int self, Clock clock, CatalogSender sender, PoolHost host, PageFiles files, UnaidedHandovers handovers) {
        this.handovers = handovers;
        this.files = files;
        this.self = self;
        this.clock = clock;
        this.sender = sender;
        this.host = host;
        source = self;
    }

    /**
     * Directories come in rising versions, so a pool is dropped only by one that is newer than the one that gave it.
     */
    public void follow(Directory directory) {
        if (!directory.nodes().equals(nodes)) {
            nodes = directory.nodes();
            host.nodes(nodes);
        }
        this.directory = directory;
        handovers.follow(directory);
        Directory inForce = handovers.inForce(directory);
        heldBack.clear();
        shortage = HeapShortage.of(inForce, self, pools.keySet(), host.heapBytes());
        for (var row : inForce.poolRows()) {
            String name = row.getSettings().getName();
            if (shortage.logs().contains(name)) {
                continue;
            }
            if (!pools.containsKey(name) && mayHaveGoneOnElsewhere(row)) {
                heldBack.add(name);
            } else if (Directory.hosts(row).contains(self) && (pools.containsKey(name) || !hasLeftSince(name))) {
                var pool = pools.computeIfAbsent(name, _ -> new Hosted(name, directory));
                var placement = inForce.placement(row);
                if (directory.contradicts(pool.aim)) {
                    pool.aim = directory;
                }
                if (!placement.equals(pool.placement)) {
                    if (pool.placement != null && !placement.continues(pool.placement, self)) {
                        pool.definedVersion = 0;
                    }
                    pool.placement = placement;
                    host.host(placement);
                }
            } else {
                drop(name);
            }
        }
        // Only a node that has given up a history of its own has any.
        for (String name : List.copyOf(pools.keySet())) {
            if (directory.poolRow(name).isEmpty()) {
                drop(name);
            }
        }
        tick();
    }

    private boolean mayHaveGoneOnElsewhere(PoolRow row) {
        return !current
                && nodes.size() > 1
                && (Lineups.of(row).voters().equals(List.of(self))
                        || (Directory.hosts(row).contains(self)
                                && hasUnreadableNote(row.getSettings().getName())));
    }

    private boolean hasUnreadableNote(String name) {
        return host.departure(name)
                .filter(PoolHost.Departure.Unreadable.class::isInstance)
                .isPresent();
    }

    public boolean isStocked() {
        return pools.values().stream()
                .allMatch(pool -> pool.stocked || pool.row().getSlots() == 0);
    }

    public Optional<WaitForPerson> lackOfHeap() {
        return shortage.trouble(self);
    }

    /** See {@link OnlyVoterCheck}. */
    public List<String> heldBack() {
        return List.copyOf(heldBack);
    }

    /** Starts those logs, if this copy has reached that version. */
    public void release(long currentVersion) {
        if (!heldBack.isEmpty() && directory.version() >= currentVersion) {
            current = true;
            heldBack.stream().filter(this::hasUnreadableNote).forEach(this::noteDeparture);
            follow(directory);
        }
    }

    /** Then this copy has gone back. The log would start blank, and an only replica would give out its epochs again. */
    private boolean hasLeftSince(String name) {
        return host.departure(name)
                .filter(note -> note instanceof PoolHost.Departure.Noted left
                        && left.clusterId() == clusterId()
                        && left.version() > directory.version())
                .isPresent();
    }

    private long clusterId() {
        return directory.originRow().map(NodeRow::getClusterId).orElse(0L);
    }

    private void drop(String name) {
        Hosted pool = pools.remove(name);
        if (pool != null) {
            setAside(name, pool.row());
        }
    }

    /** The idle logs that this copy places elsewhere. One of a pool that it lacks is none: no pool is ever deleted. */
    List<String> leftovers() {
        return host.idleLogs().stream()
                .filter(log -> directory
                        .poolRow(log)
                        .filter(row -> !Directory.hosts(row).contains(self))
                        .isPresent())
                .toList();
    }

    void dropLeftovers(long certainVersion) {
        if (directory.version() == certainVersion) {
            leftovers()
                    .forEach(log ->
                            setAside(log, directory.poolRow(Shards.poolOf(log)).orElseThrow()));
        }
    }

    private void noteDeparture(String name) {
        host.noteDeparture(name, new PoolHost.Departure.Noted(clusterId(), directory.version()));
    }

    private void setAside(String name, PoolRow poolRow) {
        noteDeparture(name);
        host.drop(name);
        files.drop(name, poolRow.getPageVersionsCount());
    }

    public void tick() {
        var due = pools.values().stream()
                .filter(pool -> clock.nowMillis() >= pool.retryAtMillis)
                .toList();
        if (due.stream().anyMatch(Hosted::isAsking)) {
            source++;
        }
        for (Hosted pool : due) {
            pool.aim = directory;
            fetch(pool);
        }
    }

    /** The node's directory has taken the answer's news already. */
    public void receive(Pages answer) {
        Hosted pool = answer.getPagesCount() == 0
                ? null
                : pools.get(answer.getPages(0).getPool());
        if (pool == null) {
            return;
        }
        Directory theirs = pool.aim.with(answer.getNews().getDelta());
        if (theirs.version() <= directory.version() && !directory.contradicts(theirs)) {
            pool.aim = theirs;
        }
        // Only a page that is listed may replace the one on the disk: it may come from a member that is behind.
        List<Page> wanted = answer.getPagesList().stream()
                .filter(page -> !pool.holds(page.getIndex()) && pool.aim.lists(page))
                .toList();
        for (Page page : wanted) {
            files.keep(page);
            pool.pages.put(
                    page.getIndex(), new Units(page.toBuilder().clearRows().build(), units(page, pool.settings())));
        }
        if (!wanted.isEmpty()) {
            pool.retryAtMillis = Long.MIN_VALUE;
            fetch(pool);
        }
    }

    private static List<Unit> units(Page page, PoolSettings log) {
        return CatalogContents.rows(page)
                .map(UnitRows::logged)
                .map(unit -> log.hasShard()
                        ? unit.toBuilder()
                                .setSlot(Shards.localSlot(log.getShard(), unit.getSlot()))
                                .build()
                        : unit)
                .toList();
    }

    private void fetch(Hosted pool) {
        Directory aim = handovers.forLog(pool.name, pool.aim);
        PoolRow row = aim.poolRow(Shards.poolOf(pool.name)).orElseThrow();
        PoolSettings settings = aim.poolRow(pool.name).orElseThrow().getSettings();
        List<Shard> shards = row.getSettings().getShardsList();
        if (pool.isAsking()) {
            pool.retryMillis = Math.min(LONGEST_RETRY_MILLIS, 2 * pool.retryMillis);
        }
        pool.retryAtMillis = Long.MIN_VALUE;
        if (pool.definedVersion == row.getDefinitionVersion() && pool.definedShards.equals(shards)) {
            return;
        }
        var tree = new ShardTree(row);
        int slots = tree.slotsKnownTo(Shards.numberOf(settings.getName()));
        var indexes = IntStream.range(0, Math.ceilDiv(slots, CatalogContents.PAGE_SLOTS))
                .boxed()
                .toList();
        var missing = indexes.stream()
                .filter(index -> !pool.holds(index))
                .limit(MAX_PAGES_A_QUERY)
                .toList();
        if (!missing.isEmpty()) {
            pool.retryAtMillis = clock.nowMillis() + pool.retryMillis;
            var query = PageQuery.newBuilder()
                    .setPool(row.getSettings().getName())
                    .addAllIndexes(missing)
                    .setVersion(pool.aim.version());
            if (settings.hasShard()) {
                query.setShard(settings.getShard());
            }
            List<Integer> sources = directory.seats();
            sender.send(
                    sources.get(Math.floorMod(source, sources.size())),
                    Envelope.newBuilder().setPageQuery(query));
        } else {
            pool.definedVersion = row.getDefinitionVersion();
            pool.definedShards = shards;
            pool.retryMillis = RETRY_MILLIS;
            if (!pool.stocked) {
                files.whenWritten(() -> pool.stocked = true);
            }
            var units = indexes.stream()
                    .flatMap(index -> Objects.requireNonNull(pool.pages.get(index)).units().stream())
                    .toList();
            host.define(
                    pool.definedVersion,
                    settings.hasShard()
                            ? settings.toBuilder()
                                    .addAllLimits(
                                            tree.settingsOf(settings.getShard()).getLimitsList())
                                    .build()
                            : settings.toBuilder()
                                    .addAllChanges(row.getChangesList())
                                    .build(),
                    tree.asEnrolledBy(settings, units),
                    directory.authors()::of);
        }
    }
}
