package tidewell.node.oncall;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import tidewell.protocol.Clock;

/** What this process uses of its machine. */
final class Usage {
    private static final long FOLDER_SIZE_KEPT_MILLIS = 10_000;
    private static final Path PROCESS_STATUS = Path.of("/proc/self/status");

    private final File data;
    private final Clock clock;
    private long folderBytes;
    private long measureAgainMillis = Long.MIN_VALUE;

    Usage(Path data, Clock clock) {
        this.data = data.toFile();
        this.clock = clock;
    }

    double cpuSeconds() {
        return ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .orElse(Duration.ZERO)
                        .toMillis()
                / 1_000.0;
    }

    /** 0 where the system does not say. */
    long peakResidentBytes() {
        try {
            return Files.readAllLines(PROCESS_STATUS).stream()
                    .filter(line -> line.startsWith("VmHWM:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1_024)
                    .sum();
        } catch (IOException notLinux) {
            return 0;
        }
    }

    long freeBytes() {
        return data.getUsableSpace();
    }

    synchronized long folderBytes() {
        if (clock.nowMillis() >= measureAgainMillis) {
            folderBytes = bytesIn(data);
            measureAgainMillis = clock.nowMillis() + FOLDER_SIZE_KEPT_MILLIS;
        }
        return folderBytes;
    }

    /** Unlike {@code Files.walk}, this does not fail when a file is deleted meanwhile. */
    private static long bytesIn(File file) {
        File[] inside = file.listFiles();
        return inside == null
                ? file.length()
                : Arrays.stream(inside).mapToLong(Usage::bytesIn).sum();
    }
}
