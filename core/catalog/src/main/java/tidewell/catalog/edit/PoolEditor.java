package tidewell.catalog.edit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.change.EffectiveDates;
import tidewell.catalog.change.RequestTally;
import tidewell.catalog.change.RowDifferences;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.directory.PoolSetting;
import tidewell.catalog.directory.ShardTree;
import tidewell.catalog.placement.FounderChooser;
import tidewell.catalog.placement.LogMarks;
import tidewell.catalog.placement.NodeLoads;
import tidewell.catalog.placement.ShardSplitter;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.PoolEdit;
import tidewell.catalog.wire.PoolEdits;
import tidewell.catalog.wire.PoolRow;
import tidewell.common.InputException;
import tidewell.common.Numbers;
import tidewell.common.Replicas;
import tidewell.protocol.EnergySchedule;
import tidewell.protocol.Pools;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Change.Item.Subject;
import tidewell.protocol.log.PoolSettings;

/** Creates and places pools, and changes their settings. */
final class PoolEditor {
    private final CatalogDraft draft;
    private final RequestTally tally;
    private final int defaultReplicas;
    private final Directory directory;
    private final Set<Integer> homes;
    private final NodeCensus census;

    /** A pool's name is also its folder's, and some file systems ignore letter case. */
    private final Map<String, String> spellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    PoolEditor(CatalogDraft draft, RequestTally tally, int defaultReplicas, NodeCensus census) {
        this.draft = draft;
        this.tally = tally;
        this.defaultReplicas = defaultReplicas;
        this.census = census;
        directory = draft.base().directory();
        homes = directory.nodeRows().stream()
                .filter(Directory::stays)
                .map(NodeRow::getId)
                .collect(Collectors.toSet());
        directory.pools().forEach(pool -> spellings.put(pool.pool(), pool.pool()));
    }

    void apply(PoolEdits request) {
        List<PoolEdit> edits = request.getEditsList();
        var lines = new HashMap<String, Integer>();
        var created = new ArrayList<PoolRow.Builder>();
        if (request.getFromFile()) {
            refuseNumbers(edits);
        }
        for (var edit : edits) {
            String name = edit.getSettings().getName();
            Integer earlier = lines.put(name, edit.getLine());
            if (earlier != null) {
                throw refusal(edit, "is a duplicate of line " + earlier + ". List each pool once.");
            }
            directory
                    .poolRow(name)
                    .ifPresentOrElse(pool -> change(pool, edit, request), () -> created.add(create(edit)));
        }
        if (spellings.size() > tidewell.common.PoolRow.MAX_POOLS) {
            throw RequestTally.refusal(0, "a cluster holds at most " + tidewell.common.PoolRow.MAX_POOLS + " pools.");
        }
        // Any later pool may be one that the backup lacked, so a restore's leap passes on to them all.
        long leap = directory.poolRows().stream()
                .mapToLong(pool -> pool.getSettings().getLeap())
                .reduce(request.getLeap(), Math::max);
        created.forEach(pool -> pool.getSettingsBuilder().setLeap(leap));
        // A restore learns how far a pool's logs leap only once they have their records, and before it enrols any unit.
        edits.stream()
                .flatMap(edit -> directory.poolRow(edit.getSettings().getName()).stream())
                .filter(pool -> pool.getSlots() == 0 || request.getLostEntries())
                .filter(pool -> pool.getSettings().getLeap() < request.getLeap())
                .forEach(pool -> draft.pool(pool.getSettings().getName())
                        .setDefinitionVersion(draft.version())
                        .getSettingsBuilder()
                        .setLeap(request.getLeap()));
        address(edits, created);
        created.forEach(this::noteCreated);
        place(withShards(edits, created), request.getOverBackup());
    }

    private void refuseNumbers(List<PoolEdit> edits) {
        var names = new SpellingCheck();
        edits.forEach(edit -> names.requested(edit.getSettings().getName(), edit.getLine()));
        directory.pools().forEach(pool -> names.enrolled(pool.pool(), true));
        names.refuseNumbers();
    }

    private void noteCreated(PoolRow.Builder pool) {
        var values = new RowDifferences();
        for (var setting : PoolSetting.values()) {
            values.note(setting.column(), "", setting.textIn(pool.getSettings()));
        }
        values.note("replicas", 0, pool.getWantedReplicas())
                .note("common_address", 0, pool.getCommonAddress())
                .note("shards", 0, pool.getWantedShards());
        tally.recorded().note(pool.getSettings().getName(), Subject.SETTINGS, "", values.fromNothing());
    }

