package tidewell.drill.profile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.drill.support.Timetable;
import tidewell.scenario.Recipe;

class ProfilerTest {
    private static final String PROOF =
            "tidewell/dispatch/verdict/PoolJudge.tick;tidewell/planner/proof/Prover.prove;java/lang/Math.exp";

    @TempDir
    private Path history;

    @Test
    void theWarmCostIsSharedOutByTheInnermostStage() throws IOException {
        var profiler = new Profiler(history);
        slice("node-1-0", 20, "tidewell/catalog/Cold.start 500\n");
        slice("node-1-1", 50, PROOF + " 2\ntidewell/dispatch/Judge.tick 1\n");
        slice("node-2-1", 55, PROOF + " 1\ntidewell/dispatch/CutShortByAKi");
        slice("node-2-2", 200, "tidewell/settlement/Export.run 500\n");
        slice("simulate-3-1", 50, "tidewell/agent/Agent.report 500\n");
        var times = new Timetable(
                Recipe.parse("{seed: 1, units: 40, pools: 1, duration_s: 60}").generate(), 0);

        assertThat(profiler.warm("node", times).table(1_000))
                .isEqualToNormalizingWhitespace("proof 750 Prover 750 dispatch 250 Judge 250");
        assertThat(history.resolve("profile/node.collapsed")).content().contains(PROOF + " 3\n");
        assertThat(history.resolve("profile/node-1-0.slice")).doesNotExist();
    }

    @Test
    void aJvmWithItsOptionsWritesSlices() throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java", "-version"));
        command.addAll(1, new Profiler(history).jvmOptions("node"));

        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        assertThat(history.resolve("profile")).isDirectoryContaining("glob:**/node-*.slice");
    }

    private void slice(String name, int endSeconds, String stacks) throws IOException {
        Path file = Files.writeString(history.resolve("profile", name + ".slice"), stacks);
        Files.setLastModifiedTime(file, FileTime.fromMillis(endSeconds * 1_000L));
    }
}
