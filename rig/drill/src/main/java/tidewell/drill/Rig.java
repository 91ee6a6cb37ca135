package tidewell.drill;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import tidewell.drill.client.RemoteCluster;
import tidewell.drill.local.AotCache;
import tidewell.drill.local.Jvms;
import tidewell.drill.local.LocalCluster;
import tidewell.drill.support.DrillFailure;
import tidewell.drill.support.Progress;
import tidewell.drill.support.WallClock;
import tidewell.scenario.Scenario;
import tidewell.web.NodeClient;

/** A scenario's cluster and fleet on this machine, brought up to where they can take a first target. */
record Rig(LocalCluster local, RemoteCluster remote) implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    /** A fleet may be so flaky that the share which answers never gets high. */
    private static final Duration ANSWERING_TIMEOUT = Duration.ofSeconds(20);

    /** What to start. {@code simulatorOptions} are further arguments of {@code tidewell simulate}. */
    record Plan(
            Path scenarioFile,
            Scenario scenario,
            Jvms jvms,
            Path folder,
            LocalCluster.PortSource ports,
            List<String> simulatorOptions,
            boolean warmUp) {}

    /** Leaves nothing running if it fails. */
    static Rig start(Plan plan, Progress progress) throws IOException, InterruptedException {
        AotCache.prepare();
        var local = new LocalCluster(plan.scenario, plan.jvms, plan.folder);
        Rig rig = null;
        try {
            progress.say("Starting %d nodes. Their configs and logs are in %s"
                    .formatted(plan.scenario.nodes(), plan.folder));
            local.startNodes(plan.ports, plan.warmUp);
            rig = new Rig(local, new RemoteCluster(plan.scenario, clients(local)));
            rig.bringUp(plan, progress);
            return rig;
        } catch (IOException | InterruptedException | RuntimeException failure) {
            if (rig != null) {
                rig.remote.close();
            }
            local.close();
            throw failure;
        }
    }

    private static List<NodeClient> clients(LocalCluster local) {
        return local.httpAddresses().stream()
                .map(address -> new NodeClient(address, null))
                .toList();
    }

    private void bringUp(Plan plan, Progress progress) throws IOException, InterruptedException {
        require(remote.watch()::lackOfNodes);
        progress.say("Enrolling %,d units in %d pools"
                .formatted(plan.scenario.fleet().size(), plan.scenario.pools().size()));
        remote.enrolment().enrol();
        require(remote::lackOfEnrolment);
        progress.say("Starting the simulated fleet");
        local.startSimulators(plan.scenarioFile, plan.simulatorOptions);
        require(this::lackOfLinks);
        WallClock.awaitNone(WallClock.after(ANSWERING_TIMEOUT), unlessCrashed(remote::lackOfAnsweringUnits))
                .ifPresent(lack -> progress.warn("going on, although " + lack));
    }

    private Optional<String> lackOfLinks() {
        local.lackOfRoom().ifPresent(lack -> {
            throw new DrillFailure(lack);
        });
        return local.simulators().lackOfLinks();
    }

    private void require(Supplier<Optional<String>> lack) throws InterruptedException {
        DrillFailure.unlessSupplied(START_TIMEOUT, unlessCrashed(lack));
    }

    private Supplier<Optional<String>> unlessCrashed(Supplier<Optional<String>> lack) {
        return () -> {
            local.crash().ifPresent(obituary -> {
                throw new DrillFailure(obituary);
            });
            return lack.get();
        };
    }

    @Override
    public void close() throws IOException {
        remote.close();
        local.close();
    }
}
