package tidewell.desk.record.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tidewell.common.InputException;
import tidewell.desk.fleet.TodaysTables;
import tidewell.protocol.saved.SavedFleet;
import tidewell.protocol.saved.SavedPool;
import tidewell.settlement.proof.AuditFailure;
import tidewell.settlement.query.Parallel;
import tidewell.settlement.query.Times;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.web.NodeClient;
import tools.jackson.databind.JsonNode;

/** {@code tidewell restore}. The fleet goes in first, in one step, and each pool then refuses targets until it has its record. */
@Command(
        name = "restore",
        description = "Load a backup's pools that a running cluster lacks or has lost. After a failure, run it again.")
public final class RestoreCommand extends ClusterCommand {
    /** A unit that the backup lacks must have reported, and lost its old slot, before that goes to another. */
    private static final Duration SLOT_RECALL = Duration.ofSeconds(3);

    @Parameters(paramLabel = "DIR", arity = "0..1", description = "The backup's folder.")
    private @Nullable Path folder;

    @Mixin
    private TodaysTables today;

    // Lets a lost pool take targets again. The gain was not measured. Off by default, since its past activations can
    // then never be proved. Use it only when no disk and no backup has the record. See journal/bugs/R6-lost-pool.md.
    @Option(
            names = "--give-up",
            paramLabel = "POOL",
            description = "In place of DIR: let a pool whose record is lost, and has no backup, go on without it.")
    private @Nullable String givenUp;

    private final Attempts attempts = new Attempts();

    @Override
    void run(NodeClient client) throws IOException, InterruptedException {
        try {
            if (folder != null && givenUp == null) {
                restore(client, folder);
            } else if (folder == null && givenUp != null && !today.areGiven()) {
                giveUp(new RemotePool(client, RemotePool.checked(givenUp)));
            } else {
                throw new InputException("give either a backup's folder, or --give-up alone");
            }
        } finally {
            attempts.problems().forEach((pool, problem) -> fail("pool " + pool + ": " + problem));
        }
    }

    private void restore(NodeClient client, Path root) throws IOException, InterruptedException {
        Optional<TodaysTables.Loaded> pools = today.loadPools();
        Optional<TodaysTables.Loaded> units = today.loadUnits();
        List<Backup> backups = read(root);
        long logs = backups.stream()
                .mapToLong(backup -> Math.max(1, backup.entry().logs().size()))
                .sum();
        client.waitForLogs(logs, this::say);
        var restores = new ArrayList<PoolRestore>();
        for (Backup backup : backups) {
            Optional<PoolRestore> restore = attempts.of(
                    backup.pool(),
                    () -> new PoolRestore(new RemotePool(client, backup.pool()), backup, backup.fleet()));
            restore.ifPresent(restores::add);
            restore.ifPresent(each -> attempts.of(backup.pool(), each::checkRecord));
        }
        if (today.areGiven()) {
            restores.forEach(PoolRestore::holdBack);
        }
        refound(client);
        Set<Integer> trusting = Revocations.spread(
                client, BackupList.read(root).map(BackupList::revoked).orElseGet(TreeSet::new));
        if (!trusting.isEmpty()) {
            fail("nodes " + trusting + " may still trust certificates that were revoked: give them the newest crl.pem");
        }
        SavedFleet running = fleet(client);
        SavedFleet wanted = prepare(running, restores);
        today.check(client, running, wanted, pools, units);
        load(client, wanted);
        sendShards(restores);
        // Before any pool takes a target, which it would read by the backup's sign and address. If an earlier run has
        // stored the table, nothing waits for it here: a pool that is half restored may confirm no change.
        if (pools.isPresent() && pools.get().changesAnything(client)) {
            SavedFleet made = fleet(client);
            if (backups.stream().anyMatch(backup -> poolIn(made, backup.pool()).isEmpty())) {
                // The table would make that pool anew, and it could then not be restored.
                fail("no pool takes targets, since --pools needs them all: mend the backup, or restore without it");
                return;
            }
            sendBeforeRecords(client, pools.get());
        }
        if (units.isPresent()) {
            today.suspensions(units.get(), fleet(client)).ifPresent(table -> sendBeforeRecords(client, table));
        }
        sendRecords(restores);
        for (Backup backup : backups) {
            if (!attempts.problems().containsKey(backup.pool())) {
                warnOfLacks(backup);
            }
        }
        if (!attempts.problems().isEmpty()) {
            if (units.isPresent()) {
                fail(
                        "today's units were not applied, since not every pool was restored: use `tidewell units apply --move`");
            }
            return;
        }
        pools.ifPresent(table -> table.send(client, this::say));
        Thread.sleep(SLOT_RECALL);
        units.ifPresent(table -> table.send(client, this::say));
        say("Restored. The operator may send targets. Keep the backup until every node is ready.");
    }

