package tidewell.drill.local;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The JVM's ahead-of-time cache. Only the launcher knows which file fits this build, and it names it in a property. */
public final class AotCache {
    private AotCache() {}

    /** Has the launcher make it, if it is missing. A failure costs only speed, and the launcher says why. */
    public static void prepare() throws IOException, InterruptedException {
        if (file().filter(Files::notExists).isPresent()) {
            new ProcessBuilder(
                            Path.of(System.getProperty("tidewell.home"), "tidewell")
                                    .toString(),
                            "prepare")
                    .redirectOutput(Redirect.DISCARD)
                    .redirectError(Redirect.INHERIT)
                    .start()
                    .waitFor();
        }
    }

    static Optional<String> jvmOption() {
        return file().filter(Files::isReadable).map(file -> "-XX:AOTCache=" + file);
    }

    private static Optional<Path> file() {
        return Optional.ofNullable(System.getProperty("tidewell.cache")).map(Path::of);
    }
}
