package tidewell.settlement.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tidewell.input.Durable;
import tidewell.input.FolderLock;
import tidewell.input.InputException;
import tidewell.input.TableWriter;
import tidewell.settlement.Question;
import tidewell.settlement.proof.AuditFailure;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.proof.PoolAudit;
import tidewell.settlement.query.Parallel;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.wire.ShardHead;
import tidewell.web.NodeClient;
import tools.jackson.databind.JsonNode;

/** {@code tidewell backup}. */
@Command(
        name = "backup",
        description =
                "Copy every pool's record, settings and units to a folder, or bring an earlier backup up to date.")
public final class BackupCommand extends ClusterCommand {
    /** What the list of pools says of a pool besides its settings. */
    private static final Set<String> NOT_SETTINGS = Set.of("nodes", "units", "direct_units", "moving_units", "shards");

    @Parameters(paramLabel = "DIR", description = "The backup's folder.")
    private Path folder;

    @Override
    void run(NodeClient client) throws IOException {
        List<JsonNode> pools = pools(client);
        if (pools.isEmpty()) {
            throw new InputException("the cluster has no pools, so there is nothing to back up");
        }
        try (var _ = FolderLock.take(Durable.createFolder(folder))
                .orElseThrow(
                        () -> new InputException("another backup is writing to " + folder + ": wait for it to end"))) {
            // A seal is mostly waiting.
            List<Checkpoint> checkpoints = Parallel.map(
                    pools, pool -> new RemotePool(client, pool.path("pool").asString()).seal());
            for (int i = 0; i < pools.size(); i++) {
                backUp(new RemotePool(client, pools.get(i).path("pool").asString()), pools.get(i), checkpoints.get(i));
            }
        } catch (DamageException | AuditFailure problem) {
            throw new InputException(
                    problem.getMessage() + ": this backup is of another cluster or is damaged, so name a new folder",
                    problem);
        }
    }

    private void backUp(RemotePool pool, JsonNode settings, Checkpoint checkpoint) throws IOException {
        var segments = new SegmentFolder(Durable.createFolder(folder.resolve(pool.name())));
        long held = RemotePool.held(segments);
        if (checkpoint.segments() < held) {
            throw new AuditFailure(
                    segments.path() + " has " + held + " segments, and the pool only " + checkpoint.segments());
        }
        // An update that is cut short must not leave segments with slots that its table of units lacks: a restore
        // would give those to other units. A first backup writes the table last, as the sign that it is whole.
        boolean update = Files.exists(segments.path().resolve(Backup.UNITS));
        if (update) {
            if (held > 0) {
                PoolAudit.checkHead(segments, pool.checkpoint(Question.EVERYTHING.with("as_of", held)));
            }
            writeTables(pool, settings, segments.path());
        }
        if (checkpoint.segments() > 0) {
            pool.backUp(checkpoint, segments, progress("pool " + pool.name()));
        }
        if (!update) {
            writeTables(pool, settings, segments.path());
        }
        say("pool " + pool.name() + ": " + checkpoint.segments() + " segments, " + (checkpoint.segments() - held)
                + " new"
                + (checkpoint.shards().isEmpty()
                        ? ""
                        : ", and "
                                + checkpoint.shards().stream()
                                        .mapToLong(ShardHead::getSegments)
                                        .sum() + " of its "
                                + checkpoint.shards().size() + " shards"));
    }

    private static void writeTables(RemotePool pool, JsonNode settings, Path folder) throws IOException {
        Outputs.file(folder.resolve(Backup.SETTINGS), out -> write(settings, out));
        Outputs.file(folder.resolve(Backup.UNITS), out -> pool.copy("roster.csv", Question.EVERYTHING, out));
    }

    private static void write(JsonNode settings, OutputStream out) {
        List<String> columns = new ArrayList<>(settings.propertyNames());
        columns.removeAll(NOT_SETTINGS);
        var table = TableWriter.to(out, String.join(",", columns));
        columns.forEach(column -> table.text(settings.path(column).asString()));
        table.endRow();
        table.flush();
    }
}
