package tidewell.cli.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tidewell.cli.Main;
import tidewell.scenario.Recipe;
import tidewell.scenario.Scenario;

@EnabledOnOs(OS.LINUX)
@Tag("slow")
class QueryOutputTest {
    @TempDir
    static Path archive;

    @BeforeAll
    static void recordMoreThanAPipeHolds() {
        Scenario scenario =
                Recipe.parse("{units: 200, pools: 1, duration_s: 60}").generate();
        new VirtualPool(scenario, scenario.pools().getFirst(), archive).run();
    }

    @Test
    void aReaderThatHasHadEnoughIsNoError() throws IOException, InterruptedException {
        Process query = query().start();
        try (var rows = query.inputReader(UTF_8)) {
            assertThat(rows.readLine()).startsWith("pool,epoch");
        }

        assertThat(query.getErrorStream()).asString(UTF_8).doesNotContain("tidewell:");
        assertThat(query.waitFor()).isZero();
    }

    @Test
    void aFullDiskIsOne() throws IOException, InterruptedException {
        Process query = query().redirectOutput(new File("/dev/full")).start();

        assertThat(query.getErrorStream()).asString(UTF_8).contains("tidewell:");
        assertThat(query.waitFor()).isEqualTo(2);
    }

    @Test
    void soItIsForACommandThatPrintsText() throws IOException, InterruptedException {
        Process version =
                tidewell("--version").redirectOutput(new File("/dev/full")).start();

        assertThat(version.getErrorStream()).asString(UTF_8).contains("not whole");
        assertThat(version.waitFor()).isEqualTo(2);
    }

    private static ProcessBuilder query() {
        return tidewell("query", "commands", "--pool=p01", "--archive=" + archive);
    }

    private static ProcessBuilder tidewell(String... words) {
        var process = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName());
        process.command().addAll(List.of(words));
        return process;
    }
}
