package tidewell.desk.record.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.common.InputException;
import tidewell.common.Labels;
import tidewell.common.Subcommand;
import tidewell.common.Words;
import tidewell.settlement.Document;
import tidewell.settlement.Question;
import tidewell.web.LabelOptions;

/** {@code tidewell query}. */
@Command(name = "query", description = "Read a pool's record: an epoch, a unit or a period, or what is unreported.")
public final class QueryCommand implements Subcommand, Callable<Integer> {
    @Parameters(
            paramLabel = "WHAT",
            description =
                    "epoch, commands, parquet, unreported, impossible, revisions, notices, changes, alarms, unmatched, availability, series, statement, owners, energy or grounds.")
    private Document document;

    @Option(names = "--pool", required = true, paramLabel = "NAME", description = "The pool.")
    private String pool;

    @Mixin
    private SourceOptions source;

    @Mixin
    private PeriodOptions period;

    @Option(names = "--unit", paramLabel = "NAME", description = "Only this unit's rows.")
    private @Nullable String unit;

    @Option(names = "--owner", paramLabel = "NAME", description = "For owners and commands: only this owner's rows.")
    private @Nullable String owner;

    @Option(
            names = "--step",
            paramLabel = "STEP",
            description = "For series: 1 (the default), 2, 4 or 10 seconds a row. For energy: 5m or 15m (the default).")
    private @Nullable String step;

    @Option(
            names = "--by",
            paramLabel = "LABEL",
            description = "For energy: sum by connection_id, group or tag_NAME, and not by unit.")
    private @Nullable String by;

    @Mixin
    private LabelOptions labels;

    @Option(
            names = "--resettle",
            description =
                    "For series: work the settled power out from the records as they stand. As slow as a statement.")
    private @Nullable Boolean resettle;

    @Option(names = "--tested", description = "For series: that of the units which `prequalify` was testing.")
    private @Nullable Boolean tested;

    @Option(
            names = "--as-of",
            paramLabel = "SEGMENT",
            description = "Only what was known when this segment was sealed.")
    private @Nullable Long asOf;

    @Option(names = "--out", paramLabel = "FILE", description = "Where to write (default: standard output).")
    private @Nullable Path out;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        Question plain = period.question()
                .with("by", by)
                .with("unit", unit)
                .with("owner", owner)
                .with("step", step)
                .with("resettle", resettle)
                .with("tested", tested)
                .with("as_of", asOf);
        var parameters = labels.wanted();
        parameters.putAll(plain.parameters());
        Question question = new Question(parameters);
        for (String given : parameters.keySet()) {
            String name = given.startsWith(Labels.TAG) ? Labels.TAG + "*" : given;
            if (!document.parameters().contains(name)) {
                throw new InputException("%s does not go with `query %s`, which takes: %s"
                        .formatted(
                                option(name),
                                Words.of(document),
                                document.parameters().stream()
                                        .map(QueryCommand::option)
                                        .filter(spec.optionsMap()::containsKey)
                                        .collect(Collectors.joining(", "))));
            }
        }
        try (RecordSource records = source.open()) {
            Outputs.file(out, stream -> {
                var table = new RowWatch(stream);
                records.write(RemotePool.checked(pool), document, question, table);
                if (!table.hadARow() && document.path().endsWith(".csv")) {
                    warnOfNames();
                }
            });
        }
        return 0;
    }

    private void warnOfNames() {
        var names = labels.wanted();
        names.compute("unit", (_, _) -> unit);
        names.compute("owner", (_, _) -> owner);
        names.forEach((name, value) -> spec.commandLine()
                .getErr()
                .printf(
                        "warning: no row has %s. Check its spelling and letter case, the pool and the period%n",
                        name.startsWith(Labels.TAG) ? name + "=" + value : option(name) + " " + value));
    }

    private static String option(String parameter) {
        return "--" + parameter.replace("_*", "").replace('_', '-');
    }
}