    private PoolRow.Builder create(PoolEdit edit) {
        String name = edit.getSettings().getName();
        String other = spellings.put(name, name);
        if (other != null) {
            throw refusal(
                    edit,
                    "differs from pool " + other + " only in letter case. Spell them alike, or choose another name.");
        }
        if (!PoolSetting.SOLD_KW.givenIn(edit)) {
            throw refusal(edit, "does not exist. Correct the name, or give sold_kw to create it.");
        }
        int possible = Math.max(
                Replicas.leastOn(homes.size()),
                defaultReplicas <= homes.size() ? defaultReplicas : Directory.largestOddUpTo(homes.size()));
        if (!edit.hasReplicas() && possible < defaultReplicas) {
            tally.warn("pool %s has %d of the usual %d replicas, for lack of nodes"
                    .formatted(name, possible, defaultReplicas));
        }
        return draft.pool(name)
                .setSettings(merged(Pools.defaults(name, 0), edit))
                .setWantedReplicas(replicas(edit, possible))
                .setCommonAddress(edit.getCommonAddress())
                .setWantedShards(edit.getShards())
                .setDefinitionVersion(draft.version())
                .setLayoutVersion(draft.version());
    }

    /** New pools that name no common address take the lowest free ones, in the order of their rows. */
    private void address(List<PoolEdit> edits, List<PoolRow.Builder> created) {
        var holders = new HashMap<Integer, List<String>>();
        draft.directory()
                .poolRows()
                .forEach(pool -> holders.computeIfAbsent(pool.getCommonAddress(), _ -> new ArrayList<>())
                        .add(pool.getSettings().getName()));
        for (var edit : edits) {
            var sharing = holders.getOrDefault(edit.getCommonAddress(), List.of());
            if (edit.hasCommonAddress() && sharing.size() > 1) {
                throw refusal(
                        edit,
                        "would share common_address " + edit.getCommonAddress() + ": " + sharing
                                + ". Choose a free one.");
            }
        }
        var free = IntStream.iterate(1, address -> address + 1)
                .filter(address -> !holders.containsKey(address))
                .iterator();
        created.stream()
                .filter(pool -> pool.getCommonAddress() == 0)
                .forEach(pool -> pool.setCommonAddress(free.nextInt()));
    }

    /** A pool that is known to become large is split before it has any unit, which spares it the handing over. */
    private List<PoolRow.Builder> withShards(List<PoolEdit> edits, List<PoolRow.Builder> created) {
        var groups = new ArrayList<>(created);
        Directory edited = draft.directory();
        for (var edit : edits) {
            PoolRow pool = edited.poolRow(edit.getSettings().getName()).orElseThrow();
            int children = ShardSplitter.childrenDue(new ShardTree(pool));
            if (children > 1 && !census.allowsSplit(pool, directory)) {
                tally.warn("pool %s gets its shards once every node runs"
                        .formatted(pool.getSettings().getName()));
            } else if (children > 1 && pool.getSlots() == 0) {
                groups.addAll(ShardSplitter.split(draft, pool.getSettings().getName(), children));
            }
        }
        return groups;
    }

    private void place(List<PoolRow.Builder> created, boolean restored) {
        var loads = new NodeLoads(directory);
        created.sort(Comparator.comparingLong(NodeLoads::weight).reversed());
        for (var pool : created) {
            var nodes = restored
                    ? FounderChooser.placeRestored(draft, pool, directory, loads, census)
                    : FounderChooser.place(draft, pool, directory, loads, census);
            if (nodes.stream().anyMatch(census::absent)) {
                tally.warn("pool %s starts only once all of nodes %s run"
                        .formatted(pool.getSettings().getName(), nodes));
            }
            if (!pool.getSettings().hasShard()) {
                tally.changed("created", () -> "create " + pool.getSettings().getName() + " on nodes " + nodes);
            }
        }
    }

