package tidewell.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tidewell.common.Folders;
import tidewell.common.Yaml;
import tidewell.drill.client.Operator;
import tidewell.drill.client.RemoteCluster;
import tidewell.drill.local.Ports;
import tidewell.drill.support.DrillFailure;
import tidewell.drill.support.Tasks;
import tidewell.drill.support.WallClock;
import tidewell.scenario.FleetTable;
import tidewell.scenario.Recipe;
import tidewell.scenario.Scenario;
import tidewell.scenario.SimUnit;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;
import tools.jackson.databind.JsonNode;

/** What the nodes on a {@link Stage} rehearse with: a fleet over MQTT, an operator over HTTP, and faults. */
public final class Traffic {
    /** A line of output that has this and a node's number asks for that node's start or stop. */
    static final String CUE = "cue ";

    /** This line asks that the nodes be starved for a while. */
    static final String SQUEEZE = "squeeze";

    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration DOWN = Duration.ofMillis(700);

    /** A recipe, and the time before each restart of a node. A squeeze follows the last. */
    record Script(String recipe, List<Integer> restartGapsMillis) {
        /** Enough to load the classes. */
        static final Script BRIEF = new Script("""
                units: 2000
                pools: 3
                duration_s: 3.5
                period_s: 0.5
                direct_share: 0.003
                events:
                  - {at_s: 2, do: silence, units: {maker: m1}}
                """, List.of(1_500));

        /** Code is compiled for the branches that it has taken, so faults come early. A late successor has more to take over. */
        static final Script THOROUGH = new Script("""
                units: 12000
                pools: 8
                hardware: real
                shape: sharp
                duration_s: 28
                period_s: 0.5
                direct_share: 0.02
                drops_per_h: 5
                activations: [{from_s: 3, to_s: 12, level: 0.95}]
                events:
                  - {at_s: 2, do: silence, units: {maker: m1}, for_s: 5}
                  - {at_s: 2, do: freeze, units: {maker: m3}, for_s: 8}
                  - {at_s: 4, do: drain, units: {maker: m3, share: 0.5}, to_pct: 1}
                  - {at_s: 4, do: trip, units: {share: 0.03}, for_s: 2}
                """, List.of(1_500, 7_000, 4_000));
    }

    private final Path folder;
    private final Path pki;
    private final boolean tls;
    private final Script script;
    private final IntConsumer startOrStop;
    private final Runnable squeeze;

    Traffic(Path folder, boolean tls, Script script, IntConsumer startOrStop, Runnable squeeze) {
        this.folder = folder;
        this.tls = tls;
        this.script = script;
        this.startOrStop = startOrStop;
        this.squeeze = squeeze;
        pki = folder.resolve("pki");
    }

