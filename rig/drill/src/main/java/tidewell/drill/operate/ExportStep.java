package tidewell.drill.operate;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tidewell.common.InputException;
import tidewell.drill.client.Export;
import tidewell.drill.client.RemoteCluster;
import tidewell.drill.support.Progress;
import tidewell.drill.support.WallClock;
import tidewell.scenario.Scenario;
import tidewell.scenario.SimulatorRun;

@Command(name = "export", description = "Waits until the pools are at rest, and writes epochs.csv and settlement/.")
final class ExportStep extends ScenarioStep {
    private static final Duration REST_TIMEOUT = Duration.ofSeconds(60);

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "The history's folder.")
    private Path out;

    @Option(
            names = "--only",
            paramLabel = "epochs|settlement",
            description = "Share the work: epochs.csv on the operator's machine, and beside each simulator the"
                    + " settlement of its pools.")
    private @Nullable String only;

    @Override
    void run(Scenario scenario, RemoteCluster cluster, Progress progress) throws IOException, InterruptedException {
        switch (only) {
            case null -> onceAtRest(cluster, cluster.pools(), 0, progress).all(out);
            case "epochs" -> onceAtRest(cluster, cluster.pools(), 0, progress).epochs(out);
            case "settlement" -> {
                SimulatorRun run = SimulatorRun.readOnly(out);
                if (!cluster.pools().containsAll(run.pools())) {
                    throw new InputException(out + ": its simulator ran other pools. Give the scenario that it ran.");
                }
                onceAtRest(cluster, run.pools(), run.share().index(), progress).settlement(run.pools(), out);
            }
            default -> throw new InputException("--only takes epochs or settlement.");
        }
    }

    private static Export onceAtRest(RemoteCluster cluster, List<String> pools, int firstChoice, Progress progress)
            throws InterruptedException {
        WallClock.awaitNone(WallClock.after(REST_TIMEOUT), () -> cluster.lackOfRestAmongLiving(pools))
                .ifPresent(lack -> progress.warn("exporting, although " + lack));
        return new Export(cluster, firstChoice, progress::warn);
    }
}
