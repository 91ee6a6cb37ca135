package tidewell.checker;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.input.InputException;
import tidewell.input.Subcommand;
import tidewell.scenario.Scenario;

@Command(
        name = "check",
        description =
                "Scores a drill's history, and writes result.json and report.html. Exits 1 on a broken promise or a doubt.")
public final class CheckCommand implements Subcommand, Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Parameters(index = "0", paramLabel = "SCENARIO", description = "The scenario file that was run.")
    Path scenarioFile;

    @Parameters(index = "1", paramLabel = "DIR", description = "The history folder.")
    Path history;

    @Option(
            names = "--part",
            paramLabel = "FILE.json.gz",
            description = "Only summarise the large tables in DIR into this small file.")
    @Nullable
    Path part;

    @Option(
            names = "--zero-us",
            paramLabel = "US",
            description = "With --part: the wall clock at the scenario's time 0, if DIR has no operator.csv.")
    @Nullable
    Long zeroMicros;

    @Option(names = "--merge", description = "Use the summaries in DIR/parts in place of the large tables.")
    boolean merge;

    @Override
    public Integer call() {
        if (part != null ? merge : zeroMicros != null) {
            throw new InputException("--zero-us goes with --part, and --merge with neither. Drop one.");
        }
        Scenario scenario = Scenario.load(scenarioFile);
        PrintWriter out = spec.commandLine().getOut();
        if (part != null) {
            Checker.summarise(
                    scenario, history, zeroMicros == null ? OptionalLong.empty() : OptionalLong.of(zeroMicros), part);
            out.println(part);
            return 0;
        }
        Result result = merge ? Checker.merge(scenario, history) : Checker.check(scenario, history);
        out.println(result.text());
        out.println("Report: " + history.resolve(Checker.REPORT));
        return result.ok() ? 0 : 1;
    }
}
