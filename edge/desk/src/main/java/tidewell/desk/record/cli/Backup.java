package tidewell.desk.record.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tidewell.common.TextFiles;
import tidewell.protocol.Reverts;
import tidewell.protocol.Shards;
import tidewell.protocol.saved.BackupMark;
import tidewell.protocol.saved.SavedPool;
import tidewell.protocol.saved.SavedSlot;
import tidewell.settlement.proof.AuditFailure;
import tidewell.settlement.proof.ChainAudit;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.proof.Extent;
import tidewell.settlement.proof.PoolAudit;
import tidewell.settlement.query.ChainEnd;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.wire.Contents;
import tidewell.settlement.wire.ShardHead;

/** One pool in a backup. {@code verify} and {@code restore} both read it here. */
record Backup(SegmentFolder folder, BackupList.Entry entry) {
    static final String OF_EARLIER_RELEASE =
            "it was saved by 0.4.0 or earlier: its schedule and shards are those of its last segment, and a unit that was being moved is retired";

    /**
     * By name. A folder of an earlier release has no list, and is taken for what its files say.
     *
     * @throws AuditFailure if there is no telling what the folder should hold
     */
    static List<Backup> allIn(Path root) throws IOException {
        Optional<BackupList> list = BackupList.read(root);
        var pools = new ArrayList<Backup>();
        if (list.isPresent()) {
            list.get()
                    .pools()
                    .forEach((name, entry) -> pools.add(new Backup(
                            new SegmentFolder(root.resolve(name)),
                            list.get().updating() ? entry.withCopies(new TreeMap<>()) : entry)));
            return pools;
        }
        for (SegmentFolder folder : BackupList.poolFolders(root)) {
            if (folder.highest() > 0 || isOfBackup(folder)) {
                pools.add(unlisted(folder));
            }
        }
        return pools;
    }

    /** Rather than a node's archive, or anything else. */
    static boolean isIn(Path root) throws IOException {
        return Files.exists(root.resolve(BackupList.FILE))
                || BackupList.poolFolders(root).stream().anyMatch(Backup::isOfBackup);
    }

    private static boolean isOfBackup(SegmentFolder folder) {
        return Stream.of(FleetTables.SETTINGS, FleetTables.UNITS, Checkpoint.FILE)
                .anyMatch(file -> Files.exists(folder.path().resolve(file)));
    }

    private static Backup unlisted(SegmentFolder folder) throws IOException {
        var logs = new TreeMap<String, Extent>();
        String problem = null;
        try {
            if (folder.highest() > 0) {
                logs.put(folder.path().getFileName().toString(), Extent.NOTHING.through(folder, folder.highest()));
                for (ShardHead shard : PoolRecord.shardHeads(Chain.in(folder))) {
                    logs.put(
                            shard.getName(),
                            Extent.NOTHING.through(folder.ofShard(shard.getName()), shard.getSegments()));
                }
                logs.values().removeIf(log -> log.segments() == 0);
            }
        } catch (DamageException damage) {
            problem = damage.getMessage();
        }
        return new Backup(
                folder, new BackupList.Entry(logs, null, null, 0, new TreeMap<>(), problem, OF_EARLIER_RELEASE));
    }

    String pool() {
        return folder.path().getFileName().toString();
    }

    SegmentFolder folderOf(String log) {
        return log.equals(pool()) ? folder : folder.ofShard(log);
    }

    SavedPool fleet() throws IOException {
        String hash = entry.fleet();
        if (hash != null) {
            return SavedPool.parseFrom(checked(BackupList.fleetFile(hash), hash));
        }
        if (entry.uncopied() != null && !FleetTables.areIn(folder.path())) {
            throw new AuditFailure("nothing of it was saved: " + entry.uncopied());
        }
        SavedPool fleet = FleetTables.read(
                folder.path(), FleetTables.logged(folder, entry.extent(pool()).segments()));
        checkSlots(fleet);
        return fleet;
    }

    /** A backup of 0.4.0 or earlier does not say when it was taken, so its last segment stands for that. */
    BackupMark mark(SavedPool fleet) throws IOException {
        var mark = BackupMark.newBuilder()
                .setSavedUs(entry.savedUs())
                .setFleetHash(Hash.of(fleet.toByteArray()).toString())
                .setLeap(fleet.getSettings().getLeap());
        long segments = entry.extent(pool()).segments();
        try {
            if (entry.savedUs() == 0 && segments > 0) {
                mark.setSavedUs(folder.open(segments).link().lastMicros());
            }
        } catch (DamageException _) {
            // The check of the record names it. Until then the backup counts as older than any other.
        }
        return mark.build();
    }

