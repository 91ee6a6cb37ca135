package tidewell.catalog.edit;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.change.RecordedChanges;
import tidewell.catalog.change.RequestTally;
import tidewell.catalog.directory.CatalogCodec;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.directory.Placement;
import tidewell.catalog.directory.UnitRows;
import tidewell.catalog.placement.FounderChooser;
import tidewell.catalog.placement.LogMarks;
import tidewell.catalog.placement.NodeLoads;
import tidewell.catalog.wire.FoundUnit;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.PoolEdits;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.UnitRow;
import tidewell.common.Names;
import tidewell.common.Replicas;
import tidewell.protocol.AddedRatings;
import tidewell.protocol.BackupMarks;
import tidewell.protocol.Reverts;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Change;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;
import tidewell.protocol.saved.SavedFleet;
import tidewell.protocol.saved.SavedPool;

/**
 * Loads a backup's pools and units, as they were and by no rule of today's. A pool that has units keeps all that the
 * catalog has of it, which must be no older than the backup. Each log with a record is marked, and so takes no target until
 * its segments are back.
 */
final class FleetRestorer {
    /** Weakest first. While a unit is on a move no other slot has its name, so one that does was saved at another time. */
    private enum Claim {
        MOVING,
        RETIRED,
        SERVING;

        static Claim of(UnitRow row) {
            if (row.hasTransfer()) {
                return MOVING;
            }
            return CatalogDraft.retired(row) ? RETIRED : SERVING;
        }
    }

    /** @param labelled the saved row that has its labels. One that was made from a roster has none, but the unit's former may */
    private record Slot(String pool, int number, Claim claim, int moves, Optional<ByteString> labelled) {
        /** Moves were not always counted, so no count takes a unit out of service. */
        static final Comparator<Slot> WEAKEST_FIRST = Comparator.comparing((Slot slot) -> slot.claim == Claim.SERVING)
                .thenComparingInt(Slot::moves)
                .thenComparing(Slot::claim);

        Slot over(Slot weaker) {
            return new Slot(pool, number, claim, moves, labelled.or(weaker::labelled));
        }
    }

    private final CatalogDraft draft;
    private final RequestTally tally;
    private final NodeCensus census;
    private final int defaultReplicas;
    private final Directory before;
    private final Set<Integer> homes;

    FleetRestorer(CatalogDraft draft, RequestTally tally, int defaultReplicas, NodeCensus census) {
        this.draft = draft;
        this.tally = tally;
        this.census = census;
        this.defaultReplicas = defaultReplicas;
        before = draft.base().directory();
        homes = before.nodeRows().stream()
                .filter(Directory::stays)
                .map(NodeRow::getId)
                .collect(Collectors.toSet());
    }

    void apply(SavedFleet fleet) {
        var taken = new ArrayList<SavedPool>();
        for (SavedPool pool : fleet.getPoolsList()) {
            conflict(pool)
                    .or(() -> otherSpelling(pool, taken))
                    .ifPresentOrElse(
                            conflict -> tally.outcome().putRefusedPools(name(pool), conflict), () -> taken.add(pool));
        }
        List<SavedPool> filled = taken.stream().filter(this::isToBeFilled).toList();
        create(filled.stream()
                .filter(pool -> before.poolRow(name(pool)).isEmpty())
                .toList());
        filled.forEach(this::define);
        placeShards();
        enrol(filled);
        for (SavedPool pool : taken) {
            PoolSettings saved = pool.getSettings();
            // Releases up to 0.7.0 made no such marks, and only a restored log needs them.
            before.poolRow(name(pool)).stream()
                    .flatMap(kept -> draft.base().units(kept, 0))
                    .forEach(found ->
                            draft.markFormerSlot(name(pool), found.getRow().getUnit()));
            if (!filled.contains(pool) && saved.getRecordedLogsCount() > 0) {
                takeStatedTimes(pool);
                markLoadsLeft(pool);
            }
            if (!filled.contains(pool) && saved.getRecordedLogsList().contains(Shards.NONE)) {
                noteLeavers(pool, fleet.getSavedUs());
            }
            saved.getRecordedLogsList().forEach(log -> LogMarks.mark(draft, name(pool), log));
            if (saved.getRecordedLogsList().contains(Shards.NONE) || filled.contains(pool)) {
                endPrequalification(name(pool), pool.getOrigin().getSavedUs() / 1_000_000);
            }
            if (saved.getRecordedLogsCount() > 0 || filled.contains(pool)) {
                leapTo(name(pool), saved.getLeap());
            }
        }
    }

