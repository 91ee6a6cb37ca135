package tidewell.catalog.placement;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.directory.CatalogContents;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.directory.PoolSetting;
import tidewell.catalog.directory.ShardTree;
import tidewell.catalog.directory.UnitRows;
import tidewell.catalog.wire.FoundUnit;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.ReplicaReport;
import tidewell.catalog.wire.UnitRow;
import tidewell.protocol.Commanding;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;

/** Enrols a moved unit in its new slot once no command to the old one can be applied, and its log has seen every load end. */
public final class UnitTransfers {
    /** The longest hold that an agent accepts, and a second for clocks that run at different rates. */
    private static final long HOLD_MILLIS = Commanding.LONGEST_HOLD_MILLIS + 1_000;

    /** From the commit of a unit's retirement until none of that log's commands can move it. */
    public static final long QUIET_AFTER_MILLIS = PoolSetting.MAX_FENCE_MILLIS + HOLD_MILLIS;

    /** The old pool's log was seen, at this time, to hold every retirement up to this version of the catalog. */
    private record Confirmation(long version, long atMillis) {}

    private final Map<String, Confirmation> confirmations = new HashMap<>();

    /** The retirement that each pool is waited for to log. Later ones must not put that off. */
    private final Map<String, Long> awaited = new HashMap<>();

    public void step(CatalogDraft draft, NodeCensus census) {
        var directory = draft.base().directory();
        var retiredSlots = new HashMap<String, Map<String, Integer>>();
        for (var pool : directory.poolRows()) {
            String name = pool.getSettings().getName();
            var confirmation = confirmations.get(name);
            if (confirmation == null) {
                if (pool.getTransfers() > 0) {
                    confirm(pool, directory.version(), census);
                }
            } else if (census.nowMillis() - confirmation.atMillis() >= QUIET_AFTER_MILLIS) {
                confirmations.remove(name);
                IntPredicate unloaded = unloadedSlots(pool, confirmation.version(), directory, census);
                draft.base()
                        .units(pool, 0)
                        .map(FoundUnit::getRow)
                        .filter(row -> row.hasTransfer() && row.getTransfer().getVersion() <= confirmation.version())
                        .filter(row -> unloaded.test(row.getUnit().getSlot()))
                        .forEach(row -> complete(draft, name, row, retiredSlots));
            }
        }
    }

    /** Of a pool's slots that were retired by this version, those on which their logs know no load to be in force. */
    private static IntPredicate unloadedSlots(PoolRow pool, long version, Directory directory, NodeCensus census) {
        var tree = new ShardTree(pool);
        var loadedByLog = new HashMap<String, BitSet>();
        directory
                .logsOf(pool)
                .forEach(log -> census.loads(log, Math.min(version, pool.getRetirementVersion()))
                        .ifPresent(loads -> loadedByLog.put(
                                log.getSettings().getName(),
                                BitSet.valueOf(loads.getRetiredSlots().asReadOnlyByteBuffer()))));
        return slot -> {
            Optional<Shard> owner = tree.ownerOf(slot);
            BitSet loaded = loadedByLog.get(
                    owner.map(tree::group).orElse(pool.getSettings().getName()));
            return loaded != null
                    && !loaded.get(
                            owner.map(shard -> Shards.localSlot(shard, slot)).orElse(slot));
        };
    }

    private void confirm(PoolRow pool, long version, NodeCensus census) {
        String name = pool.getSettings().getName();
        long logged =
                census.coordinator(pool).map(ReplicaReport::getEnrolmentVersion).orElse(-1L);
        if (logged >= awaited.computeIfAbsent(name, _ -> pool.getRetirementVersion())) {
            awaited.remove(name);
            confirmations.put(
                    name,
                    new Confirmation(logged >= pool.getRetirementVersion() ? version : logged, census.nowMillis()));
        }
    }

    private static void complete(
            CatalogDraft draft, String oldPool, UnitRow row, Map<String, Map<String, Integer>> retiredSlots) {
        draft.rewrite(oldPool, UnitRows.superseded(row).build());
        String pool = row.getTransfer().getPool();
        var unit = row.getTransfer().getUnit().toBuilder().clearFormerSlot();
        Optional.ofNullable(retiredSlots
                        .computeIfAbsent(pool, _ -> lastRetiredSlots(draft.base(), pool))
                        .get(unit.getName()))
                .ifPresentOrElse(unit::setFormerSlot, unit::clearFormerMakers);
        draft.enrol(pool, unit.build(), row);
    }

    /** By name. A unit that comes back may still hold the records of that slot's commands. */
    private static Map<String, Integer> lastRetiredSlots(CatalogContents contents, String pool) {
        return contents.units(contents.directory().poolRow(pool).orElseThrow(), 0)
                .map(FoundUnit::getRow)
                .filter(CatalogDraft::retired)
                .map(UnitRow::getUnit)
                .collect(Collectors.toMap(Unit::getName, Unit::getSlot, Math::max));
    }
}
