package tidewell.catalog.change;

import java.time.Instant;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.ReplicaReport;
import tidewell.protocol.AddedRatings;
import tidewell.protocol.log.Change;
import tidewell.protocol.log.Change.Item.Subject;

/**
 * What one request changes in each pool, for that pool's record. It waits in the pool's row until the pool's log has it.
 * Every node copies those rows, so all here is bounded. See journal/decisions/record-of-changes.md.
 */
public final class RecordedChanges {
    static final int MAX_ENROLLED = 500;
    static final int MAX_CHANGED = 10_000;
    private static final int MAX_WAITING_BYTES = 4 << 20;

    /** With the largest enrolment, it still fits one entry of a pool's log. */
    private static final int MAX_UNIT_BYTES = 1 << 20;

    private final Map<String, Change.Builder> byPool = new TreeMap<>();
    private final Map<String, Integer> unlistedByPool = new HashMap<>();
    private final Map<AddedRatings.Kind, Map<String, AddedRatings>> addedByPool =
            new EnumMap<>(AddedRatings.Kind.class);
    private int enrolled;
    private int changed;
    private int unitBytes;
    private int unlistedChanges;

    /** As ISO 8601 writes it. One that ends at the largest number has no end. */
    public static String stretch(long fromSecond, long untilSecond) {
        return Instant.ofEpochSecond(fromSecond) + "/"
                + (untilSecond == Long.MAX_VALUE ? ".." : Instant.ofEpochSecond(untilSecond));
    }

    public void note(String pool, Subject subject, String name, RowDifferences differences) {
        if (!differences.none()) {
            in(pool).addAllItems(differences.of(subject, name));
        }
    }

    public void enrolled(String pool, String unit, Supplier<RowDifferences> values) {
        noteUnit(pool, unit, values, ++enrolled <= MAX_ENROLLED);
    }

    public void changed(String pool, String unit, Supplier<RowDifferences> differences) {
        unlistedChanges += noteUnit(pool, unit, differences, ++changed <= MAX_CHANGED) ? 0 : 1;
    }

    public void added(String pool, AddedRatings.Kind kind, AddedRatings ratings) {
        if (!ratings.equals(AddedRatings.NONE)) {
            addedByPool.computeIfAbsent(kind, _ -> new HashMap<>()).merge(pool, ratings, AddedRatings::plus);
        }
    }

    private boolean noteUnit(String pool, String unit, Supplier<RowDifferences> differences, boolean hasRoom) {
        if (!hasRoom || unitBytes > MAX_UNIT_BYTES) {
            unlistedByPool.merge(pool, 1, Integer::sum);
            return false;
        }
        List<Change.Item> items = differences.get().of(Subject.UNIT, unit);
        unitBytes += items.stream().mapToInt(Change.Item::getSerializedSize).sum();
        in(pool).addAllItems(items);
        return true;
    }

    private Change.Builder in(String pool) {
        return byPool.computeIfAbsent(pool, _ -> Change.newBuilder());
    }

    public void file(Change signature, CatalogDraft draft, RequestTally tally, NodeCensus census) {
        unlistedByPool.forEach((pool, units) -> in(pool).addItemsBuilder()
                .setSubject(Subject.UNIT)
                .setColumn("unlisted_units")
                .setAfter(units.toString()));
        addedByPool.forEach(
                (kind, pools) -> pools.forEach((pool, ratings) -> in(pool).addAllItems(ratings.items(kind))));
        if (unlistedChanges > 0) {
            tally.warn(
                    "the record of changes only counts the last %d changed units. To have each listed, use smaller tables"
                            .formatted(unlistedChanges));
        }
        if (!byPool.isEmpty()) {
            draft.base().directory().poolRows().forEach(pool -> dropLogged(pool, draft, census));
        }
        byPool.forEach((name, change) -> {
            PoolRow.Builder pool = draft.pool(name);
            if (pool.getChangesList().stream()
                            .mapToInt(Change::getSerializedSize)
                            .sum()
                    > MAX_WAITING_BYTES) {
                throw RequestTally.refusal(
                        0,
                        "pool " + name + " has yet to take many earlier changes into its record. Bring it back first.");
            }
            pool.setDefinitionVersion(draft.version())
                    .addChanges(change.mergeFrom(signature).setVersion(draft.version()));
        });
    }

    /** What any replica has applied is committed. */
    private static void dropLogged(PoolRow pool, CatalogDraft draft, NodeCensus census) {
        if (pool.getChangesCount() > 0) {
            long logged = census.latest(pool)
                    .mapToLong(ReplicaReport::getEnrolmentVersion)
                    .max()
                    .orElse(0);
            List<Change> waiting = pool.getChangesList().stream()
                    .filter(change -> change.getVersion() > logged)
                    .toList();
            if (waiting.size() < pool.getChangesCount()) {
                draft.pool(pool.getSettings().getName()).clearChanges().addAllChanges(waiting);
            }
        }
    }
}
