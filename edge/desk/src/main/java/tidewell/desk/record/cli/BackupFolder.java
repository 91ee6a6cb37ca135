package tidewell.desk.record.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;
import tidewell.common.Durable;
import tidewell.common.InputException;
import tidewell.protocol.BackupMarks;
import tidewell.protocol.LogIds;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.saved.SavedFleet;
import tidewell.protocol.saved.SavedPool;
import tidewell.settlement.proof.AuditFailure;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.proof.Extent;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;

/** A backup while it is being written. Until {@link #commit} it stays the backup that it was. */
final class BackupFolder {
    private final Path root;
    private final SortedMap<String, BackupList.Entry> entries = new TreeMap<>();
    private final SortedSet<String> revoked = new TreeSet<>();

    /** The pools that an earlier release saved, whose tables a restore needs until the commit. */
    private final Set<String> restingOnTables = new HashSet<>();

    private BackupFolder(Path root) {
        this.root = root;
    }

    static BackupFolder open(Path root) throws IOException {
        var folder = new BackupFolder(root);
        Optional<BackupList> list = BackupList.read(root);
        boolean listed = list.isPresent();
        list.ifPresent(earlier -> folder.revoked.addAll(earlier.revoked()));
        for (Backup pool : Backup.allIn(root)) {
            // An earlier release wrote the tables last, as the sign that a first backup was whole.
            if (listed || FleetTables.areIn(pool.folder().path())) {
                if (!listed && pool.entry().uncopied() != null) {
                    throw new AuditFailure(
                            "in " + pool.pool() + ", " + pool.entry().uncopied());
                }
                folder.entries.put(pool.pool(), pool.entry());
                if (pool.entry().fleet() == null) {
                    folder.restingOnTables.add(pool.pool());
                }
            }
        }
        new BackupList(true, folder.entries, folder.revoked).write(root);
        return folder;
    }

    Set<String> pools() {
        return Set.copyOf(entries.keySet());
    }

    Backup pool(String name) {
        return new Backup(new SegmentFolder(root.resolve(name)), entries.getOrDefault(name, BackupList.Entry.NEW));
    }

    /** Slots are never taken back, so a fleet that lacks one of the saved is not a later state of it. */
    void checkFollows(SavedPool fleet) throws IOException {
        String name = fleet.getSettings().getName();
        Optional<SavedPool> earlier = savedFleet(name);
        List<String> saved = earlier.isEmpty() ? List.of() : FleetTables.names(earlier.get());
        List<String> now = FleetTables.names(fleet);
        if (now.size() < saved.size() || !now.subList(0, saved.size()).equals(saved)) {
            throw new AuditFailure(
                    "the cluster lacks some of the " + saved.size()
                            + " units that the backup has, or has them in other slots: finish the restore, or name a new folder");
        }
    }

    /** Empty if there is none, or if it is damaged and so is best replaced. */
    Optional<SavedPool> savedFleet(String name) {
        return entries.containsKey(name) ? new Attempts().of(name, pool(name)::fleet) : Optional.empty();
    }

    /** @throws AuditFailure unless the cluster's record goes on from the backup's */
    void checkHistory(RemotePool remote, Checkpoint checkpoint) throws IOException {
        Backup pool = pool(remote.name());
        SortedMap<String, Long> sealed = sealed(checkpoint);
        pool.entry().logs().keySet().forEach(log -> sealed.putIfAbsent(log, 0L));
        for (var log : sealed.entrySet()) {
            checkHistory(remote, pool, log.getKey(), pool.entry().extent(log.getKey()), log.getValue());
        }
    }

    /** The cluster's record must be known to go on from the backup's. */
    List<BackupRepair.Result> repair(RemotePool remote) throws IOException {
        Backup pool = pool(remote.name());
        var results = new ArrayList<BackupRepair.Result>();
        for (var log : pool.entry().logs().entrySet()) {
            results.add(BackupRepair.of(remote, pool.folderOf(log.getKey()), log.getKey(), log.getValue()));
        }
        return results;
    }

