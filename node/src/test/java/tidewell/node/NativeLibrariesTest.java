package tidewell.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tidewell.web.Transport;

@EnabledOnOs(OS.LINUX)
class NativeLibrariesTest {
    static final class Probe {
        private Probe() {}

        static void main(String[] args) throws IOException {
            NativeLibraries.load(Path.of(args[0]));
            System.out.println(Transport.io());
            System.out.println(Files.readString(Path.of("/proc/self/maps")));
        }
    }

    @Test
    void withAnUnusableTemporaryFolderEpollIsLoadedFromTheSpareOne(@TempDir Path folder) throws IOException {
        Path spare = folder.toRealPath().resolve("data");
        Process probe = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + Files.createFile(folder.resolve("no folder")),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Probe.class.getName(),
                        spare.toString())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(probe.getInputStream().readAllBytes(), UTF_8)
                        .lines()
                        .filter(line -> line.contains("native_epoll")))
                .isNotEmpty()
                .allMatch(line -> line.contains(spare.toString()));
    }
}
