package tidewell.catalog.placement;

import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.ReplicaReport;
import tidewell.protocol.LogIds;
import tidewell.protocol.Shards;

/** Notes each log's id, and which have a record, so that one whose replicas all lose their disks knows that it is not new. */
public final class LogMarks {
    private LogMarks() {}

    public static void step(CatalogDraft draft, NodeCensus census) {
        Directory directory = draft.base().directory();
        for (PoolRow log : directory.poolRows()) {
            String name = log.getSettings().getName();
            int number = Shards.numberOf(name);
            if (!log.getSettings().getRecordedLogsList().contains(number)
                    && Directory.hosts(log).stream()
                            .flatMap(node -> census.report(log, node).stream())
                            .anyMatch(LogMarks::showsARecord)) {
                mark(draft, Shards.poolOf(name), number);
            }
            if (!LogIds.wasFounded(log.getSettings(), number)) {
                census.latest(log)
                        .mapToLong(ReplicaReport::getLogId)
                        .filter(id -> id != 0)
                        .findFirst()
                        .ifPresent(id -> storeId(draft, name, id));
            }
        }
    }

    /** As far as the pool's replicas have told, though it may not be marked yet. */
    public static boolean hasRecord(PoolRow pool, NodeCensus census) {
        return pool.getSettings().getRecordedLogsCount() > 0
                || census.latest(pool).anyMatch(LogMarks::showsARecord);
    }

    /** Whether this log, of a pool or a shard, is noted to have a record. */
    public static boolean isMarked(PoolRow log, Directory directory) {
        String name = log.getSettings().getName();
        return directory
                .poolRow(Shards.poolOf(name))
                .filter(pool -> pool.getSettings().getRecordedLogsList().contains(Shards.numberOf(name)))
                .isPresent();
    }

    private static boolean showsARecord(ReplicaReport report) {
        return report.getEpoch() > 0;
    }

    static void awaitId(CatalogDraft draft, String log) {
        storeId(draft, log, 0);
    }

    private static void storeId(CatalogDraft draft, String log, long id) {
        int number = Shards.numberOf(log);
        var settings = draft.pool(Shards.poolOf(log))
                .setDefinitionVersion(draft.version())
                .getSettingsBuilder();
        settings.getLogIdsBuilderList().stream()
                .filter(listed -> listed.getLog() == number)
                .findFirst()
                .orElseGet(settings::addLogIdsBuilder)
                .setLog(number)
                .setId(id);
    }

    public static void mark(CatalogDraft draft, String pool, int log) {
        PoolRow.Builder row = draft.pool(pool);
        if (!row.getSettings().getRecordedLogsList().contains(log)) {
            row.setDefinitionVersion(draft.version()).getSettingsBuilder().addRecordedLogs(log);
        }
    }
}
