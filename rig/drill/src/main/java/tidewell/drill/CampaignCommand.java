package tidewell.drill;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tidewell.checker.Result;
import tidewell.common.Folders;
import tidewell.common.InputException;
import tidewell.drill.campaign.CampaignTally;
import tidewell.drill.campaign.Plot;
import tidewell.drill.support.DrillFailure;
import tidewell.drill.support.LongCommand;
import tidewell.drill.support.Progress;

@Command(
        name = "campaign",
        description = "Runs drills of random faults on nodes, and measures how quickly the pools recover.",
        showDefaultValues = true,
        sortOptions = false)
public final class CampaignCommand extends LongCommand {
    private static final List<String> LARGE_FILES = List.of("commands", "reports", "settlement", "cluster/data");

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "Gets a folder for each run.")
    private Path out;

    @Option(names = "--seed", paramLabel = "N", defaultValue = "1", description = "The first run's. Each adds 1.")
    private long seed;

    @Option(names = "--runs", paramLabel = "N", defaultValue = "10", description = "Each takes about 6 minutes.")
    private int runs;

    @Option(names = "--units", paramLabel = "N", defaultValue = "60000", description = "Units in the fleet.")
    private int units;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            defaultValue = "3",
            description = "Nodes, which all hold every pool.")
    private int replicas;

    @Option(
            names = "--episodes",
            split = ",",
            paramLabel = "KIND",
            description = "What each run holds, repeats allowed. By default one each of: ${COMPLETION-CANDIDATES}.")
    private @Nullable List<Plot.Episode> episodes;

    @Option(
            names = "--scorer",
            paramLabel = "PROGRAM",
            description = "A second checker. It is given the scenario and the history, and must exit with 0.")
    private @Nullable Path scorer;

    @Override
    protected boolean run(Progress progress) throws IOException, InterruptedException {
        checkOptions();
        var tally = new CampaignTally();
        for (long runSeed = seed; runSeed < seed + runs; runSeed++) {
            try {
                runOne(runSeed, tally, progress);
            } catch (DrillFailure failure) {
                progress.warn(String.valueOf(failure.getMessage()));
                tally.addBroken("campaign-" + runSeed);
            }
            tally.write(out.resolve("recoveries.csv"));
            progress.say("\n" + tally.text() + "\n");
        }
        return tally.allPassed();
    }

    private void checkOptions() {
        if (runs < 1 || replicas < 3) {
            throw new InputException("a campaign needs --runs of 1 or more, and --replicas of 3 or more.");
        }
        if (scorer != null && !Files.isExecutable(scorer)) {
            throw new InputException("--scorer " + scorer + " is not a program that can be run. Check the path.");
        }
    }

    /** A run that passes gives up its large files, and one that fails keeps them all. */
    private void runOne(long runSeed, CampaignTally tally, Progress progress) throws IOException, InterruptedException {
        Path history = out.resolve("campaign-" + runSeed);
        var plot = new Plot(runSeed, replicas, episodes == null ? List.of(Plot.Episode.values()) : episodes);
        Path scenario = plot.recipe().with("units", units).writeTo(HistoryFolder.generated(history));
        Result result =
                Drill.run(scenario, history, Set.of(Drill.Extra.KEEP_DATA, Drill.Extra.SECOND_OPERATOR), progress);
        if (tally.add(history, result, replicas, secondScorerPasses(scenario, history, progress))) {
            for (String name : LARGE_FILES) {
                Folders.delete(history.resolve(name));
            }
        }
    }

    private boolean secondScorerPasses(Path scenario, Path history, Progress progress)
            throws IOException, InterruptedException {
        if (scorer == null) {
            return true;
        }
        Path output = history.resolve("second-score.txt");
        int status = new ProcessBuilder(scorer.toAbsolutePath().toString(), scenario.toString(), history.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start()
                .waitFor();
        progress.say("The second checker exited with " + status + ": " + output);
        return status == 0;
    }
}
