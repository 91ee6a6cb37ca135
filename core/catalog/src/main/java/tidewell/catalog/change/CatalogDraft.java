package tidewell.catalog.change;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewell.catalog.directory.CatalogCodec;
import tidewell.catalog.directory.CatalogContents;
import tidewell.catalog.directory.CatalogContents.PageKey;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.Lineups;
import tidewell.catalog.directory.ShardTree;
import tidewell.catalog.directory.UnitRows;
import tidewell.catalog.wire.DatedChange;
import tidewell.catalog.wire.Delta;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.Page;
import tidewell.catalog.wire.PageRows;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.UnitRow;
import tidewell.protocol.Owners;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Unit;

/** The catalog's next version while it is being worked out. Dropping a draft leaves nothing half done. */
public final class CatalogDraft {
    private final CatalogContents base;
    private final Map<Integer, NodeRow.Builder> nodes = new TreeMap<>();
    private final Map<String, PoolRow.Builder> pools = new TreeMap<>();
    private final Map<PageKey, List<ByteString>> openPages = new LinkedHashMap<>();
    private final Set<String> concerned = new TreeSet<>();
    private final Set<String> unconfirmable = new TreeSet<>();
    private final Set<String> withNewOwners = new TreeSet<>();
    private final Set<String> withNewSigns = new TreeSet<>();

    private final Set<String> withChangedAreas = new TreeSet<>();
    private Optional<Delta> regained = Optional.empty();
    private long versionForAllNodes;
    private long versionForWitnesses;
    private boolean leavesTrace;

    /** The catalog was filled from a backup, and may have lost slots that it had given out. */
    private final boolean wasRestored;

    public CatalogDraft(CatalogContents base) {
        this.base = base;
        wasRestored = base.directory().poolRows().stream().anyMatch(PoolRow::hasFilledFrom);
    }

    public CatalogContents base() {
        return base;
    }

    public long version() {
        return base.directory().version() + 1;
    }

    /** The node's row, new or not, marked as changed. */
    public NodeRow.Builder node(int id) {
        return nodes.computeIfAbsent(
                id,
                _ -> base.directory()
                        .nodeRow(id)
                        .map(NodeRow::toBuilder)
                        .orElseGet(NodeRow::newBuilder)
                        .setId(id)
                        .setVersion(version()));
    }

    /** The pool's row, new or not, marked as changed. */
    public PoolRow.Builder pool(String name) {
        return pools.computeIfAbsent(
                name,
                _ -> base.directory()
                        .poolRow(name)
                        .map(PoolRow::toBuilder)
                        .orElseGet(PoolRow::newBuilder)
                        .setVersion(version()));
    }

    public UnitRow unit(String pool, int slot) {
        return CatalogCodec.decode(UnitRow.parser(), pageOf(pool, slot).get(slot % CatalogContents.PAGE_SLOTS));
    }

    /** A pool's slots as they would be. */
    public Stream<UnitRow> units(PoolRow pool) {
        String name = pool.getSettings().getName();
        return IntStream.range(0, pool.getPageVersionsCount())
                .mapToObj(index -> new PageKey(name, index))
                .flatMap(key -> Objects.requireNonNullElseGet(openPages.get(key), () -> storedRows(key)).stream())
                .map(bytes -> CatalogCodec.decode(UnitRow.parser(), bytes));
    }

    /** Gives the unit the pool's next slot. */
    public void enrol(String name, Unit unit) {
        enrol(name, unit, UnitRow.getDefaultInstance());
    }

    /** @param labelled has its labels, past and present */
    public void enrol(String name, Unit unit, UnitRow labelled) {
        var pool = pool(name);
        int slot = pool.getSlots();
        pool.setSlots(slot + 1);
        if (slot % CatalogContents.PAGE_SLOTS == 0) {
            pool.addPageVersions(version());
        }
        var row = UnitRow.newBuilder()
                .setUnit(unit.toBuilder().setSlot(slot).setSlotGivenAnew(wasRestored))
                .putAllLabels(labelled.getLabelsMap())
                .addAllFormerLabels(labelled.getFormerLabelsList())
                .setYetToServe(unit.getStanding() == Unit.Standing.SUSPENDED)
                .build();
        pageOf(name, slot).add(row.toByteString());
        written(pool, row);
        markFormerSlot(name, row.getUnit());
    }