    /** Fetches what the folder lacks, and returns how far each log then goes. */
    SortedMap<String, Extent> copy(RemotePool remote, Checkpoint checkpoint, DoubleConsumer progress)
            throws IOException {
        Backup pool = pool(remote.name());
        // The checkpoint is about to change, also if the rest of the pool's backup then fails.
        entries.computeIfPresent(remote.name(), (_, entry) -> entry.withCopies(new TreeMap<>()));
        SortedMap<String, Long> sealed = sealed(checkpoint);
        for (var log : sealed.entrySet()) {
            setAsideStrays(
                    remote,
                    pool.folderOf(log.getKey()),
                    log.getKey(),
                    pool.entry().extent(log.getKey()).segments(),
                    log.getValue());
        }
        if (checkpoint.segments() > 0) {
            remote.backUp(checkpoint, pool.folder(), progress);
        }
        var logs = new TreeMap<String, Extent>();
        for (var log : sealed.entrySet()) {
            if (log.getValue() > 0) {
                logs.put(
                        log.getKey(),
                        pool.entry().extent(log.getKey()).through(pool.folderOf(log.getKey()), log.getValue()));
            }
        }
        return logs;
    }

    /** By log. */
    private static SortedMap<String, Long> sealed(Checkpoint checkpoint) {
        var sealed = new TreeMap<>(Map.of(checkpoint.pool(), checkpoint.segments()));
        checkpoint.shards().forEach(shard -> sealed.put(shard.getName(), shard.getSegments()));
        return sealed;
    }

    private static void checkHistory(RemotePool remote, Backup pool, String log, Extent listed, long sealed)
            throws IOException {
        SegmentFolder folder = pool.folderOf(log);
        Durable.createFolder(folder.path());
        if (listed.segments() > 0 && !agrees(remote, log, listed.segments(), listed.head(), sealed)) {
            throw new AuditFailure(
                    folder.path() + " has " + listed.segments() + " segments, which are not the first of the cluster's "
                            + sealed + ": this backup is of another cluster, so name a new folder");
        }
    }

    /** What an update that was cut short has left is not the cluster's history, if that was restored since. */
    private static void setAsideStrays(RemotePool remote, SegmentFolder folder, String log, long listed, long sealed)
            throws IOException {
        long highest = folder.highest();
        if (highest <= listed || isUnlistedHistory(remote, folder, log, listed, sealed)) {
            return;
        }
        Path aside = Files.createTempDirectory(folder.path(), "strays-");
        Path checkpoint = folder.path().resolve(Checkpoint.FILE);
        if (Files.exists(checkpoint) && mayBeOfStrays(checkpoint, listed)) {
            Files.move(checkpoint, aside.resolve(Checkpoint.FILE));
        }
        for (long number = highest; number > listed; number--) {
            if (Files.exists(folder.file(number))) {
                Files.move(folder.file(number), aside.resolve(SegmentFolder.fileName(number)));
            }
        }
    }

    private static boolean mayBeOfStrays(Path checkpoint, long listed) throws IOException {
        try {
            return Checkpoint.read(checkpoint).segments() > listed;
        } catch (InputException damaged) {
            return true;
        }
    }

    /** All that lies beyond the list is sound, and leads to a segment of the cluster's. */
    private static boolean isUnlistedHistory(
            RemotePool remote, SegmentFolder folder, String log, long listed, long sealed) throws IOException {
        long highest = folder.highest();
        try {
            Link last = listed == 0 ? Link.origin(log) : folder.open(listed).link();
            for (long number = listed + 1; number <= highest; number++) {
                SegmentFile file = folder.open(number);
                if (!file.isStub()) {
                    file.checkHashes();
                }
                if (!file.link().previous().equals(last.hash())) {
                    return false;
                }
                last = file.link();
            }
            return agrees(remote, log, highest, last.hash().toString(), sealed);
        } catch (DamageException _) {
            return false;
        }
    }

    private static boolean agrees(RemotePool remote, String log, long number, String hash, long sealed)
            throws IOException {
        return number <= sealed
                && remote.segment(log, number).link().hash().toString().equals(hash);
    }

    void noteRecord(String pool, SortedMap<String, Extent> logs, Optional<Long> sealedMicros) {
        BackupList.Entry entry = pool(pool).entry().withRecord(logs).withCopies(new TreeMap<>());
        entries.put(pool, sealedMicros.map(entry::completeUntil).orElse(entry));
    }

