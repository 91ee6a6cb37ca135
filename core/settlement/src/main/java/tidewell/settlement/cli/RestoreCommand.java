package tidewell.settlement.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tidewell.input.FleetRow;
import tidewell.input.InputException;
import tidewell.input.TextFiles;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Shard;
import tidewell.settlement.Leap;
import tidewell.settlement.Question;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.wire.ShardHead;
import tidewell.web.NodeClient;
import tidewell.web.Response;
import tools.jackson.databind.JsonNode;

/** {@code tidewell restore}. Units are enrolled last, so that none is commanded before its pool has its record. */
@Command(name = "restore", description = "Load a backup into a new, running cluster. After a failure, run it again.")
public final class RestoreCommand extends ClusterCommand {
    /** A unit that the backup lacks must have reported, and lost its old slot, before that goes to another. */
    private static final Duration SLOT_RECALL = Duration.ofSeconds(3);

    /** Where the cluster takes a table, and the table. */
    private record Upload(String route, byte[] table) {
        void send(NodeClient client) {
            client.call("POST", route, Response.CSV, table, JsonNode.class);
        }
    }

    @Parameters(paramLabel = "DIR", description = "The backup's folder.")
    private Path folder;

    @Option(names = "--pools", paramLabel = "FILE", description = "Today's pools, if any changed since the backup.")
    private @Nullable Path poolsNow;

    @Option(names = "--units", paramLabel = "FILE", description = "Today's units, if any changed since the backup.")
    private @Nullable Path unitsNow;

    @Override
    void run(NodeClient client) throws IOException, InterruptedException {
        List<Backup> backups = Backup.readAll(folder);
        Optional<Upload> pools = upload("/v1/pools?", poolsNow);
        Optional<Upload> units = upload("/v1/units?move=true&", unitsNow);
        refound(client);
        refuseOtherRecords(client, backups);
        for (Backup backup : backups) {
            restore(new RemotePool(client, backup.pool()), backup);
        }
        pools.ifPresent(table -> table.send(client));
        Thread.sleep(SLOT_RECALL);
        units.ifPresent(table -> table.send(client));
        say("Restored. The operator may send targets. Keep the backup until every node is ready.");
    }

    /** The nodes' configs may name founders that were replaced long ago. */
    private void refound(NodeClient client) {
        JsonNode outcome = client.post("/v1/nodes/refound", Map.of(), JsonNode.class);
        outcome.path("changes").forEach(change -> say(change.asString()));
        outcome.path("warnings").forEach(warning -> say("warning: " + warning.asString()));
    }

    private static Optional<Upload> upload(String route, @Nullable Path table) {
        return Optional.ofNullable(table)
                .map(file -> new Upload(
                        route + "file=" + NodeClient.encode(file.toString()),
                        TextFiles.readAll(file, FleetRow.MAX_UPLOAD_BYTES)));
    }

    /** An old backup must not undo the settings and the fleet of a cluster that has moved on. */
    private static void refuseOtherRecords(NodeClient client, List<Backup> backups) throws IOException {
        List<String> running =
                pools(client).stream().map(pool -> pool.path("pool").asString()).toList();
        for (Backup backup : backups) {
            if (running.contains(backup.pool()) && !backup.accountsFor(new RemotePool(client, backup.pool()).seal())) {
                throw new InputException(
                        "pool " + backup.pool()
                                + " has a record of its own on this cluster, so nothing was restored: restore into a new cluster");
            }
        }
    }

    private void restore(RemotePool pool, Backup backup) throws IOException {
        NodeClient client = pool.client();
        long segments = backup.head().number();
        new Upload("/v1/pools?leap=" + Leap.until(Instant.now()), backup.table(Backup.SETTINGS)).send(client);
        long units = backup.units();
        if (segments == 0
                || pool.checkpoint(Question.EVERYTHING).segments() < segments
                || (units > 0 && hasNoUnits(pool))) {
            // Layouts count from a log's own leap, and units keep the highest. So all its logs, later ones too, must
            // leap alike.
            long leap = Math.max(restoreShards(pool, backup), upload(pool, backup.folder(), segments));
            new Upload("/v1/pools?leap=" + leap, backup.table(Backup.SETTINGS)).send(client);
        }
        if (units > 0) {
            new Upload("/v1/units?move=true", backup.table(Backup.UNITS)).send(client);
        }
        say("pool " + pool.name() + ": " + segments + " segments, " + units + " units");
    }

    private static boolean hasNoUnits(RemotePool pool) {
        return pools(pool.client()).stream()
                .anyMatch(row -> row.path("pool").asString().equals(pool.name())
                        && row.path("units").asLong(1) == 0);
    }

    /** A pool without units is split at once, and splitting it in the same steps gives its shards the same numbers. */
    private long restoreShards(RemotePool pool, Backup backup) throws IOException {
        int count = 1;
        long leap = 0;
        for (Shard shard : backup.shards()) {
            if (shard.getModulus() > count) {
                count = shard.getModulus();
                new Upload("/v1/pools", ("pool,shards\n" + pool.name() + "," + count + "\n").getBytes(UTF_8))
                        .send(pool.client());
            }
            String name = Shards.group(pool.name(), shard.getNumber());
            long segments = backup.shardHeads().stream()
                    .filter(head -> head.getName().equals(name))
                    .mapToLong(ShardHead::getSegments)
                    .sum();
            leap = Math.max(
                    leap,
                    upload(new RemotePool(pool.client(), name), backup.folder().ofShard(name), segments));
        }
        return leap;
    }

    /** Returns how far the log's tokens or epochs leap. */
    private long upload(RemotePool log, SegmentFolder folder, long segments) throws IOException {
        Progress progress = progress(log.name());
        for (long number = 1; number <= segments; number++) {
            byte[] file = Files.readAllBytes(folder.file(number));
            log.client().call("PUT", log.path("segments/" + number), "application/octet-stream", file, JsonNode.class);
            progress.accept((double) number / segments);
        }
        JsonNode bases = log.client().post(log.path("segments/" + segments + "/restore"), Map.of(), JsonNode.class);
        return Math.max(
                bases.path("token_base").asLong(), bases.path("epoch_base").asLong());
    }
}