    /** The log that has the slot before this one may not have this one, and must not take its records. */
    public void markFormerSlot(String name, Unit unit) {
        if (unit.hasFormerSlot() && unit.getFormerSlot() < unit.getSlot()) {
            UnitRow.Builder former = unit(name, unit.getFormerSlot()).toBuilder();
            if (!former.getUnit().getHasLaterSlot()) {
                former.getUnitBuilder().setHasLaterSlot(true);
                rewrite(name, former.build());
            }
        }
    }

    public void rewrite(String name, UnitRow row) {
        var pool = pool(name);
        int slot = row.getUnit().getSlot();
        var old = unit(name, slot);
        count(pool, old, -1);
        if (!Owners.areSame(UnitRows.latest(old), UnitRows.latest(row))) {
            withNewOwners.add(name);
        }
        if (!retired(old) && retired(row)) {
            pool.setRetirementVersion(version());
        }
        var next = row.toBuilder();
        if (!Owners.areSame(old.getUnit(), row.getUnit())) {
            next.setSale(EffectiveDates.sale(pool, old.getUnit(), row.getUnit(), version()));
        } else if (old.hasSale()) {
            next.setSale(old.getSale());
        }
        pageOf(name, slot).set(slot % CatalogContents.PAGE_SLOTS, next.build().toByteString());
        written(pool, row);
    }

    void dateSale(String name, int slot, DatedChange sale) {
        UnitRow row = unit(name, slot).toBuilder().setSale(sale).build();
        pageOf(name, slot).set(slot % CatalogContents.PAGE_SLOTS, row.toByteString());
        count(pool(name), row, -1);
        written(pool(name), row);
    }

    /** A request sets something that this pool already has. It may be a repeat, and change nothing. See {@link ChangeUptake}. */
    public void concerns(String pool) {
        concerned.add(pool);
    }

    /** The change is stored, but what its answer says of this pool may be untrue. So it is answered as if the pool lacked it. */
    public void cannotConfirm(String pool) {
        unconfirmable.add(pool);
    }

    Set<String> unconfirmable() {
        return unconfirmable;
    }

    List<String> changedPools() {
        return pools.keySet().stream().map(Shards::poolOf).toList();
    }

    Set<String> concerned() {
        return concerned;
    }

    /** A request sets how every node reads targets, by this version. It too may be a repeat. */
    public void concernsAllNodes(long version) {
        versionForAllNodes = Math.max(versionForAllNodes, version);
    }

    /** 0 if there is none. */
    long versionForAllNodes() {
        return versionForAllNodes;
    }

    public void turnsSign(String pool) {
        withNewSigns.add(pool);
    }

    Set<String> withNewSigns() {
        return withNewSigns;
    }

    /** A request adds a node, by this version. It too may be a repeat. See {@code Witness}. */
    public void concernsWitnesses(long version) {
        versionForWitnesses = Math.max(versionForWitnesses, version);
    }

    /** 0 if there is none. */
    long versionForWitnesses() {
        return versionForWitnesses;
    }

    /** The log gets an entry even if nothing changes, so that the next leader knows of the request. See {@code LateChangeGuard}. */
    public void leaveTrace() {
        leavesTrace = true;
    }

    boolean leavesTrace() {
        return leavesTrace;
    }

    Set<String> withNewOwners() {
        return withNewOwners;
    }

    /** The pools in which a unit that has an area, or had one, was written. */
    public Set<String> withChangedAreas() {
        return withChangedAreas;
    }

    public static boolean retired(UnitRow row) {
        return row.getUnit().getStanding() == Unit.Standing.RETIRED;
    }