    /**
     * The catalog lacks what agents have stated of their timers, and the record has it. A restored pool needs it for a unit
     * whose agent died before the cluster did.
     */
    SavedPool withStatedTimers(SavedPool fleet) throws IOException {
        var pool = fleet.toBuilder();
        for (var log : entry.logs().entrySet()) {
            Contents contents = newestContents(log.getKey(), log.getValue());
            for (int own = 0; own < contents.getOutlastMsCount(); own++) {
                int slot = Shards.poolSlot(Shards.slotsOf(contents.getSettings()), own);
                if (contents.getOutlastMs(own) != 0 && slot < pool.getSlotsCount()) {
                    var saved = SavedSlot.parseFrom(pool.getSlots(slot)).toBuilder();
                    var stated = saved.getUnitBuilder().getStatedBuilder();
                    stated.setRevertMs(Reverts.longer(stated.getRevertMs(), contents.getOutlastMs(own)));
                    pool.setSlots(slot, saved.build().toByteString());
                }
            }
        }
        return pool.build();
    }

    /**
     * Marks the retired slots whose timers may still be running, since a restored log presumes nothing of the others. It comes
     * after {@link #withStatedTimers}.
     */
    SavedPool withLoadsLeft(SavedPool fleet) throws IOException {
        var loaded = new BitSet();
        for (var log : entry.logs().entrySet()) {
            try {
                if (log.getValue().segments() > 0) {
                    loaded.or(ChainEnd.possiblyLoaded(
                            folderOf(log.getKey()).open(log.getValue().segments())));
                }
            } catch (DamageException _) {
                // The check of the record names it.
            }
        }
        var pool = fleet.toBuilder();
        for (int slot = 0; slot < pool.getSlotsCount(); slot++) {
            var saved = SavedSlot.parseFrom(pool.getSlots(slot)).toBuilder();
            boolean left = loaded.get(slot) && !saved.getSuperseded() && Reverts.mayOutlastRetirement(saved.getUnit());
            if (left != saved.getUnit().getMoving()) {
                saved.getUnitBuilder().setMoving(left);
                pool.setSlots(slot, saved.build().toByteString());
            }
        }
        return pool.build();
    }

    private Contents newestContents(String log, Extent extent) throws IOException {
        try {
            SegmentFile newest = extent.segments() == 0 ? null : folderOf(log).open(extent.segments());
            return newest == null || newest.isStub() ? Contents.getDefaultInstance() : newest.contents();
        } catch (DamageException _) {
            // The check of the record names it.
            return Contents.getDefaultInstance();
        }
    }

    /** A restore would give the slots that the table lacks to other units. */
    void checkSlots(SavedPool fleet) throws IOException {
        List<String> names = FleetTables.names(fleet);
        for (var log : entry.logs().entrySet()) {
            SegmentFile newest = folderOf(log.getKey()).open(log.getValue().segments());
            for (int block = 0; !newest.isStub() && block < newest.blocks(); block++) {
                List<String> units = newest.names(block).getUnitsList();
                for (int unit = 0; unit < units.size(); unit++) {
                    int slot = Shards.poolSlot(
                            Shards.slotsOf(newest.contents().getSettings()), block * Block.MAX_UNITS + unit);
                    if (!units.get(unit).isEmpty()
                            && (slot >= names.size() || !names.get(slot).equals(units.get(unit)))) {
                        throw new AuditFailure(FleetTables.UNITS + " lacks unit " + TextFiles.quote(units.get(unit))
                                + " in line " + (slot + 2) + ", which the record has");
                    }
                }
            }
        }
    }

    /** Reads every segment. The result is empty for a pool that has none. */
    List<ChainAudit.Result> checkRecord(List<Checkpoint> kept) throws IOException {
        if (entry.uncopied() != null) {
            throw new AuditFailure("its record is not all here: " + entry.uncopied());
        }
        if (entry.logs().isEmpty()
                && (entry.fleet() != null || !Files.exists(folder.path().resolve(Checkpoint.FILE)))) {
            return List.of();
        }
        List<ChainAudit.Result> results = PoolAudit.check(folder, kept, new ChainAudit.Scope.Listed(entry::extent));
        if (results.stream().anyMatch(result -> result.withheld() > 0)) {
            throw new AuditFailure("some segments lack their owners");
        }
        return results;
    }

    /** What a restore can do without. */
    void checkCopies() throws IOException {
        for (var copy : entry.copies().entrySet()) {
            checked(copy.getKey(), copy.getValue());
        }
        if (!Files.exists(folder.path().resolveSibling(BackupList.FILE))) {
            for (var log : entry.logs().entrySet()) {
                for (Extent.Run run : log.getValue().stubs()) {
                    if (run.first() > 1) {
                        throw new AuditFailure(
                                "segment " + run.first() + " of " + log.getKey()
                                        + " is missing its rows. If retention had taken them before they were copied, run `tidewell backup` on this folder once");
                    }
                }
            }
        }
    }

    private byte[] checked(String name, String hash) throws IOException {
        Path file = folder.path().resolve(name);
        if (!Files.isRegularFile(file)) {
            throw new AuditFailure(name + " is missing");
        }
        byte[] bytes = Files.readAllBytes(file);
        if (!Hash.of(bytes).toString().equals(hash)) {
            throw new AuditFailure(name + " is altered");
        }
        return bytes;
    }
}