    void noteRevoked(List<String> serials) {
        revoked.addAll(serials);
    }

    /** A pool of which nothing was saved is listed too, or the backup would pass for whole. */
    void noteFailure(String pool, String problem) {
        entries.put(pool, pool(pool).entry().withFailure(problem));
    }

    /** It counts from the commit on. */
    void putFleet(SavedPool fleet, long savedMicros, @Nullable String caveat) throws IOException {
        checkFollows(fleet);
        Backup pool = pool(fleet.getSettings().getName());
        byte[] bytes = fleet.toByteArray();
        String hash = write(pool.folder(), BackupList.fleetFile(Hash.of(bytes).toString()), bytes);
        entries.put(
                pool.pool(), pool.entry().withFleet(hash, savedMicros, caveat).withCopies(new TreeMap<>()));
        if (!restingOnTables.contains(pool.pool())) {
            // Now, so that the tables have a row for every slot of the segments beside them, whenever this ends.
            writeTables(pool.folder(), fleet);
        }
    }

    /** @throws AuditFailure if the cluster has that pool from a backup that is older than this one, or from none */
    void putFromCatalog(SavedPool pool, SavedFleet whole) throws IOException {
        String name = pool.getSettings().getName();
        Optional<SavedPool> earlier = savedFleet(name);
        if (earlier.isPresent() && wasFoundedAnew(earlier.get().getSettings(), pool.getSettings())) {
            checkFollows(pool);
            throw new AuditFailure("the cluster has made this pool anew, and not restored it: name a new folder");
        }
        if (earlier.isPresent()
                && whole.containsFilledFrom(name)
                && BackupMarks.mayKnowMore(pool(name).mark(earlier.get()), whole.getFilledFromOrThrow(name))) {
            throw new AuditFailure("the cluster was restored from an older backup than this one: name a new folder");
        }
        putFleet(pool, whole.getSavedUs(), null);
    }

    /** A restore would have made it leap. */
    private static boolean wasFoundedAnew(PoolSettings saved, PoolSettings now) {
        long id = LogIds.stored(saved, Shards.NONE);
        return id != 0 && id != LogIds.stored(now, Shards.NONE) && now.getLeap() <= saved.getLeap();
    }

    /** Once the list names the new parts, the readable copies follow, and the parts that it names no more are deleted. */
    void commit(Attempts attempts) throws IOException {
        new BackupList(true, entries, revoked).write(root);
        for (String name : pools()) {
            attempts.of(name, () -> tidy(pool(name))).ifPresent(entry -> entries.put(name, entry));
        }
        new BackupList(false, entries, revoked).write(root);
    }

    private static BackupList.Entry tidy(Backup pool) throws IOException {
        String fleet = pool.entry().fleet();
        if (fleet == null || !pool.entry().copies().isEmpty()) {
            return pool.entry();
        }
        SortedMap<String, String> copies = writeTables(pool.folder(), pool.fleet());
        if (!pool.entry().logs().isEmpty()) {
            copies.put(
                    Checkpoint.FILE,
                    Hash.of(Files.readAllBytes(pool.folder().path().resolve(Checkpoint.FILE)))
                            .toString());
        }
        for (Path file : BackupList.fleetFiles(pool.folder().path())) {
            if (!file.endsWith(BackupList.fleetFile(fleet))) {
                Files.delete(file);
            }
        }
        return pool.entry().withCopies(copies);
    }

    /** Returns their hashes. */
    private static SortedMap<String, String> writeTables(SegmentFolder folder, SavedPool fleet) throws IOException {
        var hashes = new TreeMap<String, String>();
        for (var table : FleetTables.of(fleet).entrySet()) {
            hashes.put(table.getKey(), write(folder, table.getKey(), table.getValue()));
        }
        return hashes;
    }

    /** Returns the hash. */
    private static String write(SegmentFolder folder, String name, byte[] bytes) throws IOException {
        Path file = folder.path().resolve(name);
        if (!Files.isRegularFile(file) || !Arrays.equals(Files.readAllBytes(file), bytes)) {
            Durable.write(Durable.createFolder(folder.path()).resolve("table.part"), bytes, file);
        }
        return Hash.of(bytes).toString();
    }
}
