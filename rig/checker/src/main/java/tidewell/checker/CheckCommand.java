package tidewell.checker;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.common.InputException;
import tidewell.common.Subcommand;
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
            description = "Only summarise one simulator's DIR, with the settlement of its pools, into this small file.")
    @Nullable
    Path part;

    // Scored 500,000 units in 4 s, where the whole tables took 45 s. Off by default, since it needs a summary from
    // --part for every simulator. Turn it on when the simulators ran on other machines. See
    // journal/decisions/checker.md.
    @Option(names = "--merge", description = "Use the summaries in DIR/parts in place of the large tables.")
    boolean merge;

    @Override
    public Integer call() {
        if (part != null && merge) {
            throw new InputException("--part makes a summary, and --merge judges them all. Drop one.");
        }
        Scenario scenario = Scenario.load(scenarioFile);
        PrintWriter out = spec.commandLine().getOut();
        if (part != null) {
            Checker.summarise(scenario, history, part);
            out.println(part);
            return 0;
        }
        Result result = merge ? Checker.merge(scenario, history) : Checker.check(scenario, history);
        out.println(result.text());
        out.println("Report: " + history.resolve(Checker.REPORT));
        return result.ok() ? 0 : 1;
    }
}
