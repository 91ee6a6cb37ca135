package tidewell.drill.operate;

import java.time.Duration;
import picocli.CommandLine.Command;
import tidewell.drill.client.RemoteCluster;
import tidewell.drill.support.DrillFailure;
import tidewell.drill.support.Progress;
import tidewell.scenario.Scenario;

@Command(name = "enrol", description = "Enrols the pools and the fleet, and waits until every replica has them.")
final class EnrolStep extends ScenarioStep {
    private static final Duration ENROLMENT_TIMEOUT = Duration.ofMinutes(5);

    @Override
    boolean needsFleet() {
        return true;
    }

    @Override
    void run(Scenario scenario, RemoteCluster cluster, Progress progress) throws InterruptedException {
        cluster.watch().awaitAllNodes();
        cluster.enrolment().enrol();
        DrillFailure.unlessSupplied(ENROLMENT_TIMEOUT, cluster::lackOfEnrolment);
        progress.say("Enrolled %,d units in %d pools"
                .formatted(scenario.fleet().size(), scenario.pools().size()));
    }
}
