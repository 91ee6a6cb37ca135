package tidewell.link;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/** Unlike {@link System#nanoTime}, it counts through a suspend. */
public final class BootClock {
    private static final Path UPTIME = Path.of("/proc/uptime");

    private BootClock() {}

    public static LongSupplier millis() {
        return Files.isReadable(UPTIME) ? BootClock::uptimeMillis : () -> System.nanoTime() / 1_000_000;
    }

    private static long uptimeMillis() {
        try {
            return Math.round(Double.parseDouble(Files.readString(UPTIME).split(" ", 2)[0]) * 1_000);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }
}
