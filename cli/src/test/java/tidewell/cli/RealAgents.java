package tidewell.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Starts the two agents as processes, for the unit garage. */
abstract class RealAgents {
    static final String PYTHON = "/usr/bin/python3";

    @TempDir
    Path folder;

    private final List<Process> processes = new ArrayList<>();

    @AfterEach
    void stop() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
    }

    String[] example() throws IOException, InterruptedException {
        String protoc = "protoc -I../protocol/src/main/protobuf/tidewell/v1 --python_out=" + folder + " unit.proto";
        assumeTrue(
                start("sh", "-c", PYTHON + " -c 'import paho.mqtt, google.protobuf' && " + protoc)
                                .waitFor()
                        == 0,
                "needs Debian's python3-paho-mqtt, python3-protobuf and protobuf-compiler");
        Path agent = Files.copy(Path.of("../examples/agent/agent.py"), folder.resolve("agent.py"));
        return new String[] {PYTHON, agent.toString()};
    }

    /** With an inverter that runs. */
    String[] sunSpecAgent() throws IOException {
        String port = start("sh", "-c", "exec " + PYTHON + " ../site/modbus/src/test/python/inverter.py")
                .inputReader()
                .readLine();
        assumeTrue(port != null, "needs Debian's python3-pymodbus and python3-serial-asyncio");
        return new String[] {
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "sunspec",
            "--inverter=127.0.0.1:" + port,
            "--timeout-ms=2000",
            "--own-control=unknown",
            "--settle-ms=0"
        };
    }

    void startFor(String[] agent, String... options) throws IOException {
        start(Stream.of(agent, options, new String[] {"--unit=garage", "--journal=" + journal()})
                .flatMap(Stream::of)
                .toArray(String[]::new));
    }

    Path journal() {
        return folder.resolve("journal");
    }

    private Process start(String... command) throws IOException {
        processes.add(new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start());
        return processes.getLast();
    }
}
