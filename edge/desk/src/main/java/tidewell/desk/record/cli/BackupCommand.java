package tidewell.desk.record.cli;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tidewell.common.Durable;
import tidewell.common.FolderLock;
import tidewell.common.Folders;
import tidewell.common.InputException;
import tidewell.protocol.LogIds;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.saved.SavedFleet;
import tidewell.protocol.saved.SavedPool;
import tidewell.settlement.proof.AuditFailure;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.proof.Extent;
import tidewell.settlement.query.Parallel;
import tidewell.settlement.wire.ShardHead;
import tidewell.web.NodeClient;
import tools.jackson.databind.JsonNode;

/** {@code tidewell backup}. The fleet is read after the seals, so that it has every slot that the segments have. */
@Command(
        name = "backup",
        description =
                "Copy every pool's record, settings and units to a folder, or bring an earlier backup up to date.")
public final class BackupCommand extends ClusterCommand {
    private static final String WITHOUT_CATALOG =
            "it was saved without the catalog, from its own log: recent changes of its settings, schedule and units may be lacking";

    @Parameters(paramLabel = "DIR", description = "The backup's folder.")
    private Path folder;

    // Feeds the metric of the off-site copy's age; there is no gain to measure. Off by default, since Tidewell makes no
    // such
    // copy itself. Turn it on once your own tool has made one. See journal/decisions/backup-timer.md.
    @Option(
            names = "--copied",
            description = "Takes no backup, but tells the cluster that the folder has been copied off site.")
    private boolean copied;

    private final Attempts attempts = new Attempts();
    private final Set<String> createdMeanwhile = new HashSet<>();
    private final Set<String> notStarted = new HashSet<>();

    /** The pools whose rows in the catalog may not fit the backup's record. */
    private final Set<String> unchecked = new HashSet<>();

    private final Set<String> hadARecord = new HashSet<>();

    private Optional<Long> sealedMicros = Optional.empty();

    /** Some pool's record goes on from the folder's. Until then, one that is down may be another cluster's of that name. */
    private boolean isFoldersCluster;

    /** Some pool's does not. A node that gave no answer shows neither. */
    private boolean hasAnotherHistory;

    @Override
    void run(NodeClient client) throws IOException {
        if (copied) {
            BackupReport.send(client, BackupReport.OFF_SITE, folder);
            return;
        }
        List<JsonNode> pools = pools(client);
        if (pools.isEmpty()) {
            throw new InputException("the cluster has no pools, so there is nothing to back up");
        }
        keepTheWayBack(client);
        Folders.openToAll(Durable.createPrivateFolder(folder))
                .ifPresent(problem -> say("warning: " + problem + ": give it mode 700, or name a folder of its own"));
        try (var _ = lock(Durable.createFolder(folder.resolve(".lock")))) {
            // Earlier releases held a file that has the name of a possible pool.
            if (Files.isRegularFile(folder.resolve("lock"))) {
                try (var _ = lock(folder)) {
                    Files.delete(folder.resolve("lock"));
                }
            }
            BackupFolder backup = BackupFolder.open(folder);
            // They would not list what they add, so a folder in that file's place keeps them out.
            Durable.createFolder(folder.resolve("lock"));
            update(client, pools, backup, true);
        } catch (AuditFailure problem) {
            throw new InputException(folder + ": " + problem.getMessage() + ", so name a new folder", problem);
        }
        attempts.problems().forEach((pool, problem) -> fail("pool " + pool + ": " + problem));
        if (!hasFailed()) {
            report(client);
        }
    }

    /** A viewer may take a backup, but not one that counts as the cluster's. */
    private void report(NodeClient client) throws IOException {
        try {
            BackupReport.send(client, BackupReport.LOCAL, folder);
        } catch (InputException refused) {
            say("warning: the backup is whole, but the cluster will not count it as its newest: "
                    + refused.getMessage());
        }
    }

    private static void keepTheWayBack(NodeClient client) {
        String release =
                client.get("/v1/status", JsonNode.class).path("version").asString("0.1.0");
        if (!BackupList.canBeReadBy(release)) {
            throw new InputException("the nodes run an earlier release, which could not restore this one's backup."
                    + " Nothing was changed: use that release's `tidewell backup` until they are upgraded");
        }
    }

    private FolderLock lock(Path place) throws IOException {
        return FolderLock.take(place)
                .orElseThrow(
                        () -> new InputException("another backup is writing to " + folder + ": wait for it to end"));
    }

