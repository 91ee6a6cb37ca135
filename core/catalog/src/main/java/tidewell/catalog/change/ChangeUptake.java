package tidewell.catalog.change;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.Founding;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.Poll;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.ReplicaReport;
import tidewell.protocol.LogIds;
import tidewell.protocol.Shards;

/**
 * Who must have a change before it is confirmed. Pools and nodes go on without the catalog, by what they last heard, so
 * the catalog's own log is not enough.
 *
 * @param versionByPool the definition that each pool's log must have
 * @param nodes those whose copies must reach {@code version}
 * @param witnessVersion the one whose nodes most of the catalog's members must have in their {@code Witness}, or 0
 */
public record ChangeUptake(
        Map<String, Long> versionByPool, List<Integer> nodes, long version, long witnessVersion, long patienceMillis) {
    public static final ChangeUptake NONE = new ChangeUptake(Map.of(), List.of(), 0, 0, 0);

    /** Longer than a failover. */
    public static final long PATIENCE_MILLIS = 6_000;

    /** A large pool needs more, to fetch and log its units. */
    private static final int SLOTS_PER_MILLI = 25;

    public static ChangeUptake of(CatalogDraft draft, NodeCensus census) {
        Directory next = draft.directory();
        List<Integer> copies = copiesBesideAnOnlyMember(draft, census);
        var versions = new TreeMap<String, Long>();
        long slots = 0;
        var names = new TreeSet<>(draft.concerned());
        if (!copies.isEmpty()) {
            draft.changedPools().stream()
                    .filter(name -> !awaitsItsRecord(next.poolRow(name).orElseThrow(), census))
                    .forEach(names::add);
        }
        for (String name : names) {
            PoolRow pool = next.poolRow(name).orElseThrow();
            if (maySteer(pool) || !copies.isEmpty()) {
                versions.put(name, pool.getDefinitionVersion());
                slots = Math.max(slots, pool.getSlots());
            }
        }
        draft.unconfirmable().forEach(name -> versions.put(name, Long.MAX_VALUE));
        long version = draft.versionForAllNodes();
        return new ChangeUptake(
                versions,
                version > 0 ? readers(next, census) : copies,
                copies.isEmpty() ? version : next.version(),
                draft.versionForWitnesses(),
                PATIENCE_MILLIS + slots / SLOTS_PER_MILLI);
    }

    /** A log that is being restored takes no change until it has its record, which comes after the change. */
    private static boolean awaitsItsRecord(PoolRow pool, NodeCensus census) {
        return census.latest(pool).anyMatch(ReplicaReport::getLost)
                || (pool.getFounding() != Founding.FOUNDED && pool.getSettings().getRecordedLogsCount() > 0);
    }

    /** A catalog with one member is on one disk. Should that be lost, it is rebuilt from the other nodes' copies and logs. A change of nodes has its witnesses. */
    private static List<Integer> copiesBesideAnOnlyMember(CatalogDraft draft, NodeCensus census) {
        Directory before = draft.base().directory();
        if (before.seats().size() > 1
                || draft.versionForWitnesses() > 0
                || draft.changedPools().isEmpty()) {
            return List.of();
        }
        return readers(before, census).stream()
                .filter(node -> !before.seats().contains(node))
                .toList();
    }

    /** That no founding has been heard of shows nothing. Only logs that await their ids are sure to take this change first. */
    private static boolean maySteer(PoolRow pool) {
        return pool.getFounding() == Founding.FOUNDED
                || !IntStream.range(Shards.NONE, pool.getSettings().getShardsCount())
                        .allMatch(log -> LogIds.isAwaited(pool.getSettings(), log));
    }

    /** Why the change must not even be stored: those who miss it would do what cannot be put right later. */
    public static Optional<String> obstacle(CatalogDraft draft, NodeCensus census) {
        List<Integer> silent = readers(draft.base().directory(), census).stream()
                .filter(node -> !census.heard(node))
                .toList();
        if (draft.versionForAllNodes() == draft.version() && !silent.isEmpty()) {
            return Optional.of("every node reads targets by offtake_positive and common_address, and nodes " + silent
                    + " are silent. Nothing was changed. Start or remove them first.");
        }
        return unheard(draft.withNewOwners(), "whose record would go on naming the former owners", draft, census)
                .or(() -> unheard(draft.withNewSigns(), "which may have taken a target", draft, census));
    }

    private static Optional<String> unheard(Set<String> pools, String harm, CatalogDraft draft, NodeCensus census) {
        return pools.stream()
                .filter(name -> draft.base()
                        .directory()
                        .poolRow(name)
                        .filter(pool -> maySteer(pool) && !census.hearsCoordinator(pool))
                        .isPresent())
                .findFirst()
                .map(name ->
                        "the catalog hears no coordinator of pool %s, %s. Nothing was changed. Try again once it has one."
                                .formatted(name, harm));
    }

    /** Once every node has a change of sign or address, a repeat of it waits for none. */
    public static void noteSpread(CatalogDraft draft, NodeCensus census) {
        Directory directory = draft.base().directory();
        for (PoolRow pool : directory.poolRows()) {
            if (pool.getUnspreadVersion() > 0
                    && behind(readers(directory, census), pool.getUnspreadVersion(), census)
                            .isEmpty()) {
                draft.pool(pool.getSettings().getName()).clearUnspreadVersion();
            }
        }
    }

    /** The nodes that take targets. One that is silent and being removed is taken for gone. */
    private static List<Integer> readers(Directory directory, NodeCensus census) {
        return directory.nodeRows().stream()
                .filter(node -> node.getState() != NodeRow.State.LEAVING || census.heard(node.getId()))
                .map(NodeRow::getId)
                .toList();
    }

    private static List<Integer> behind(List<Integer> nodes, long version, NodeCensus census) {
        return nodes.stream()
                .filter(node -> census.polls()
                                .getOrDefault(node, Poll.getDefaultInstance())
                                .getVersion()
                        < version)
                .toList();
    }

    public boolean isNone() {
        return versionByPool.isEmpty() && nodes.isEmpty() && witnessVersion == 0;
    }

    /** Those who have not shown that they have it, in words. */
    public Optional<String> lacking(Directory directory, NodeCensus census) {
        List<String> pools = versionByPool.entrySet().stream()
                .filter(wanted -> !logged(directory.poolRow(wanted.getKey()).orElseThrow(), wanted.getValue(), census))
                .map(Map.Entry::getKey)
                .toList();
        List<Integer> behind = Stream.concat(
                        behind(nodes, version, census).stream(), lackingWitnesses(directory, census).stream())
                .distinct()
                .toList();
        return pools.isEmpty()
                ? Optional.of("nodes " + behind).filter(_ -> !behind.isEmpty())
                : Optional.of("pools " + pools);
    }

    /** Empty once they are a minority of the members. */
    private List<Integer> lackingWitnesses(Directory directory, NodeCensus census) {
        List<Integer> lacking = directory.seats().stream()
                .filter(node -> {
                    Poll poll = census.polls().getOrDefault(node, Poll.getDefaultInstance());
                    return witnessVersion > 0 && (poll.getVersion() < witnessVersion || poll.getWitnessUnwritten());
                })
                .toList();
        return 2 * lacking.size() < directory.seats().size() ? List.of() : lacking;
    }

    /** What any replica has applied is committed. That of a pool speaks for its shards too. No listing may still call it pending. */
    public static boolean logged(PoolRow pool, long version, NodeCensus census) {
        return census.latest(pool).anyMatch(report -> report.getEnrolmentVersion() >= version)
                && EffectiveDates.isDone(pool, version);
    }
}
