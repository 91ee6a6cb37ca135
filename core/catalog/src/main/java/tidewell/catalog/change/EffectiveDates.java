package tidewell.catalog.change;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.directory.ShardTree;
import tidewell.catalog.wire.DatedChange;
import tidewell.catalog.wire.FoundUnit;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.ReplicaReport;
import tidewell.catalog.wire.SettingChange;
import tidewell.protocol.Shards;
import tidewell.protocol.log.FormerOwner;
import tidewell.protocol.log.Taking;
import tidewell.protocol.log.Unit;

/**
 * A sale, sign, address or keep counts from when its pool's log takes it. The catalog only asks for it: it lists the
 * change as pending, and then notes the time that the log reports.
 */
public final class EffectiveDates {
    private final ShardTree tree;

    /** The most advanced report of the pool's own log, and of each shard that owns units. */
    private final Map<String, ReplicaReport> reports = new HashMap<>();

    private EffectiveDates(PoolRow pool, Directory directory, NodeCensus census) {
        tree = new ShardTree(pool);
        reports.put(pool.getSettings().getName(), furthest(pool, census));
        IntStream.range(0, tree.buckets())
                .mapToObj(this::logOf)
                .forEach(log -> reports.computeIfAbsent(
                        log, _ -> furthest(directory.poolRow(log).orElseThrow(), census)));
    }

    /** Marks a change of this slot's owners as pending. One that only calls a sale off has no time to show. */
    static DatedChange sale(PoolRow.Builder pool, Unit before, Unit after, long version) {
        pool.setUndatedVersion(version);
        long askedMicros = after.getFormerOwnersList().reversed().stream()
                .findFirst()
                .filter(former -> !before.getFormerOwnersList().contains(former))
                .map(FormerOwner::getUntilUs)
                .orElse(0L);
        return DatedChange.newBuilder()
                .setPendingVersion(version)
                .setFromUs(askedMicros)
                .build();
    }

    /** Marks a change of this setting as pending. */
    public static void setting(PoolRow.Builder pool, String column, long version) {
        List<SettingChange> others = pool.getSettingChangesList().stream()
                .filter(change -> !change.getColumn().equals(column))
                .toList();
        pool.setUndatedVersion(version)
                .clearSettingChanges()
                .addAllSettingChanges(others)
                .addSettingChangesBuilder()
                .setColumn(column)
                .getChangeBuilder()
                .setPendingVersion(version);
    }

    /** Whether nothing that this version or an earlier one changed is still pending. */
    static boolean isDone(PoolRow pool, long version) {
        return pool.getDatedVersion() >= Math.min(version, pool.getUndatedVersion());
    }

    /** The version up to which this log's changes are dated. */
    public static long doneThrough(Directory directory, String log) {
        return directory
                .poolRow(Shards.poolOf(log))
                .map(PoolRow::getDatedVersion)
                .orElse(0L);
    }

    public static void step(CatalogDraft draft, NodeCensus census) {
        Directory directory = draft.base().directory();
        directory.poolRows().stream()
                .filter(pool -> !isDone(pool, Long.MAX_VALUE))
                .forEach(pool -> new EffectiveDates(pool, directory, census).note(draft));
    }

    private void note(CatalogDraft draft) {
        PoolRow pool = tree.pool();
        String name = pool.getSettings().getName();
        long logged = reports.values().stream()
                .mapToLong(ReplicaReport::getEnrolmentVersion)
                .min()
                .orElseThrow();
        if (logged <= pool.getDatedVersion()) {
            return;
        }
        for (SettingChange.Builder setting :
                draft.pool(name).setDatedVersion(logged).getSettingChangesBuilderList()) {
            if (isDue(setting.getChange(), logged)) {
                setting.setChange(DatedChange.newBuilder()
                        .setFromUs(takenMicros(setting.getChange(), name, 0).orElse(0L)));
            }
        }
        draft.base()
                .units(pool, 0)
                .map(FoundUnit::getRow)
                .filter(row -> isDue(row.getSale(), logged))
                .forEach(row -> draft.dateSale(
                        name,
                        row.getUnit().getSlot(),
                        dated(row.getSale(), row.getUnit().getSlot())));
    }

    private static boolean isDue(DatedChange change, long loggedVersion) {
        return change.getPendingVersion() > 0 && change.getPendingVersion() <= loggedVersion;
    }

    private DatedChange dated(DatedChange sale, int slot) {
        int localSlot =
                tree.ownerOf(slot).map(shard -> Shards.localSlot(shard, slot)).orElse(slot);
        long fromMicros = takenMicros(sale, logOf(slot), localSlot)
                .filter(_ -> sale.getFromUs() > 0)
                .map(taken -> Math.max(taken, sale.getFromUs()))
                .orElse(0L);
        return DatedChange.newBuilder().setFromUs(fromMicros).build();
    }

    /** Empty if the log saw no change, as when it was undone in time, or came with the log's first definition. */
    private Optional<Long> takenMicros(DatedChange change, String log, int slot) {
        return reports.getOrDefault(log, ReplicaReport.getDefaultInstance()).getDatedList().stream()
                .filter(taking -> taking.getVersion() >= change.getPendingVersion() && taking.getThroughSlot() >= slot)
                .findFirst()
                .map(Taking::getAtUs);
    }

    private String logOf(int slot) {
        return tree.ownerOf(slot)
                .map(tree::group)
                .orElse(tree.pool().getSettings().getName());
    }

    private static ReplicaReport furthest(PoolRow log, NodeCensus census) {
        return census.latest(log)
                .max(Comparator.comparingLong(ReplicaReport::getEnrolmentVersion))
                .orElse(ReplicaReport.getDefaultInstance());
    }
}
