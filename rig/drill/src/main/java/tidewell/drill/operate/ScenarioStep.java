package tidewell.drill.operate;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tidewell.drill.client.RemoteCluster;
import tidewell.drill.support.LongCommand;
import tidewell.drill.support.Progress;
import tidewell.scenario.Scenario;

/** A step that concerns a scenario. */
abstract class ScenarioStep extends LongCommand {
    @Parameters(paramLabel = "SCENARIO", description = "The scenario file.")
    private Path scenarioFile;

    @Mixin
    NodeList nodes = new NodeList();

    abstract void run(Scenario scenario, RemoteCluster cluster, Progress progress)
            throws IOException, InterruptedException;

    /** Millions of units in the heap would make the collector pause a step that has no use for them. */
    boolean needsFleet() {
        return false;
    }

    @Override
    protected final boolean run(Progress progress) throws IOException, InterruptedException {
        Scenario scenario = Scenario.load(scenarioFile, _ -> needsFleet());
        try (var cluster = new RemoteCluster(scenario, nodes.clients(scenario.nodes()))) {
            run(scenario, cluster, progress);
            return true;
        }
    }
}
