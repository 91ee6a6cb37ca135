package tidewell.drill.operate;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tidewell.common.Address;
import tidewell.common.InputException;
import tidewell.drill.client.ClockReadings;
import tidewell.drill.client.NodeCosts;
import tidewell.drill.client.Operator;
import tidewell.drill.client.RemoteCluster;
import tidewell.drill.client.SimulatorClocks;
import tidewell.drill.support.EventLog;
import tidewell.drill.support.Progress;
import tidewell.drill.support.Tasks;
import tidewell.drill.support.Timetable;
import tidewell.drill.support.WallClock;
import tidewell.scenario.NodeFault;
import tidewell.scenario.NodeSelector;
import tidewell.scenario.Scenario;
import tidewell.web.NodeClient;

@Command(
        name = "run",
        description = "Sends the targets, and writes operator.csv, notices.csv, nodes.csv, clocks.csv, and the events"
                + " on units in events.csv.")
final class RunStep extends ScenarioStep {
    @Option(
            names = "--start-at-us",
            required = true,
            paramLabel = "US",
            description = "The wall clock at the scenario's time 0, as given to the simulators.")
    private long zeroMicros;

    @Option(
            names = "--operator-tls",
            paramLabel = "DIR",
            description = "With --tls: an operator of all the pools. An administrator may not send targets.")
    private @Nullable Path operatorIdentity;

    @Option(
            names = "--simulators",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Every simulator's --clock address. Without them, latency includes their clocks' offsets.")
    private List<String> simulators = List.of();

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "The history's folder.")
    private Path out;

    @Override
    void run(Scenario scenario, RemoteCluster cluster, Progress progress) throws IOException, InterruptedException {
        var times = new Timetable(scenario, zeroMicros);
        double leadSeconds = scenario.firstTargetSeconds() - times.secondsNow();
        if (leadSeconds < 0 || leadSeconds > Duration.ofDays(1).toSeconds()) {
            throw new InputException("--start-at-us puts the first target %,d s from now.".formatted((long) leadSeconds)
                    + " Give a time in the next day, in microseconds since 1970.");
        }
        progress.say("The first target is due in %d s".formatted((long) leadSeconds));
        try (var clocks =
                new SimulatorClocks(simulators.stream().map(Address::parse).toList())) {
            play(times, cluster, progress);
            clocks.unheard().forEach(address -> progress.warn("no simulator told its clock at " + address));
            ClockReadings.write(Files.newBufferedWriter(out.resolve("clocks.csv")), cluster.watch(), clocks.readings());
        }
        cluster.enrolment().standDown().ifPresent(progress::warn);
    }

    private void play(Timetable times, RemoteCluster cluster, Progress progress)
            throws IOException, InterruptedException {
        Scenario scenario = times.scenario();
        List<NodeClient> senders = nodes.clientsAs(operatorIdentity);
        Files.createDirectories(out);
        var costs = new NodeCosts(cluster, node -> cluster.watch().vitals(node).usage());
        try (var operator = new Operator(senders, cluster.watch(), () -> cutOffSides(times));
                var tasks = Tasks.dedicated("operate")) {
            cluster.runDesk(times, tasks);
            tasks.start(() -> operator.send(scenario.targets(), zeroMicros));
            tasks.start(() -> costs.measure(times));
            WallClock.sleepUntil(times.at(scenario.firstTargetSeconds()));
            cluster.lackOfAnsweringUnits().ifPresent(lack -> progress.warn("at the start, " + lack));
            WallClock.sleepUntil(times.at(times.endSeconds()));
            tasks.finish();
            operator.writeHistory(out);
            operator.firstMistake().ifPresent(progress::warn);
        } finally {
            senders.forEach(NodeClient::close);
        }
        costs.write(out);
        var events = new EventLog();
        scenario.unitEvents().forEach(event -> events.onUnits(event, times));
        events.write(out);
    }

    /** Something else cuts the network here, so the schedule is all that the operator knows of it. */
    private static List<Set<Integer>> cutOffSides(Timetable times) {
        double now = times.secondsNow();
        return times.scenario().nodeEvents().stream()
                .filter(event -> event.atSeconds() <= now && now < event.endSeconds())
                .filter(event -> event.fault() instanceof NodeFault.Partition partition
                        && partition.clients() == NodeFault.Clients.KEPT)
                .<Set<Integer>>mapMulti((event, sides) -> {
                    if (event.node() instanceof NodeSelector.Numbered numbered) {
                        sides.accept(Set.copyOf(numbered.nodes()));
                    }
                })
                .toList();
    }
}
