package tidewell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ProfileAgentTest {
    private static final String PYTHON = "/usr/bin/python3";

    @Test
    void aMadeUpMakePassesItsProbeAndThenKeepsEveryRule() throws Exception {
        assumeTrue(
                new ProcessBuilder("sh", "-c", PYTHON + " -c 'import pymodbus.server.async_io'")
                                .start()
                                .waitFor()
                        == 0,
                "needs Debian's python3-pymodbus and python3-serial-asyncio");
        var script = new ProcessBuilder(
                        "../site/modbus/try-profile",
                        "../site/modbus/src/test/resources/acme.yaml",
                        PYTHON + " ../site/modbus/src/test/python/makes/acme.py 10")
                .redirectErrorStream(true);
        script.environment().put("TRIPS", "1");
        script.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        script.environment()
                .put("TIDEWELL", Path.of(System.getProperty("java.home"), "bin", "java") + " " + Main.class.getName());
        Process running = script.start();

        assertThat(running.inputReader().readAllAsString())
                .contains("This site can meet 4 s", "garage,p01,acme,direct,5,5,", "kept      trip", "kept      revert")
                .containsPattern("All \\d+ rules kept");
        assertThat(running.waitFor()).isZero();
    }
}
