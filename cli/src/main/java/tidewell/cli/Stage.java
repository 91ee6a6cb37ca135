package tidewell.cli;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import tidewell.common.Folders;
import tidewell.drill.local.Ports;
import tidewell.drill.support.Tasks;
import tidewell.node.Node;
import tidewell.node.NodeConfig;
import tidewell.node.Rehearsal;
import tidewell.node.runtime.Squeeze;

/**
 * The nodes of a rehearsal, in this process, on loopback and in a temporary folder. Their {@link Traffic} comes from another
 * process, so that this one compiles nothing but a node's code, and that only for how a node uses it.
 */
public final class Stage implements Rehearsal {
    static final int NODES = 3;

    /** The traffic is small and brief, so it is not worth the optimising compiler's time. */
    private static final List<String> TRAFFIC_OPTIONS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-Xms64m",
            "-Xmn32m",
            "-Xmx256m");

    /** Those of this process with which the other can use its ahead-of-time cache. */
    private static final String CACHE_OPTIONS = "-XX:AOTCache=.*|-XX:.(VerifySharedSpaces|UseCompactObjectHeaders)";

    private final List<Ports> ports = new ArrayList<>();
    private final Map<Path, Node> running = new HashMap<>();
    private final Path temporary;

    public Stage() {
        this(Path.of(System.getProperty("java.io.tmpdir")));
    }

    Stage(Path temporary) {
        this.temporary = temporary;
    }

    /**
     * The run from which the JVM makes its ahead-of-time cache. The traffic comes from this process too, so that one cache
     * serves nodes, simulators and drills. The one argument is an empty folder, which the caller deletes.
     */
    public static void main(String[] args) {
        int status = 1;
        try {
            Path folder = Path.of(args[0]).toAbsolutePath();
            var stage = new Stage();
            stage.writeConfigs(folder, true, _ -> false);
            new Traffic(folder, true, Traffic.Script.BRIEF, node -> stage.toggle(config(folder, node)), () -> {})
                    .play();
            status = 0;
        } catch (IOException | InterruptedException | RuntimeException failure) {
            System.err.println("The rehearsal failed: " + failure);
        } finally {
            // The nodes and the simulator end with the process.
            System.exit(status);
        }
    }

    @Override
    public void play(boolean tls, IntPredicate ownPort, CompletionStage<?> cutShort)
            throws IOException, InterruptedException {
        Path folder = Files.createTempDirectory(temporary, "tidewell-rehearsal");
        try {
            writeConfigs(folder, tls, ownPort);
            follow(startTraffic(folder, tls), folder, cutShort);
        } finally {
            clear(folder);
        }
    }

    private static Process startTraffic(Path folder, boolean tls) throws IOException {
        var command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option -> option.matches(CACHE_OPTIONS))
                .forEach(command::add);
        command.addAll(TRAFFIC_OPTIONS);
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        command.addAll(List.of(Traffic.class.getName(), folder.toString(), Boolean.toString(tls)));
        return new ProcessBuilder(command).redirectError(Redirect.DISCARD).start();
    }

    private void follow(Process traffic, Path folder, CompletionStage<?> cutShort)
            throws IOException, InterruptedException {
        var _ = cutShort.thenRun(traffic.toHandle()::destroyForcibly);
        try (var lines = traffic.inputReader();
                var squeeze = new Squeeze()) {
            String last = "";
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                last = line;
                if (line.equals(Traffic.SQUEEZE)) {
                    squeeze.start();
                } else if (line.startsWith(Traffic.CUE) && traffic.isAlive()) {
                    toggle(config(folder, Integer.parseInt(line.substring(Traffic.CUE.length()))));
                }
            }
            if (traffic.waitFor() != 0) {
                throw new IOException("its traffic ended with status " + traffic.exitValue() + ": " + last);
            }
        } finally {
            traffic.destroyForcibly().waitFor();
        }
    }

    static Path config(Path folder, int node) {
        return folder.resolve("node" + node + ".yaml");
    }

    private void writeConfigs(Path folder, boolean tls, IntPredicate ownPort) throws IOException {
        var nodes = new StringBuilder("cluster: rehearsal\nnodes:\n");
        while (ports.size() < NODES) {
            Ports its = Ports.anyFree();
            if (IntStream.of(its.peer(), its.http(), its.mqtt()).anyMatch(ownPort)) {
                its.close();
            } else {
                nodes.append("  - {id: %s, host: %s, peer_port: %s, http_port: %s, mqtt_port: %s}\n"
                        .formatted(ports.size(), Ports.HOST, its.peer(), its.http(), its.mqtt()));
                ports.add(its);
            }
        }
        for (int id = 0; id < NODES; id++) {
            String own = "node: " + id + "\ndata: data" + id + "\n" + (tls ? "tls: pki/node-" + id + "\n" : "");
            Files.writeString(config(folder, id), own + nodes);
        }
    }

    /** Starts a node that does not run, and stops one that does. */
    private void toggle(Path config) {
        Node node = running.remove(config);
        if (node == null) {
            running.put(config, Node.start(NodeConfig.read(config)));
        } else {
            node.close();
        }
    }

    /** The nodes stop side by side, since a pool may be waiting for the real one. */
    private void clear(Path folder) throws IOException, InterruptedException {
        try (var stops = Tasks.dedicated("rehearsal")) {
            running.values().forEach(node -> stops.start(node::close));
            ports.forEach(block -> stops.start(block::close));
            stops.finish();
        } finally {
            Folders.delete(folder);
        }
    }
}