    /** @param mayBeOld the pools are listed from a copy of the catalog that nothing has confirmed, as one on an old disk */
    private void update(NodeClient client, List<JsonNode> pools, BackupFolder backup, boolean mayBeOld)
            throws IOException {
        backup.pools().stream()
                .filter(pool -> !backup.pool(pool).entry().logs().isEmpty())
                .forEach(hadARecord::add);
        var seals = new Attempts();
        long askedNanos = System.nanoTime();
        // A seal is mostly waiting.
        List<Optional<Checkpoint>> checkpoints =
                Parallel.map(pools, pool -> seals.of(name(pool), () -> new RemotePool(client, name(pool)).seal()));
        var catalog = new Attempts();
        Optional<SavedFleet> first = catalog.of("", () -> fleet(client));
        // By the node's clock, as the record's times are, and before any seal began.
        sealedMicros = first.map(fleet -> fleet.getSavedUs() - (System.nanoTime() - askedNanos) / 1_000);
        if (mayBeOld && first.filter(fleet -> hasMore(fleet, pools)).isPresent()) {
            update(client, pools(client), backup, false);
            return;
        }
        seals.problems().forEach((pool, problem) -> {
            if (!hadARecord.contains(pool)
                    && first.flatMap(all -> poolIn(all, pool))
                            .filter(BackupCommand::hasNotStarted)
                            .isPresent()) {
                notStarted.add(pool);
                say("pool " + pool + ": it has not started, and so has no record");
            } else {
                attempts.fail(pool, problem);
            }
        });
        // Only a pool that had a record can show whose cluster this is, so those go first.
        for (int i : IntStream.range(0, pools.size())
                .boxed()
                .sorted(Comparator.comparing(place -> !hadARecord.contains(name(pools.get(place)))))
                .toList()) {
            JsonNode listed = pools.get(i);
            var remote = new RemotePool(client, name(listed));
            checkpoints
                    .get(i)
                    .ifPresent(checkpoint -> attempts.of(
                                    remote.name(), () -> copy(remote, checkpoint, first, listed, backup))
                            .ifPresent(this::say));
        }
        if (first.isEmpty()) {
            fail("the catalog did not give the fleet (" + catalog.problems().get("")
                    + "). Each pool's own roster is saved instead, which may lack recent changes");
        } else {
            // Copying may have taken hours.
            saveFleet(catalog.of("", () -> fleet(client)).orElse(first.get()), pools, backup);
        }
        for (String pool : backup.pools()) {
            if (pools.stream().noneMatch(listed -> name(listed).equals(pool)) && !createdMeanwhile.contains(pool)) {
                attempts.fail(pool, "the cluster does not have it, and the backup keeps it as it was");
            }
        }
        try {
            backup.noteRevoked(Revocations.of(client));
        } catch (InputException unanswered) {
            fail("the revoked certificates were not saved: " + unanswered.getMessage());
        }
        attempts.problems().forEach((pool, problem) -> {
            if (backup.pools().contains(pool) || !showsAnotherCluster()) {
                backup.noteFailure(pool, problem);
            }
        });
        backup.commit(attempts);
    }

    private static boolean hasMore(SavedFleet fleet, List<JsonNode> pools) {
        Set<String> listed = pools.stream().map(BackupCommand::name).collect(Collectors.toSet());
        return fleet.getPoolsList().stream()
                .anyMatch(pool -> !listed.contains(pool.getSettings().getName()));
    }

    /** A new log takes no target until the catalog has its id. One that is being restored has a record all the same. */
    private static boolean hasNotStarted(SavedPool pool) {
        return LogIds.isAwaited(pool.getSettings()) && pool.getSettings().getRecordedLogsCount() == 0;
    }

    /** Returns what to tell the user. */
    private String copy(
            RemotePool remote, Checkpoint checkpoint, Optional<SavedFleet> fleet, JsonNode listed, BackupFolder backup)
            throws IOException {
        Backup before = backup.pool(remote.name());
        long held = before.entry().extent(remote.name()).segments();
        unchecked.add(remote.name());
        try {
            backup.checkHistory(remote, checkpoint);
        } catch (AuditFailure differs) {
            hasAnotherHistory = true;
            throw differs;
        }
        unchecked.remove(remote.name());
        isFoldersCluster |= held > 0;
        for (BackupRepair.Result repair : backup.repair(remote)) {
            repair.notes().forEach(note -> say("warning: " + note));
            repair.problem().ifPresent(problem -> attempts.fail(remote.name(), problem));
        }
        Optional<SavedPool> inCatalog = fleet.map(all ->
                poolIn(all, remote.name()).orElseThrow(() -> new InputException("the catalog does not have it")));
        if (held == 0 && backup.pools().contains(remote.name()) && showsAnotherCluster()) {
            if (inCatalog.isPresent()) {
                // That says more.
                backup.checkFollows(inCatalog.get());
            }
            throw new AuditFailure("other pools show that this backup is of another cluster: name a new folder");
        }
        if (inCatalog.isPresent()) {
            backup.putFromCatalog(inCatalog.get(), fleet.orElseThrow());
        }
        SortedMap<String, Extent> logs = backup.copy(remote, checkpoint, progress("pool " + remote.name()));
        if (inCatalog.isEmpty() || !hasEverySlot(inCatalog.get(), before, logs)) {
            saveWithoutCatalog(remote, listed, logs, backup);
        }
        backup.noteRecord(remote.name(), logs, sealedMicros);
        return "pool " + remote.name() + ": " + checkpoint.segments() + " segments, " + (checkpoint.segments() - held)
                + " new"
                + (checkpoint.shards().isEmpty()
                        ? ""
                        : ", and "
                                + checkpoint.shards().stream()
                                        .mapToLong(ShardHead::getSegments)
                                        .sum() + " segments in its "
                                + checkpoint.shards().size() + " shards");
    }