    /** The lost logs may have been waiting for the loads of the slots that are being left, or were retired since the backup. */
    private void markLoadsLeft(SavedPool saved) {
        var idle = new BitSet();
        rows(saved)
                .filter(row -> CatalogDraft.retired(row) && !row.hasTransfer())
                .map(UnitRow::getUnit)
                .filter(unit -> !unit.getMoving())
                .forEach(unit -> idle.set(unit.getSlot()));
        for (UnitRow row :
                draft.units(before.poolRow(name(saved)).orElseThrow()).toList()) {
            Unit unit = row.getUnit();
            boolean left = row.hasTransfer()
                    || (!idle.get(unit.getSlot()) && !row.getSuperseded() && Reverts.mayOutlastRetirement(unit));
            if (left != unit.getMoving()) {
                draft.rewrite(
                        name(saved),
                        row.toBuilder()
                                .setUnit(unit.toBuilder().setMoving(left))
                                .build());
            }
        }
    }

    /** The lost logs had these from the agents, which may have died since. */
    private void takeStatedTimes(SavedPool saved) {
        rows(saved).map(UnitRow::getUnit).filter(Unit::hasStated).forEach(unit -> {
            UnitRow.Builder row = draft.unit(name(saved), unit.getSlot()).toBuilder();
            if (!row.getSuperseded() && !row.getUnit().getStated().equals(unit.getStated())) {
                row.getUnitBuilder().setStated(unit.getStated());
                draft.rewrite(name(saved), row.build());
            }
        });
    }

    /** The record goes back to the backup's, whose figures would pass for those of today's fleet. */
    private void noteLeavers(SavedPool saved, long askedMicros) {
        // The rest of a restore is not listed.
        var changes = new RecordedChanges();
        rows(saved).map(UnitRow::getUnit).forEach(then -> {
            AddedRatings since = AddedRatings.by(
                            draft.unit(name(saved), then.getSlot()).getUnit())
                    .plus(AddedRatings.by(then).negated());
            changes.added(
                    name(saved),
                    AddedRatings.Kind.CHANGED,
                    new AddedRatings(Math.min(0, since.dischargeWatts()), Math.min(0, since.chargeWatts())));
        });
        changes.file(
                Change.newBuilder().setBy("a restore").setAskedUs(askedMicros).build(), draft, tally, census);
    }

    /** The record names units and shards by number, so the pool must have given out none in another way. */
    private Optional<String> conflict(SavedPool saved) {
        Optional<PoolRow> found = before.poolRow(name(saved));
        if (found.isEmpty()) {
            return Names.poolProblem(name(saved))
                    .or(() -> before.pools().stream()
                            .map(Placement::pool)
                            .filter(name(saved)::equalsIgnoreCase)
                            .findAny()
                            .map(other -> "this cluster has a pool " + other
                                    + ", which differs from it only in letter case: restore into a new cluster"));
        }
        PoolRow pool = found.get();
        boolean empty = pool.getSlots() == 0;
        List<String> shards = shape(pool.getSettings());
        List<String> savedShards = shape(saved.getSettings());
        if (!startsWith(shards, savedShards) && !(empty && startsWith(savedShards, shards))) {
            return Optional.of("it has other shards on this cluster than in the backup: restore into a new cluster");
        }
        if (!isToBeFilled(saved) && BackupMarks.mayKnowMore(saved.getOrigin(), pool.getFilledFrom())) {
            return Optional.of(
                    "it has its settings and units from a restore of an older backup: restore into a new cluster");
        }
        List<String> names = draft.base()
                .units(pool, 0)
                .map(unit -> unit.getRow().getUnit().getName())
                .toList();
        if (!empty
                && !startsWith(
                        names, rows(saved).map(row -> row.getUnit().getName()).toList())) {
            return Optional.of("it has other units on this cluster than in the backup: restore into a new cluster");
        }
        return Optional.empty();
    }

    /** A folder keeps the pools that its cluster no longer has. */
    private static Optional<String> otherSpelling(SavedPool saved, List<SavedPool> taken) {
        return taken.stream()
                .map(FleetRestorer::name)
                .filter(name(saved)::equalsIgnoreCase)
                .findAny()
                .map(
                        other -> "the backup also has a pool " + other
                                + ", which differs from it only in letter case. To have this one instead, create it in a new cluster and restore there");
    }

