package tidewell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The figures by which the audit judges a statement are themselves right. */
class AuditFiguresTest {
    private static final String PYTHON = "/usr/bin/python3";

    @Test
    void theyAreTrueOfKnownHistories() throws IOException, InterruptedException {
        assumeTrue(new File(PYTHON).canExecute(), "needs Debian's python3");
        Process running = new ProcessBuilder(PYTHON, "-B", "-m", "audit.checks.test_statements")
                .directory(new File(".."))
                .redirectErrorStream(true)
                .start();
        String output = running.inputReader().readAllAsString();
        assertThat(running.waitFor()).as(output).isZero();
    }
}