    /** The arguments are the stage's folder, and whether it has TLS. */
    public static void main(String[] args) {
        Path folder = Path.of(args[0]);
        Thread.ofPlatform().daemon().start(() -> outliveNoStage(folder));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> outliveNoStage(folder)));
        int status = 1;
        try {
            new Traffic(
                            folder,
                            Boolean.parseBoolean(args[1]),
                            Script.THOROUGH,
                            node -> System.out.println(CUE + node),
                            () -> System.out.println(SQUEEZE))
                    .play();
            status = 0;
        } catch (IOException | InterruptedException | RuntimeException failure) {
            System.out.println(failure.toString().lines().findFirst().orElseThrow());
        } finally {
            if (System.out.checkError()) {
                outliveNoStage(folder);
            }
            Runtime.getRuntime().halt(status);
        }
    }

    /** The input ends with the stage's process, however that dies. Nobody else would then delete its folder. */
    private static synchronized void outliveNoStage(Path folder) {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
            Folders.delete(folder);
        } catch (IOException leftBehind) {
            // Nobody is left to tell.
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    void play() throws IOException, InterruptedException {
        Path scenarioFile = writeScenario();
        if (tls) {
            String hosts = String.join(",", Collections.nCopies(Stage.NODES, Ports.HOST));
            Path pools = folder.resolve("pools.csv");
            run("pki", "init", pki, "--hosts", hosts, "--pools", pools);
        }
        for (int node = 0; node < Stage.NODES; node++) {
            startOrStop.accept(node);
        }
        Scenario scenario = Scenario.load(scenarioFile);
        var cluster = new RemoteCluster(scenario, clients("admin"));
        DrillFailure.unlessSupplied(STEP_TIMEOUT, cluster.watch()::lackOfNodes);
        cluster.enrolment().enrol();
        splitLargestPool(cluster);
        DrillFailure.unlessSupplied(STEP_TIMEOUT, cluster::lackOfEnrolment);
        startFleet(scenarioFile);
        DrillFailure.unlessSupplied(STEP_TIMEOUT, () -> lackOfUnits(cluster));
        operate(cluster, scenario);
    }

    /** Plain meters and inverters take other branches than real ones, so one pool has those. */
    private Path writeScenario() {
        Recipe recipe = Recipe.parse(script.recipe);
        Path file = recipe.writeTo(folder);
        Predicate<SimUnit> plain = unit -> unit.nameplate().pool().equals("p02");
        FleetTable.write(
                folder.resolve("fleet.csv"),
                Stream.concat(
                                recipe.generate().fleet().stream().filter(plain.negate()),
                                recipe.with("hardware", "ideal").generate().fleet().stream()
                                        .filter(plain))
                        .toList());
        return file;
    }

    /** The faults have begun by then, so no share of the fleet can be waited for. */
    private static Optional<String> lackOfUnits(RemoteCluster cluster) {
        return cluster.pools().stream()
                .filter(pool -> cluster.watch()
                        .bestView(pool)
                        .filter(view -> view.answering() > 0)
                        .isEmpty())
                .findFirst()
                .map(pool -> pool + " hears no unit");
    }

    private static void splitLargestPool(RemoteCluster cluster) {
        byte[] table = ("pool,shards\n" + cluster.pools().getFirst() + ",2\n").getBytes(StandardCharsets.UTF_8);
        cluster.nodes().getFirst().call("POST", "/v1/pools", "text/csv", table, JsonNode.class);
    }

    private void operate(RemoteCluster cluster, Scenario scenario) throws IOException, InterruptedException {
        try (var operator = new Operator(clients("operator"), cluster.watch(), List::of);
                var tasks = Tasks.dedicated("rehearsal")) {
            tasks.start(() -> operator.send(scenario.targets(), WallClock.after(Duration.ZERO)));
            for (int node = 0; node < script.restartGapsMillis.size(); node++) {
                Thread.sleep(script.restartGapsMillis.get(node));
                startOrStop.accept(node);
                Thread.sleep(DOWN);
                startOrStop.accept(node);
            }
            squeeze.run();
            tasks.finish();
            operator.writeHistory(folder);
        }
    }

    private void startFleet(Path scenarioFile) {
        var command = new ArrayList<Object>(List.of(
                "simulate", scenarioFile, "--nodes", String.join(",", addresses("mqtt_port")), "--free-running"));
        if (tls) {
            command.addAll(List.of("--tls", pki));
        }
        Thread.ofPlatform().name("simulator").daemon().start(() -> run(command.toArray()));
    }

    private List<NodeClient> clients(String identity) {
        return addresses("http_port").stream()
                .map(address -> NodeOptions.client(address, tls ? pki.resolve(identity) : null))
                .toList();
    }

    private List<String> addresses(String port) {
        return Yaml.read(Stage.config(folder, 0)).get("nodes").items().stream()
                .map(node -> Ports.address(Integer.parseInt(node.get(port).text())))
                .toList();
    }

    private static void run(Object... command) {
        String[] arguments = Stream.of(command).map(String::valueOf).toArray(String[]::new);
        if (Main.commandFor(arguments).execute(arguments) != 0) {
            throw new DrillFailure("tidewell " + String.join(" ", arguments) + " failed");
        }
    }
}
