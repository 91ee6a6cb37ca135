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
import tidewell.settlement.proof.ChainAudit;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.web.NodeClient;
import tools.jackson.databind.JsonNode;

/** {@code tidewell backup}. */
@Command(
        name = "backup",
        description =
                "Copy every pool's record, settings and units to a folder, or bring an earlier backup up to date.")
public final class BackupCommand extends ClusterCommand {
    /** What the list of pools says of a pool besides its settings. */
    private static final Set<String> NOT_SETTINGS = Set.of("nodes", "units", "direct_units", "moving_units");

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
            for (JsonNode pool : pools) {
                backUp(new RemotePool(client, pool.path("pool").asString()), pool);
            }
        } catch (DamageException | AuditFailure problem) {
            throw new InputException(
                    problem.getMessage() + ": this backup is of another cluster or is damaged, so name a new folder",
                    problem);
        }
    }

    private void backUp(RemotePool pool, JsonNode settings) throws IOException {
        var segments = new SegmentFolder(Durable.createFolder(folder.resolve(pool.name())));
        long held = segments.highest();
        if (segments.numbers().getCount() < held) {
            throw new AuditFailure(segments.path() + " has lost some of its " + held + " segments");
        }
        Checkpoint checkpoint = pool.seal();
        if (checkpoint.segments() < held) {
            throw new AuditFailure(
                    segments.path() + " has " + held + " segments, and the pool only " + checkpoint.segments());
        }
        // An update that is cut short must not leave segments with slots that its table of units lacks: a restore
        // would give those to other units. A first backup writes the table last, as the sign that it is whole.
        boolean update = Files.exists(segments.path().resolve(Backup.UNITS));
        if (update) {
            if (held > 0) {
                ChainAudit.checkHead(segments, pool.checkpoint(Question.EVERYTHING.with("as_of", held)));
            }
            writeTables(pool, settings, segments.path());
        }
        if (checkpoint.segments() > 0) {
            Progress progress = progress("pool " + pool.name());
            pool.download(
                    Question.EVERYTHING.with("after", held),
                    checkpoint,
                    segments,
                    number -> progress.accept((double) (number - held) / (checkpoint.segments() - held)));
        }
        if (!update) {
            writeTables(pool, settings, segments.path());
        }
        say("pool " + pool.name() + ": " + checkpoint.segments() + " segments, " + (checkpoint.segments() - held)
                + " new");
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
