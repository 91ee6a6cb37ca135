package tidewell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tidewell.drill.DrillCommand;
import tidewell.web.Json;
import tools.jackson.databind.JsonNode;

/** The whole product, as real processes. It asserts no speed, since the promises must hold on a busy machine too. */
@Tag("slow")
class DrillTest {
    private static final String RECIPE = """
            name: small
            units: 300
            pools: 2
            duration_s: 24
            events:
              - {at_s: 4.3, do: partition, node: {coordinator_of: p01}, for_s: 4}
              - {at_s: 11.0, do: silence, units: {maker: m1}, for_s: 5}
              - {at_s: 14.7, do: kill, node: {coordinator_of: p02}, for_s: 3, disk: old, age_s: 4}
            """;

    @Test
    @Timeout(300)
    void aDrillWithFaultsKeepsEveryPromiseAndLeavesNoProcess(@TempDir Path folder) throws IOException {
        Path recipe = Files.writeString(folder.resolve("small.yaml"), RECIPE);
        Path history = folder.resolve("history");
        List<ProcessHandle> before = runningJvms();
        var output = new StringWriter();

        int status = new CommandLine(new DrillCommand())
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(recipe.toString(), "--out", history.toString());

        assertThat(status).as(output.toString()).isZero();
        JsonNode result = Json.MAPPER.readTree(history.resolve("result.json"));
        assertThat(result.get("targets"))
                .anyMatch(target -> target.get("delivered").asBoolean());
        assertThat(history.resolve("events.csv"))
                .content()
                .contains("partition,", "silence,", "kill,")
                .doesNotContain("crash");
        assertThat(before).containsAll(runningJvms());
    }

    private static List<ProcessHandle> runningJvms() {
        return ProcessHandle.current()
                .children()
                .filter(child -> child.info().command().orElse("").endsWith("java"))
                .toList();
    }
}
