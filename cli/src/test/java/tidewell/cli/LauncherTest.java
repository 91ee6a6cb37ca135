package tidewell.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The launcher of an unpacked archive, with a stand-in for the JDK that prints its arguments. */
@Timeout(180)
@Tag("slow")
class LauncherTest {
    private static final String CACHE_OPTION = "-XX:AOTCache=";
    private static final String JAVA = """
            #!/bin/sh
            echo "$@"
            case "$*" in *AOTMode=create*)
              for option; do case $option in -XX:AOTCache=*) echo made >"${option#*=}" ;; esac; done
              [ ! -e "$JAVA_HOME/failing" ]
            esac
            """;

    private record Run(int status, String output) {}

    private final Path root;

    LauncherTest(@TempDir Path folder) throws IOException {
        root = folder.resolve("with space");
        for (String file : List.of("lib/a.jar", "jvm.options", "jdk/lib/modules", "jdk/lib/server/libjvm.so")) {
            write(file, "first");
        }
        write("jdk/release", "JAVA_VERSION=\"25.0.3\"\n");
        Files.setPosixFilePermissions(write("jdk/bin/java", JAVA), PosixFilePermissions.fromString("rwx------"));
        Path launcher = Path.of(System.getProperty("tidewell.home"), "tidewell");
        Files.copy(launcher, root.resolve("tidewell"), StandardCopyOption.COPY_ATTRIBUTES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"lib/a.jar", "lib/added.jar", "jvm.options", "jdk/lib/server/libjvm.so"})
    void aCacheIsNeverUsedAfterWhatItWasMadeFromHasChanged(String changed) throws Exception {
        assertThat(tidewell("prepare").status()).isZero();
        assertThat(tidewell("node").output()).contains(CACHE_OPTION);

        write(changed, "the second");

        assertThat(tidewell("node").output())
                .contains("Main node", "tidewell prepare")
                .doesNotContain(CACHE_OPTION);
        tidewell("prepare");
        assertThat(tidewell("node").output()).contains(CACHE_OPTION);
        assertThat(root.resolve("cache").toFile().list((_, name) -> name.endsWith(".aot")))
                .hasSize(1);
    }

    @Test
    void aFailedPreparationLeavesNoCacheAndSaysWhereToLook() throws Exception {
        write("jdk/failing", "");

        Run failed = tidewell("prepare");

        assertThat(failed.status()).isEqualTo(2);
        assertThat(failed.output()).contains("prepare.log");
        assertThat(root.resolve("cache").toFile().list()).containsExactly("prepare.log");
        assertThat(tidewell("node").output()).contains("Main node").doesNotContain(CACHE_OPTION);
    }

    /** Its failure would otherwise go unseen, since everything works without the cache. */
    @Test
    void theRehearsalRunsToItsEnd(@TempDir Path folder) throws Exception {
        Run rehearsal = run(new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Stage.class.getName(),
                folder.toString()));

        assertThat(rehearsal.status()).as(rehearsal.output()).isZero();
        assertThat(folder.resolve("operator.csv")).content().contains("p01,1,");
    }

    private Path write(String name, String text) throws IOException {
        Path file = root.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }

    private Run tidewell(String command) throws IOException, InterruptedException {
        var builder = new ProcessBuilder(root.resolve("tidewell").toString(), command);
        builder.environment().keySet().removeIf(name -> name.startsWith("TIDEWELL_"));
        builder.environment().put("JAVA_HOME", root.resolve("jdk").toString());
        return run(builder);
    }

    private static Run run(ProcessBuilder builder) throws IOException, InterruptedException {
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Run(process.waitFor(), output);
    }
}
