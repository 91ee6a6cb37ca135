package tidewell.settlement.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tidewell.input.InputException;
import tidewell.input.Subcommand;
import tidewell.settlement.Document;
import tidewell.settlement.Question;
import tidewell.settlement.proof.Checkpoint;
import tidewell.web.Json;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;

/** {@code tidewell export}. The node only sends its segments; the tables are made here, at no cost to dispatch. */
@Command(
        name = "export",
        description = "Write a period of a pool's record as tables, with the evidence that `verify` checks them by.")
public final class ExportCommand implements Subcommand, Callable<Integer> {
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

    @Mixin
    private PeriodOptions period;

    @Mixin
    private NodeOptions node;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        Question question = period.question();
        try (NodeClient client = node.client()) {
            Outputs.newFolder(out, folder -> export(new RemotePool(client, pool), question, folder));
        }
        spec.commandLine().getOut().println("Exported pool " + pool + " to " + out + ".");
        return 0;
    }

    private boolean export(RemotePool remote, Question question, Path folder) throws IOException {
        PrintWriter err = spec.commandLine().getErr();
        Checkpoint checkpoint = remote.seal();
        if (checkpoint.segments() == 0) {
            throw new InputException("pool " + pool + " has had no target, so there is nothing to export");
        }
        var fetching = new Progress(err, "fetching segments");
        remote.download(
                question,
                checkpoint,
                Manifest.evidence(folder),
                number -> fetching.accept((double) number / checkpoint.segments()));
        var documents = List.of(
                format == Format.CSV ? Document.COMMANDS : Document.PARQUET, Document.REVISIONS, Document.NOTICES);
        var manifest = new Manifest(Manifest.FORMAT, question.parameters(), documents);
        for (Document document : documents) {
            var writing = new Progress(err, "writing " + document.path());
            Outputs.file(folder.resolve(document.path()), stream -> manifest.write(folder, document, writing, stream));
        }
        Json.MAPPER.writeValue(folder.resolve(Manifest.FILE), manifest);
        return true;
    }
}
