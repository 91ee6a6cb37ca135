package tidewell.catalog.edit;

import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.change.RequestTally;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.PoolRow;

/** An empty node gets the directory in one message, which has 64 MiB at most. So no request may make it that large. */
final class DirectorySize {
    private static final long MAX_BYTES = 56 << 20;

    /** The rest is left for changes of units, such as a suspension. */
    private static final long MAX_PLANNED_BYTES = 48 << 20;

    private DirectorySize() {}

    static void check(CatalogRequest request, CatalogDraft draft) {
        switch (request.getKindCase()) {
            case SCHEDULE, ENERGY_SCHEDULE -> check(draft, MAX_PLANNED_BYTES);
            case POOLS, LIMITS, UNITS, PREQUALIFICATION -> check(draft, MAX_BYTES);
            default -> {} // It adds next to nothing, or brings back what has fitted before.
        }
    }

    private static void check(CatalogDraft draft, long mostBytes) {
        long bytes = bytes(draft.directory());
        if (bytes > mostBytes && bytes > bytes(draft.base().directory())) {
            throw RequestTally.refusal(
                    0,
                    ("the settings, schedules and recent changes of all pools and shards would take more than %d MiB."
                                    + " Load a smaller table, or less far ahead.")
                            .formatted(mostBytes >> 20));
        }
    }

    private static long bytes(Directory directory) {
        return directory.poolRows().stream()
                .mapToLong(PoolRow::getSerializedSize)
                .sum();
    }
}
