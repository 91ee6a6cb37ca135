package tidewell.catalog.lead;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewell.catalog.directory.CatalogCodec;
import tidewell.catalog.directory.CatalogContents;
import tidewell.catalog.directory.CatalogContents.PageKey;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.hosting.Hosting;
import tidewell.catalog.sync.CatalogSender;
import tidewell.catalog.wire.Delta;
import tidewell.catalog.wire.Envelope;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.Page;
import tidewell.catalog.wire.PageQuery;
import tidewell.catalog.wire.PageRows;
import tidewell.catalog.wire.Pages;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.UnitRow;
import tidewell.protocol.Shards;

/**
 * Brings a catalog whose members have lost their disks up to the newest directory, with the pages that the pools' hosts
 * hold. It makes no new version: it logs again what was once committed, so no version gets a second meaning.
 */
public final class CatalogRebuild {
    private final CatalogContents base;
    private final Directory goal;
    private final CatalogSender sender;

    /** By slot, since each shard's hosts hold only its own rows. */
    private final Map<PageKey, SortedMap<Integer, ByteString>> fetched = new HashMap<>();

    private int round;

    public CatalogRebuild(CatalogContents base, Directory goal, CatalogSender sender) {
        this.base = base;
        this.goal = goal;
        this.sender = sender;
    }

    public boolean spans(CatalogContents from, Directory to) {
        return base.directory().version() == from.directory().version() && goal.version() == to.version();
    }

    /** Asks the next host of each group for pages that are still missing. */
    public void ask() {
        round++;
        for (PoolRow group : goal.poolRows()) {
            String name = group.getSettings().getName();
            List<Integer> indexes = missing(goal.poolRow(Shards.poolOf(name)).orElseThrow())
                    .limit(Hosting.MAX_PAGES_A_QUERY)
                    .boxed()
                    .toList();
            if (!indexes.isEmpty()) {
                List<Integer> hosts = Directory.hosts(group);
                sender.send(
                        hosts.get(Math.floorMod(round, hosts.size())),
                        Envelope.newBuilder()
                                .setHeldPageQuery(
                                        PageQuery.newBuilder().setPool(name).addAllIndexes(indexes)));
            }
        }
    }

    public void receive(Pages answer) {
        for (Page page : answer.getPagesList()) {
            if (goal.lists(page)) {
                var key = new PageKey(Shards.poolOf(page.getPool()), page.getIndex());
                var rows = fetched.computeIfAbsent(key, _ -> new TreeMap<>());
                CatalogContents.encodedRows(page)
                        .forEach(row -> rows.put(
                                CatalogCodec.decode(UnitRow.parser(), row)
                                        .getUnit()
                                        .getSlot(),
                                row));
            }
        }
    }

    /** Empty once {@link #delta} may be logged. */
    public Optional<String> obstacle(NodeCensus census) {
        Directory reached = base.directory().with(goal.since(base.directory().version()));
        if (goal.contradicts(base.directory())
                || !rows(reached).equals(rows(goal))
                || census.polls().values().stream()
                        .flatMap(poll -> poll.getReplicasList().stream())
                        .anyMatch(report -> report.getEnrolmentVersion() > goal.version())) {
            return Optional.of(
                    "It cannot be rebuilt, since the nodes' copies are not of one history: restore the cluster.");
        }
        // A silent node may know of a later version still.
        List<Integer> awaited = goal.nodeRows().stream()
                .map(NodeRow::getId)
                .filter(node -> !census.heard(node))
                .toList();
        if (!awaited.isEmpty()) {
            return Optional.of("It is rebuilt once every node runs: start nodes " + awaited + ", empty if need be.");
        }
        return goal.poolRows().stream()
                .filter(pool -> missing(pool).findAny().isPresent())
                .findFirst()
                .map(pool ->
                        "It is asking the nodes of pool %s for its units. If all of them have lost their disks too, restore the cluster."
                                .formatted(pool.getSettings().getName()));
    }

    public Delta delta() {
        var delta = goal.since(base.directory().version()).toBuilder();
        for (PoolRow pool : goal.poolRows()) {
            String name = pool.getSettings().getName();
            outdated(pool)
                    .forEach(index -> delta.addPages(Page.newBuilder()
                            .setPool(name)
                            .setIndex(index)
                            .setVersion(pool.getPageVersions(index))
                            .setRows(PageRows.newBuilder()
                                    .addAllRows(rowsOf(name, index).values())
                                    .build()
                                    .toByteString())));
        }
        return delta.build();
    }

    private IntStream outdated(PoolRow pool) {
        return IntStream.range(0, pool.getPageVersionsCount())
                .filter(index -> pool.getPageVersions(index) > base.directory().version());
    }

    private IntStream missing(PoolRow pool) {
        return outdated(pool)
                .filter(index -> rowsOf(pool.getSettings().getName(), index).size()
                        < Math.min(CatalogContents.PAGE_SLOTS, pool.getSlots() - index * CatalogContents.PAGE_SLOTS));
    }

    private SortedMap<Integer, ByteString> rowsOf(String pool, int index) {
        return fetched.getOrDefault(new PageKey(pool, index), new TreeMap<>());
    }

    private static Set<Object> rows(Directory directory) {
        Delta all = directory.since(0);
        return Set.copyOf(Stream.<Object>concat(all.getNodesList().stream(), all.getPoolsList().stream())
                .toList());
    }
}
