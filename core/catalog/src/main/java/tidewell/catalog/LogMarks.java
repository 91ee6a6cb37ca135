package tidewell.catalog;

import tidewell.catalog.wire.PoolRow;
import tidewell.protocol.Shards;

/** Notes which logs have a record, so that one whose replicas all lose their disks knows that it is not new. */
final class LogMarks {
    private LogMarks() {}

    static void step(Draft draft, Census census) {
        Directory directory = draft.base().directory();
        for (PoolRow log : directory.poolRows()) {
            String name = log.getSettings().getName();
            int number = Shards.numberOf(name);
            if (!log.getSettings().getRecordedLogsList().contains(number)
                    && Directory.hosts(log).stream()
                            .flatMap(node -> census.report(log, node).stream())
                            .anyMatch(report -> report.getEpoch() > 0)) {
                mark(draft, Shards.poolOf(name), number);
            }
        }
    }

    static void mark(Draft draft, String pool, int log) {
        PoolRow.Builder row = draft.pool(pool);
        if (!row.getSettings().getRecordedLogsList().contains(log)) {
            row.setDefinitionVersion(draft.version()).getSettingsBuilder().addRecordedLogs(log);
        }
    }
}
