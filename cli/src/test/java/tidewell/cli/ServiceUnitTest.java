package tidewell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ServiceUnitTest {
    /** A node cannot tell a misspelt host from a name service that is down. */
    @Test
    void noExitAndNoNumberOfThemKeepsANodeDown() throws IOException {
        assertThat(Files.readAllLines(Path.of("../packaging/tidewell.service")))
                .contains("Restart=always", "StartLimitIntervalSec=0")
                .noneMatch(line -> line.startsWith("RestartPreventExitStatus"));
    }
}