    private static List<String> shape(PoolSettings settings) {
        return settings.getShardsList().stream()
                .map(shard -> shard.getResidue() + "/" + shard.getModulus())
                .toList();
    }

    private static boolean startsWith(List<String> list, List<String> start) {
        return list.size() >= start.size() && list.subList(0, start.size()).equals(start);
    }

    private boolean isToBeFilled(SavedPool saved) {
        return before.poolRow(name(saved))
                .map(pool -> pool.getSlots() == 0 && saved.getSlotsCount() > 0)
                .orElse(true);
    }

    private void create(List<SavedPool> pools) {
        var addresses = before.poolRows().stream()
                .map(PoolRow::getCommonAddress)
                .collect(Collectors.toCollection(HashSet::new));
        var edits = PoolEdits.newBuilder();
        int least = Replicas.leastOn(homes.size());
        for (SavedPool pool : pools) {
            var edit = edits.addEditsBuilder().addGiven(PoolSettings.SOLD_W_FIELD_NUMBER);
            edit.getSettingsBuilder()
                    .setName(name(pool))
                    .setSoldW(pool.getSettings().getSoldW());
            if (pool.getReplicas() > homes.size()) {
                tally.warn("pool %s had %d replicas, and there are only %d nodes"
                        .formatted(name(pool), pool.getReplicas(), homes.size()));
                edit.setReplicas(Math.max(least, Directory.largestOddUpTo(homes.size())));
            } else if (pool.getReplicas() > 0) {
                edit.setReplicas(Math.max(least, pool.getReplicas()));
            }
            if (pool.getCommonAddress() > 0 && addresses.add(pool.getCommonAddress())) {
                edit.setCommonAddress(pool.getCommonAddress());
            } else if (pool.getCommonAddress() > 0) {
                tally.warn("pool %s gets a new common_address, since another pool has %d"
                        .formatted(name(pool), pool.getCommonAddress()));
            }
        }
        new PoolEditor(draft, tally, defaultReplicas, census)
                .apply(edits.setOverBackup(true).build());
    }

    private void define(SavedPool saved) {
        PoolRow.Builder pool = draft.pool(name(saved));
        PoolSettings present = pool.getSettings();
        long leap = Math.max(present.getLeap(), saved.getSettings().getLeap());
        boolean turned = draft.base()
                .directory()
                .poolRow(name(saved))
                .filter(old -> old.getSettings().getOfftakePositive()
                        != saved.getSettings().getOfftakePositive())
                .isPresent();
        var settings = saved.getSettings().toBuilder()
                .setLeap(leap)
                .setReadingChanges(Math.max(
                        present.getReadingChanges() + (turned ? 1 : 0),
                        saved.getSettings().getReadingChanges()))
                .clearLogIds()
                .addAllLogIds(present.getLogIdsList())
                .clearRecordedLogs()
                .addAllRecordedLogs(present.getRecordedLogsList());
        // No command of the old logs is in force, so a split ends here. All their epochs lie below the leap.
        settings.getShardsBuilderList().stream()
                .filter(shard -> shard.getStage() != Shard.Stage.OWNING)
                .forEach(shard -> shard.setStage(Shard.Stage.OWNING)
                        .setAfterEpoch(shard.getAfterEpoch() > 0 ? shard.getAfterEpoch() : leap));
        pool.clearSettingChanges();
        saved.getSinceUsMap().forEach((column, micros) -> {
            if (!column.equals("common_address") || pool.getCommonAddress() == saved.getCommonAddress()) {
                pool.addSettingChangesBuilder()
                        .setColumn(column)
                        .getChangeBuilder()
                        .setFromUs(micros);
            }
        });
        present.getShardsList().stream().skip(settings.getShardsCount()).forEach(settings::addShards);
        pool.setSettings(settings)
                .setFilledFrom(saved.getOrigin().toBuilder().setLeap(leap))
                .setWantedShards(Math.max(pool.getWantedShards(), saved.getWantedShards()))
                .setDefinitionVersion(draft.version())
                .setSplitVersion(draft.version());
    }

    /** It may have been stopped since, and nobody is watching it now. Its record ends with the backup in any case. */
    private void endPrequalification(String name, long savedSecond) {
        PoolRow.Builder pool = draft.pool(name);
        if (pool.getSettings().getPrequalification().getUntilS() > savedSecond) {
            pool.setDefinitionVersion(draft.version())
                    .getSettingsBuilder()
                    .getPrequalificationBuilder()
                    .setUntilS(savedSecond)
                    .setStopped(true);
            tally.warn(
                    "pool %s had a test that was not over when the backup was taken. It is ended: run `tidewell prequalify` again if it is still needed"
                            .formatted(name));
        }
    }