    /** A damaged pool's shards stay lost, so it confirms nothing. That must not keep the sound pools back. */
    private void sendBeforeRecords(NodeClient client, TodaysTables.Loaded table) {
        try {
            table.send(client, this::say);
        } catch (InputException unconfirmed) {
            if (attempts.problems().isEmpty() || table.changesAnything(client)) {
                throw unconfirmed;
            }
        }
    }

    private static List<Backup> read(Path root) throws IOException {
        try {
            List<Backup> backups = Backup.isIn(root) ? Backup.allIn(root) : List.of();
            if (backups.isEmpty()) {
                throw new InputException(root + " is not a backup: name a folder that `tidewell backup` finished");
            }
            return backups;
        } catch (AuditFailure failure) {
            throw new InputException(
                    root + ": " + failure.getMessage() + ". Nothing was restored: use another copy of that file",
                    failure);
        }
    }

    private SavedFleet prepare(SavedFleet running, List<PoolRestore> restores) throws IOException {
        Instant now = Times.instant(running.getSavedUs());
        var wanted = SavedFleet.newBuilder().setSavedUs(running.getSavedUs());
        Parallel.map(restores, restore -> {
                    Optional<SavedPool> present = poolIn(running, restore.pool());
                    // A damaged pool is made, so that it is known to be lost. One that is there is not touched.
                    return present.isPresent() && attempts.problems().containsKey(restore.pool())
                            ? Optional.<SavedPool>empty()
                            : attempts.of(restore.pool(), () -> restore.prepare(present, now));
                })
                .forEach(pool -> pool.ifPresent(wanted::addPools));
        return wanted.build();
    }

    private void load(NodeClient client, SavedFleet wanted) {
        JsonNode outcome =
                client.call("POST", "/v1/fleet", "application/octet-stream", wanted.toByteArray(), JsonNode.class);
        outcome.path("warnings").forEach(warning -> say("warning: " + warning.asString()));
        outcome.path("refused").forEachEntry((pool, why) -> attempts.fail(pool, why.asString()));
    }

    private void sendShards(List<PoolRestore> restores) {
        for (PoolRestore restore : restores) {
            if (!attempts.problems().containsKey(restore.pool())) {
                attempts.of(restore.pool(), () -> restore.uploadShards(this::progress));
            }
        }
    }

    private void sendRecords(List<PoolRestore> restores) {
        for (PoolRestore restore : restores) {
            if (!attempts.problems().containsKey(restore.pool())) {
                attempts.of(restore.pool(), () -> restore.upload(this::progress))
                        .ifPresent(this::say);
            }
        }
    }

    private void warnOfLacks(Backup backup) {
        if (backup.entry().caveat() != null) {
            say("warning: pool " + backup.pool() + ": " + backup.entry().caveat());
        }
        long stubs = backup.entry().logs().values().stream()
                .flatMap(log -> log.stubs().stream())
                .mapToLong(run -> run.last() - run.first() + 1)
                .sum();
        if (stubs > 0) {
            say("warning: pool " + backup.pool() + ": the backup has only the links of " + stubs
                    + " segments, and not their rows");
        }
    }

    /** It is restored from a backup that has nothing. */
    private void giveUp(RemotePool pool) throws IOException {
        SavedFleet running = fleet(pool.client());
        SavedPool present = poolIn(running, pool.name())
                .orElseThrow(
                        () -> new InputException("there is no pool " + pool.name() + ": see `tidewell pools list`"));
        var nothing =
                new Backup(new SegmentFolder(Path.of(pool.name())), BackupList.Entry.NEW.withRecord(new TreeMap<>()));
        var restore = new PoolRestore(pool, nothing, present);
        if (!restore.isLost(present)) {
            throw new InputException("pool " + pool.name() + " has lost no record, so there is nothing to give up");
        }
        load(pool.client(), prepare(running, List.of(restore)));
        sendShards(List.of(restore));
        sendRecords(List.of(restore));
        if (attempts.problems().isEmpty()) {
            say("Pool " + pool.name() + " goes on without the record that it lost. The operator may send targets.");
        }
    }

    /** The nodes' configs may name founders that were replaced long ago. */
    private void refound(NodeClient client) {
        JsonNode outcome = client.post("/v1/nodes/refound", Map.of(), JsonNode.class);
        outcome.path("changes").forEach(change -> say(change.asString()));
        outcome.path("warnings").forEach(warning -> say("warning: " + warning.asString()));
    }
}