    private boolean showsAnotherCluster() {
        return !isFoldersCluster && hasAnotherHistory;
    }

    private boolean hasEverySlot(SavedPool fleet, Backup before, SortedMap<String, Extent> logs) throws IOException {
        try {
            new Backup(before.folder(), before.entry().withRecord(logs)).checkSlots(fleet);
            return true;
        } catch (AuditFailure lacking) {
            unchecked.add(before.pool());
            attempts.fail(
                    before.pool(),
                    "the catalog has lost units that the record has. The pool's own roster is saved instead");
            return false;
        }
    }

    private void saveWithoutCatalog(
            RemotePool remote, JsonNode listed, SortedMap<String, Extent> logs, BackupFolder backup)
            throws IOException {
        Backup before = backup.pool(remote.name());
        var after = new Backup(before.folder(), before.entry().withRecord(logs));
        Optional<SavedPool> saved = backup.savedFleet(remote.name());
        long segments = after.entry().extent(remote.name()).segments();
        PoolSettings logged;
        if (segments == 0) {
            logged = PoolSettings.parseFrom(remote.read("settings.bin"));
        } else if (saved.isPresent() && logs.equals(before.entry().logs())) {
            logged = saved.get().getSettings();
        } else {
            logged = FleetTables.logged(before.folder(), segments);
        }
        var moves = ByteString.newOutput();
        // A pool has no roster in the middle of a split. The units that were saved before may do for its record.
        SavedPool fleet = attempts.of(remote.name(), () -> {
                    SavedPool roster = roster(remote, listed, logged);
                    // A log forgets no move, so a later reading has one for each slot that the roster shows to be left.
                    remote.read("moves.bin").writeTo(moves);
                    return roster;
                })
                // The listing is of a catalog that may be old. Only a log with no settings has nothing better.
                .map(pool -> logged.getSoldW() == 0
                        ? pool
                        : pool.toBuilder().setSettings(logged).build())
                .or(() -> saved.map(
                        earlier -> earlier.toBuilder().setSettings(logged).build()))
                .orElseThrow(() -> new InputException("it has no roster"));
        after.checkSlots(fleet);
        backup.putFleet(
                RosterOverlay.withMoves(
                        saved.isPresent() ? RosterOverlay.of(fleet, saved.get()) : fleet,
                        moves.toByteString().newInput()),
                before.entry().savedUs(),
                WITHOUT_CATALOG);
    }

    private void saveFleet(SavedFleet fleet, List<JsonNode> pools, BackupFolder backup) {
        for (SavedPool pool : fleet.getPoolsList()) {
            String name = pool.getSettings().getName();
            boolean isNew = !backup.pools().contains(name);
            // All of the folder's own catalog is saved at one moment, or a unit that has moved would be in no pool.
            if (isNew
                    || (!unchecked.contains(name)
                            && (isFoldersCluster || !(hadARecord.contains(name) || showsAnotherCluster())))) {
                attempts.of(name, () -> {
                    backup.putFromCatalog(pool, fleet);
                    if (notStarted.contains(name)) {
                        backup.noteRecord(name, new TreeMap<>(), Optional.empty());
                    }
                    return pool;
                });
            }
            if (pools.stream().noneMatch(listed -> name(listed).equals(name))) {
                createdMeanwhile.add(name);
                if (isNew && backup.pools().contains(name)) {
                    backup.noteRecord(name, new TreeMap<>(), Optional.empty());
                }
            }
        }
    }

    private static SavedPool roster(RemotePool remote, JsonNode listed, PoolSettings logged) throws IOException {
        return FleetTables.read(
                listed, new StringReader(remote.read("roster.csv").toStringUtf8()), logged);
    }

    private static String name(JsonNode pool) {
        return pool.path("pool").asString();
    }
}