    private void placeShards() {
        Directory defined = draft.directory();
        var loads = new NodeLoads(defined);
        for (PoolRow log : defined.poolRows()) {
            if (log.getFoundersCount() == 0) {
                var row = draft.pool(log.getSettings().getName()).setLayoutVersion(draft.version());
                FounderChooser.placeRestored(draft, row, defined, loads, census);
            }
        }
    }

    private void enrol(List<SavedPool> pools) {
        Map<String, Slot> holders = holders(pools);
        Directory defined = draft.directory();
        for (SavedPool pool : pools) {
            var lastSlots = new HashMap<String, Integer>();
            rows(pool).forEach(saved -> {
                int number = draft.pool(name(pool)).getSlots();
                var row = saved.toBuilder();
                // A backup that was taken without the catalog ties no slot to another.
                Optional.ofNullable(lastSlots.put(saved.getUnit().getName(), number))
                        .ifPresent(row.getUnitBuilder()::setFormerSlot);
                Unit unit = row.getUnit();
                Slot holder = holders.get(unit.getName());
                row.getUnitBuilder().setSlot(number);
                if (row.getSale().getPendingVersion() > 0) {
                    // Its version was another catalog's. The new log takes it with its first definition.
                    row.clearSale();
                }
                if (holder == null || !holder.pool().equals(name(pool)) || holder.number() != number) {
                    row = UnitRows.superseded(row.build());
                } else if (row.hasTransfer()
                        && defined.poolRow(row.getTransfer().getPool()).isEmpty()) {
                    tally.warn("unit %s stays retired: it was moving to pool %s, which is not restored"
                            .formatted(unit.getName(), row.getTransfer().getPool()));
                    row.clearTransfer().getUnitBuilder().clearMoving();
                } else if (row.hasTransfer()) {
                    row.getTransferBuilder().setVersion(draft.version());
                    row.getUnitBuilder().setMoving(true);
                }
                if (holder != null && !row.getSuperseded() && !LabelHistory.hasAny(row)) {
                    UnitRow former = CatalogCodec.decode(
                            UnitRow.parser(), holder.labelled().orElse(ByteString.EMPTY));
                    row.putAllLabels(former.getLabelsMap()).addAllFormerLabels(former.getFormerLabelsList());
                }
                draft.enrol(name(pool), unit);
                draft.rewrite(name(pool), row.build());
            });
        }
    }

    /**
     * The one slot that each name has. Pools that were saved at different times may each claim it, and the tables of
     * earlier releases do not tell a unit that was retired from one that moved on.
     */
    private Map<String, Slot> holders(List<SavedPool> pools) {
        var holders = new HashMap<String, Slot>();
        for (SavedPool pool : pools) {
            for (int number = 0; number < pool.getSlotsCount(); number++) {
                UnitRow row = CatalogCodec.decode(UnitRow.parser(), pool.getSlots(number));
                if (!row.getSuperseded()) {
                    holders.merge(
                            row.getUnit().getName(),
                            new Slot(
                                    name(pool),
                                    number,
                                    Claim.of(row),
                                    UnitRows.moves(row),
                                    Optional.of(pool.getSlots(number)).filter(_ -> LabelHistory.hasAny(row))),
                            (first, later) -> Slot.WEAKEST_FIRST.compare(first, later) > 0
                                    ? first.over(later)
                                    : later.over(first));
                }
            }
        }
        draft.base()
                .units()
                .map(FoundUnit::getRow)
                .filter(row -> !row.getSuperseded())
                .forEach(row -> holders.remove(row.getUnit().getName()));
        return holders;
    }

    /** Layouts count from a log's leap, and units keep the highest. So all of a pool's logs leap alike. */
    private void leapTo(String name, long leap) {
        PoolRow.Builder pool = draft.pool(name);
        if (pool.getSettings().getLeap() < leap) {
            pool.setDefinitionVersion(draft.version()).getSettingsBuilder().setLeap(leap);
        }
    }

    private static Stream<UnitRow> rows(SavedPool pool) {
        return pool.getSlotsList().stream().map(bytes -> CatalogCodec.decode(UnitRow.parser(), bytes));
    }

    private static String name(SavedPool pool) {
        return pool.getSettings().getName();
    }
}
