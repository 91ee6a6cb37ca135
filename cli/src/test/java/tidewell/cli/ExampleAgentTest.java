package tidewell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tidewell.simulator.conformance.ConformanceCommand;
import tidewell.testkit.TestPorts;

@Tag("slow")
class ExampleAgentTest {
    private static final String PYTHON = "/usr/bin/python3";

    @TempDir
    Path folder;

    @BeforeEach
    void compileTheMessages() throws IOException, InterruptedException {
        assumeTrue(
                succeeds("sh", "-c", "command -v protoc && " + PYTHON + " -c 'import paho.mqtt, google.protobuf'"),
                "needs Debian's python3-paho-mqtt, python3-protobuf and protobuf-compiler");
        assertThat(succeeds(
                        "protoc",
                        "-I../protocol/src/main/protobuf/tidewell/v1",
                        "--python_out=" + folder,
                        "unit.proto"))
                .isTrue();
    }

    @Test
    void theExampleFailsSafe() throws IOException, InterruptedException {
        assertPasses(new ProcessBuilder(PYTHON, "-B", "../examples/agent/test_agent.py"));
    }

    @Test
    void aKilledBridgeGivesNoFalseMet() throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of(PYTHON, "-B", "../examples/agent/test_bridge.py", folder.toString()));
        IntStream.range(0, 9).forEach(_ -> command.add(Integer.toString(TestPorts.claim())));
        command.addAll(List.of(
                "--",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of("../jvm.options").toAbsolutePath(),
                "-Xmx512m",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        assertPasses(new ProcessBuilder(command));
    }

    private void assertPasses(ProcessBuilder tests) throws IOException, InterruptedException {
        tests.environment().put("PYTHONPATH", folder.toString());
        Process running = tests.redirectErrorStream(true).start();
        String output = running.inputReader().readAllAsString();
        assertThat(running.waitFor()).as(output).isZero();
    }

    @Test
    void theExampleKeepsEveryRule() throws IOException {
        Path agent = Files.copy(Path.of("../examples/agent/agent.py"), folder.resolve("agent.py"));

        String trip = "--trip=" + folder.resolve("tripped");
        var output = new StringWriter();
        int status = new CommandLine(new ConformanceCommand())
                .setOut(new PrintWriter(output))
                .execute(
                        trip,
                        "--",
                        PYTHON,
                        agent.toString(),
                        "--nodes={node}",
                        "--pool=p01",
                        trip,
                        "--unit=garage",
                        "--journal={dir}/journal.db");

        assertThat(output.toString()).contains("All 21 rules kept.", "kept      pace", "kept      counters");
        assertThat(status).isZero();
    }

    private static boolean succeeds(String... command) throws IOException, InterruptedException {
        return new ProcessBuilder(command).start().waitFor() == 0;
    }
}
