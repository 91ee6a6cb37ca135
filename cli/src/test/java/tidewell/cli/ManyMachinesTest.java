package tidewell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidewell.drill.local.Ports;
import tidewell.drill.support.Tasks;
import tidewell.drill.support.WallClock;
import tidewell.node.Node;
import tidewell.node.NodeConfig;
import tidewell.web.Json;
import tools.jackson.databind.JsonNode;

/** The steps of a drill on many machines, with a thread and a folder standing in for each machine. */
@Tag("slow")
class ManyMachinesTest {
    private static final Duration TIME_TO_LINK = Duration.ofSeconds(6);

    @TempDir
    Path folder;

    @Test
    @Timeout(300)
    void twoSimulatorsPartsAddUpToAHistoryThatKeepsEveryPromise() throws IOException, InterruptedException {
        run("generate", "--units=200", "--pools=2", "--nodes=1", "--replicas=1", "--duration-s=14", "--out", folder);
        Path scenario = folder.resolve("scenario.yaml");
        Path history = folder.resolve("operator");
        try (var ports = Ports.anyFree();
                var _ = start(ports);
                var machines = Tasks.dedicated("machine")) {
            String http = "--nodes=" + Ports.address(ports.http());
            String mqtt = "--nodes=" + Ports.address(ports.mqtt());
            // The clocks answer on UDP, where the numbers of the node's ports are free.
            List<String> clocks = List.of(Ports.address(ports.peer()), Ports.address(ports.http()));
            run("operate", "enrol", scenario, http);
            String start = "--start-at-us=" + WallClock.after(TIME_TO_LINK);

            for (int index : List.of(0, 1)) {
                Path own = folder.resolve("simulator" + index);
                machines.start(() -> {
                    run(
                            "simulate",
                            scenario,
                            mqtt,
                            "--part",
                            index + "/2",
                            "--clock",
                            clocks.get(index),
                            start,
                            "--out",
                            own);
                    run("operate", "export", scenario, http, "--only", "settlement", "--out", own);
                    run("check", scenario, own, "--part", history.resolve("parts", index + ".json.gz"));
                });
            }
            run("operate", "run", scenario, http, "--simulators", String.join(",", clocks), start, "--out", history);
            run("operate", "export", scenario, http, "--only", "epochs", "--out", history);
            machines.finish();
        }
        run("check", scenario, history, "--merge");

        JsonNode result = Json.MAPPER.readTree(history.resolve("result.json"));
        assertThat(result.at("/simulators/count").asInt()).isEqualTo(2);
        assertThat(result.at("/simulator_clocks").isObject()).isTrue();
        assertThat(result.get("targets"))
                .anyMatch(target -> target.get("delivered").asBoolean());

        Files.delete(history.resolve("parts", "1.json.gz"));
        assertThatThrownBy(() -> run("check", scenario, history, "--merge"))
                .hasMessageContaining("simulator 1/2 is missing");
    }

    private Node start(Ports ports) throws IOException {
        String yaml = """
                node: 0
                data: data
                nodes: [{id: 0, host: %s, peer_port: %s, http_port: %s, mqtt_port: %s}]
                """.formatted(Ports.HOST, ports.peer(), ports.http(), ports.mqtt());
        return Node.start(NodeConfig.read(Files.writeString(folder.resolve("node.yaml"), yaml)));
    }

    private static void run(Object... command) {
        String[] words = Stream.of(command).map(String::valueOf).toArray(String[]::new);
        var output = new StringWriter();
        var writer = new PrintWriter(output);
        if (Main.commandFor(words).setOut(writer).setErr(writer).execute(words) != 0) {
            throw new IllegalStateException("tidewell " + String.join(" ", words) + " failed:\n" + output);
        }
    }
}
