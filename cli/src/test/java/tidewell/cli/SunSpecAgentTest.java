package tidewell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import tidewell.simulator.conformance.ConformanceCommand;

@Tag("slow")
class SunSpecAgentTest {
    @ParameterizedTest
    @ValueSource(strings = {"watts", "124"})
    void itKeepsEveryRuleOnAModbusServer(String kind, @TempDir Path folder) throws Exception {
        Path trip = folder.resolve("tripped");
        var server = new ProcessBuilder(
                        "sh", "-c", "exec /usr/bin/python3 ../site/modbus/src/test/python/inverter.py " + kind)
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        server.environment().put("TRIP", trip.toString());
        server.environment().put("POWER", folder.resolve("power").toString());
        Process inverter = server.start();
        try {
            String port = inverter.inputReader().readLine();
            assumeTrue(port != null, "needs Debian's python3-pymodbus and python3-serial-asyncio");
            var output = new StringWriter();
            int status = new CommandLine(new ConformanceCommand())
                    .setOut(new PrintWriter(output))
                    .execute(
                            "--trip=" + trip,
                            "--power=" + folder.resolve("power"),
                            "--",
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-cp",
                            System.getProperty("java.class.path"),
                            Main.class.getName(),
                            "sunspec",
                            "--inverter=127.0.0.1:" + port,
                            // The server is Python's, and its speed is not under test.
                            "--timeout-ms=2000",
                            "--own-control=unknown",
                            "--nodes={node}",
                            "--pool=p01",
                            "--unit=garage",
                            "--journal={dir}/journal");
            assertThat(output.toString())
                    .containsPattern("All \\d+ rules kept")
                    .contains("kept      trip", "kept      revert");
            assertThat(status).isZero();
        } finally {
            inverter.destroy();
        }
    }
}