    /**
     * Names the author of a change, and gives a cluster that has no id the author's. An empty cluster gets it with its first
     * change, and is not changed for it.
     */
    public void sign(long author) {
        var directory = base.directory();
        boolean unnamed = directory.originRow().isEmpty();
        boolean changes = !nodes.isEmpty() || !pools.isEmpty() || (unnamed && directory.version() > 0);
        if (!changes || directory.author() == author) {
            return;
        }
        var row = node(directory
                .originRow()
                .orElseGet(() -> directory.nodeRows().getFirst())
                .getId());
        row.clearAuthors()
                .addAllAuthors(directory.authors().with(author, version()).latest());
        if (unnamed) {
            row.setClusterId(author).setClusterIdVersion(version());
        }
    }

    /** Makes it versions that were committed before and lost, in place of a new one. */
    public void regain(Delta lost) {
        regained = Optional.of(lost);
    }

    public void discard() {
        nodes.clear();
        pools.clear();
        openPages.clear();
        concerned.clear();
        unconfirmable.clear();
        withNewOwners.clear();
        withChangedAreas.clear();
        versionForAllNodes = 0;
        versionForWitnesses = 0;
        leavesTrace = false;
    }

    /** The directory as it would be. */
    public Directory directory() {
        return base.directory().with(directoryDelta().build());
    }

    /** Empty if nothing was changed. */
    public Optional<Delta> delta() {
        if (nodes.isEmpty() && pools.isEmpty()) {
            return regained;
        }
        var delta = directoryDelta();
        openPages.forEach((key, rows) -> {
            var pool = pools.get(key.pool());
            if (pool != null && pool.getPageVersions(key.index()) == version()) {
                delta.addPages(Page.newBuilder()
                        .setPool(key.pool())
                        .setIndex(key.index())
                        .setVersion(version())
                        .setRows(PageRows.newBuilder().addAllRows(rows).build().toByteString()));
            }
        });
        return Optional.of(delta.build());
    }

    private void describeShards(PoolRow.Builder pool) {
        if (pool.getSettings().getShardsCount() > 0) {
            var tree = new ShardTree(pool.build());
            tree.shards().forEach(shard -> tree.describe(shard, pool(tree.group(shard))));
        }
    }

    private void datePlacement(String name, PoolRow.Builder pool) {
        pool.setPlacementVersion(base.directory()
                .poolRow(name)
                .filter(old -> Lineups.arePlacedAlike(old, pool))
                .map(Lineups::version)
                .orElse(version()));
    }

    private Delta.Builder directoryDelta() {
        List.copyOf(pools.values()).forEach(this::describeShards);
        pools.forEach(this::datePlacement);
        var delta = Delta.newBuilder().setSince(version() - 1).setVersion(version());
        nodes.values().forEach(delta::addNodes);
        pools.values().forEach(delta::addPools);
        return delta;
    }

    private void written(PoolRow.Builder pool, UnitRow row) {
        count(pool, row, 1);
        pool.setDefinitionVersion(version());
        pool.setPageVersions(row.getUnit().getSlot() / CatalogContents.PAGE_SLOTS, version());
    }

    private void count(PoolRow.Builder pool, UnitRow row, int step) {
        if (!row.getUnit().getArea().isEmpty()
                || !UnitRows.latest(row).getArea().isEmpty()) {
            withChangedAreas.add(pool.getSettings().getName());
        }
        if (!retired(row)) {
            pool.setUnits(pool.getUnits() + step);
            pool.setDirectUnits(pool.getDirectUnits() + (row.getUnit().getDirect() ? step : 0));
        }
        if (row.hasTransfer()) {
            pool.setTransfers(pool.getTransfers() + step);
        }
    }

    private List<ByteString> pageOf(String pool, int slot) {
        return openPages.computeIfAbsent(
                new PageKey(pool, slot / CatalogContents.PAGE_SLOTS), key -> new ArrayList<>(storedRows(key)));
    }

    private List<ByteString> storedRows(PageKey key) {
        return base.page(key.pool(), key.index())
                .map(CatalogContents::encodedRows)
                .orElse(List.of());
    }
}