    private void change(PoolRow pool, PoolEdit edit, PoolEdits request) {
        var old = pool.getSettings();

        // A damaged log takes nothing until this is done.
        if (!request.getLostEntries()) {
            draft.concerns(old.getName());
        }
        var settings = merged(old, edit);
        int rampMillis = EnergySchedule.rampMillis(settings);
        if (rampMillis != EnergySchedule.rampMillis(old)) {
            settings = merged(EnergySchedule.withRamp(old, rampMillis, request.getAskedUs() / 1_000_000), edit);
        }
        long loadedWatts = ScheduleEditor.largestWatts(old.getSchedule(), request.getAskedUs() / 1_000_000);
        boolean oversold = settings.getSoldW() < Math.min(old.getSoldW(), loadedWatts);
        if (oversold && request.getOverBackup()) {
            settings = ScheduleEditor.withinSoldPower(settings, request.getAskedUs() / 1_000_000);
            tally.warn("the backup's awards and trades of pool %s are cut to today's sold_kw: load today's"
                    .formatted(old.getName()));
        } else if (oversold) {
            throw refusal(
                    edit,
                    "has an award or a trade of %s kW to come, which is more than this sold_kw. Lower those first: see `tidewell schedule list`."
                            .formatted(Numbers.plain(loadedWatts / 1e3)));
        }
        int replicas = replicas(edit, pool.getWantedReplicas());
        var differences = new RowDifferences();
        for (var setting : PoolSetting.values()) {
            differences.note(setting.column(), setting.textIn(old), setting.textIn(settings));
        }
        differences.note("replicas", pool.getWantedReplicas(), replicas);
        int address = edit.hasCommonAddress() ? edit.getCommonAddress() : pool.getCommonAddress();
        differences.note("common_address", pool.getCommonAddress(), address);
        int shards = Directory.shardCount(pool);
        int present = new ShardTree(pool).buckets();
        if (Math.ceilDiv(edit.getShards(), present) * present > Shards.MAX_AT_ONCE) {
            throw refusal(
                    edit,
                    "has %d shards, which are all split alike, into %d at most in all. Ask for %d or fewer."
                            .formatted(present, Shards.MAX_AT_ONCE, Shards.MAX_AT_ONCE / present * present));
        }
        differences.note("shards", shards, Math.max(shards, edit.getShards()));
        boolean turns = settings.getOfftakePositive() != old.getOfftakePositive();
        // A backup may be from before the sign was settled.
        if (turns && !request.getOverBackup()) {
            if (LogMarks.hasRecord(pool, census)) {
                throw refusal(
                        edit,
                        "has taken a target, so its offtake_positive is fixed. Have the operator's link turn the sign, or move the units to a new pool.");
            }
            draft.turnsSign(old.getName());
        }
        if (address != pool.getCommonAddress() || turns) {
            settings = settings.toBuilder()
                    .setReadingChanges(old.getReadingChanges() + 1)
                    .build();
            draft.pool(old.getName()).setUnspreadVersion(draft.version());
            draft.concernsAllNodes(draft.version());
        } else if (edit.hasCommonAddress() || PoolSetting.OFFTAKE_POSITIVE.givenIn(edit)) {
            draft.concernsAllNodes(pool.getUnspreadVersion());
        }
        if (differences.none()) {
            tally.unchanged();
            return;
        }
        var changed = draft.pool(old.getName()).setWantedReplicas(replicas).setCommonAddress(address);
        if (edit.getShards() > shards) {
            changed.setWantedShards(edit.getShards());
        }
        if (!settings.equals(old)) {
            changed.setSettings(settings).setDefinitionVersion(draft.version());
        }
        for (var dated : List.of(PoolSetting.OFFTAKE_POSITIVE, PoolSetting.KEEP_TARGET_MS)) {
            if (!dated.in(old).equals(dated.in(settings))) {
                EffectiveDates.setting(changed, dated.column(), draft.version());
            }
        }
        if (address != pool.getCommonAddress()) {
            EffectiveDates.setting(changed, "common_address", draft.version());
        }
        tally.recorded().note(old.getName(), Subject.SETTINGS, "", differences);
        tally.changed("changed", () -> "change " + old.getName() + ": " + differences);
    }

    private static PoolSettings merged(PoolSettings old, PoolEdit edit) {
        var settings = old.toBuilder();
        for (var setting : PoolSetting.values()) {
            if (setting.givenIn(edit)) {
                setting.copy(edit.getSettings(), settings);
            }
        }
        PoolSetting.conflictIn(settings.build()).ifPresent(conflict -> {
            throw RequestTally.refusal(edit.getLine(), conflict);
        });
        return settings.build();
    }

    private int replicas(PoolEdit edit, int otherwise) {
        if (!edit.hasReplicas()) {
            return otherwise;
        }
        Replicas.problem(edit.getReplicas(), homes.size()).ifPresent(problem -> {
            throw refusal(edit, problem);
        });
        if (edit.getReplicas() > homes.size()) {
            throw refusal(
                    edit,
                    "cannot have %d replicas on %d nodes. Add nodes first."
                            .formatted(edit.getReplicas(), homes.size()));
        }
        return edit.getReplicas();
    }

    private static InputException refusal(PoolEdit edit, String cause) {
        return RequestTally.refusal(edit.getLine(), "pool " + edit.getSettings().getName() + " " + cause);
    }
}
