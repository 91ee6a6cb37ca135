package tidewell.settlement.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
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
import tidewell.settlement.statement.Quarters;

/** {@code tidewell statement}. What has been issued is never rewritten. */
@Command(
        name = "statement",
        description = "Issue a day's statements, or a numbered correction if late evidence has changed them.")
public final class StatementCommand implements Subcommand, Callable<Integer> {
    private static final List<Document> DOCUMENTS = List.of(Document.STATEMENT, Document.OWNERS);
    private static final String BASIS = "as-of.txt";

    @Mixin
    private SourceOptions source;

    @Option(names = "--day", required = true, paramLabel = "DATE", description = "The local day, such as 2027-03-28.")
    private String day;

    @Option(
            names = "--zone",
            defaultValue = "UTC",
            paramLabel = "ZONE",
            description = "Such as Europe/Berlin (default: UTC).")
    private String zone;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "The folder that keeps all statements.")
    private Path out;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        Question question = Question.EVERYTHING.with("day", day).with("zone", zone);
        Quarters quarters = question.day();
        Path issues = out.resolve(source.pool())
                .resolve(quarters.day() + "_" + quarters.zone().getId().replaceAll("[/:]", "-"));
        int number = 0;
        while (Files.exists(issue(issues, number))) {
            number++;
        }
        Path latest = issue(issues, Math.max(0, number - 1));
        long asOf = source.seal();
        if (number > 0 && asOf < basis(latest)) {
            throw new InputException(latest + " rests on " + basis(latest) + " segments, and this source has only "
                    + asOf + ": read a newer one");
        }
        boolean issued =
                Outputs.newFolder(issue(issues, number), folder -> write(question.with("as_of", asOf), folder, latest));
        spec.commandLine()
                .getOut()
                .println(
                        issued ? "Issued " + issue(issues, number) + "." : "Nothing has changed since " + latest + ".");
        return 0;
    }

    private boolean write(Question question, Path folder, Path latest) throws IOException {
        boolean changed = !Files.exists(latest);
        for (Document document : DOCUMENTS) {
            Path file = folder.resolve(document.path());
            Outputs.file(file, stream -> source.write(document, question, stream));
            changed = changed || !sameFigures(latest.resolve(document.path()), file);
        }
        String basis = question.text("as_of").orElseThrow() + "\n";
        Outputs.file(folder.resolve(BASIS), stream -> stream.write(basis.getBytes(US_ASCII)));
        return changed;
    }

    /** Columns that a newer release has added at the end are no reason for a correction. */
    private static boolean sameFigures(Path issued, Path fresh) throws IOException {
        try (var old = Files.newBufferedReader(issued);
                var now = Files.newBufferedReader(fresh)) {
            for (String line = old.readLine(); line != null; line = old.readLine()) {
                String other = now.readLine();
                if (other == null || !(other + ",").startsWith(line + ",")) {
                    return false;
                }
            }
            return now.readLine() == null;
        }
    }

    private static long basis(Path issue) throws IOException {
        try {
            return Long.parseLong(Files.readString(issue.resolve(BASIS)).strip());
        } catch (NumberFormatException problem) {
            throw new InputException(
                    issue.resolve(BASIS) + " must hold the number of a segment: put it back as it was issued", problem);
        }
    }

    private static Path issue(Path issues, int number) {
        return issues.resolve(number == 0 ? "statement" : "correction-" + number);
    }
}
