package tidewell.desk.record.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidewell.common.InputException;
import tidewell.settlement.Document;
import tidewell.settlement.Question;
import tidewell.settlement.proof.Checkpoint;
import tidewell.web.Json;
import tidewell.web.NodeClient;

/** {@code tidewell export}. The node only sends its segments; the tables are made here, at no cost to dispatch. */
@Command(
        name = "export",
        description = "Write a period of a pool's record as tables, with the evidence that `verify` checks them by.")
public final class ExportCommand extends ClusterCommand {
    enum Format {
        CSV,
        PARQUET
    }

    @Option(names = "--pool", required = true, paramLabel = "NAME", description = "The pool.")
    private String pool;

    @Option(names = "--format", defaultValue = "CSV", description = "csv (default) or parquet.")
    private Format format;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "A new folder.")
    private Path out;

    @Option(
            names = "--checkpoint",
            paramLabel = "FILE",
            description = "Export the record as of this checkpoint (default: a new one).")
    private @Nullable Path kept;

    @Mixin
    private PeriodOptions period;

    @Override
    void run(NodeClient client) throws IOException {
        Question question = period.question();
        Outputs.newFolder(out, folder -> export(new RemotePool(client, pool), question, folder));
        say("Exported pool " + pool + " to " + out + ".");
    }

    private boolean export(RemotePool remote, Question question, Path folder) throws IOException {
        Checkpoint checkpoint = kept == null
                ? remote.seal()
                : remote.checkpoint(Question.EVERYTHING.with(
                        "as_of", Checkpoint.read(kept, pool).segments()));
        if (checkpoint.segments() == 0) {
            throw new InputException("pool " + pool + " has had no target, so there is nothing to export");
        }
        remote.export(question, checkpoint, Manifest.evidence(folder), progress("fetching segments"));
        var documents = new ArrayList<>(List.of(
                format == Format.CSV ? Document.COMMANDS : Document.PARQUET,
                Document.REVISIONS,
                Document.NOTICES,
                Document.UNMATCHED));
        var manifest = new Manifest(Manifest.FORMAT, question.parameters(), documents);
        for (Document document : documents) {
            write(manifest, document, folder);
        }
        if (question.selectsAllOfAPeriod()) {
            try {
                write(manifest, Document.SERIES, folder);
                documents.add(Document.SERIES);
            } catch (InputException refused) {
                say("It has no " + Document.SERIES.path() + ": " + refused.getMessage());
            }
        }
        if (kept != null) {
            manifest.earlyEndIn(folder).ifPresent(words -> say("warning: " + words + ". Give a newer checkpoint"));
        }
        Set<Long> cutDown = manifest.cutDownIn(folder);
        if (!cutDown.isEmpty()) {
            say(
                    "warning: retention has cut down segments " + cutDown
                            + ", which may bear on this period, so `verify` will fail. Export a later period, or give a backup");
        }
        Outputs.file(folder.resolve(Manifest.FILE), stream -> stream.write(Json.MAPPER.writeValueAsBytes(manifest)));
        return true;
    }

    private void write(Manifest manifest, Document document, Path folder) throws IOException {
        Progress writing = progress("writing " + document.path());
        Outputs.file(folder.resolve(document.path()), stream -> manifest.write(folder, document, writing, stream));
    }
}
