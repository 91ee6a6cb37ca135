package tidewell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.drill.client.ClusterWatch;
import tidewell.drill.support.DrillFailure;
import tidewell.node.NodeConfig;
import tidewell.web.NodeClient;

@Tag("slow")
class StageTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @Test
    void itSteersAPoolWithShardsAndLeavesNothingBehindWhenCutShort(@TempDir Path temporary) throws Exception {
        var needed = new CompletableFuture<Boolean>();
        var play = new FutureTask<>(() -> {
            new Stage(temporary).play(false, port -> port % 8 == 1, needed);
            return true;
        });
        Thread.ofPlatform().start(play);
        DrillFailure.unlessSupplied(PATIENCE, () -> unless(isSetUp(temporary), "no node has started"));
        NodeConfig config = NodeConfig.read(Stage.config(folders(temporary).getFirst(), 2));
        assertThat(config.founders()).noneMatch(node -> node.peerPort() % 8 == 1);

        try (var node = new NodeClient(config.httpAddress(config.self()), null);
                var watch = new ClusterWatch(List.of(node))) {
            try {
                DrillFailure.unlessSupplied(PATIENCE, () -> unless(isSteered(watch), "no pool with shards is steered"));
            } finally {
                needed.complete(true);
            }

            assertThatThrownBy(play::get).hasMessageContaining("its traffic ended");
            assertThatThrownBy(() -> node.send(node.request("/v1/health").build()))
                    .isInstanceOf(IOException.class);
        }
        assertThat(temporary).isEmptyDirectory();
        assertThat(ProcessHandle.current().children())
                .noneMatch(child -> child.info().commandLine().orElse("").contains("-Xmn32m"));
    }

    @Test
    void norWhenItsProcessIsToldToStop(@TempDir Path temporary) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Endless.class.getName(),
                        temporary.toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            DrillFailure.unlessSupplied(PATIENCE, () -> unless(isSetUp(temporary), "no node has started"));
        } finally {
            process.destroy();
            process.waitFor();
        }

        DrillFailure.unlessSupplied(PATIENCE, () -> unless(folders(temporary).isEmpty(), "its folder is left"));
    }

    static final class Endless {
        private Endless() {}

        public static void main(String[] args) throws Exception {
            new Stage(Path.of(args[0])).play(false, _ -> false, new CompletableFuture<>());
        }
    }

    private static List<Path> folders(Path temporary) {
        return Stream.of(temporary.toFile().list()).map(temporary::resolve).toList();
    }

    private static boolean isSetUp(Path temporary) {
        return folders(temporary).stream().anyMatch(folder -> Files.exists(folder.resolve("data2")));
    }

    private static boolean isSteered(ClusterWatch watch) {
        return watch.bestView("p01~1", List.of(0)).isPresent()
                && watch.bestView("p01", List.of(0))
                        .filter(view -> view.answering() > 0 && !view.atRest())
                        .isPresent();
    }

    private static Optional<String> unless(boolean holds, String lack) {
        return holds ? Optional.empty() : Optional.of(lack);
    }
}
