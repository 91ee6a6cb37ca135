package tidewell.node.oncall;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.common.Folders;
import tidewell.protocol.Clock;

/** What this process uses of its machine. */
final class Usage {
    private static final long FOLDER_SIZE_KEPT_MILLIS = 10_000;
    private static final int REST_PER_WORK = 100;
    private static final Logger LOG = LoggerFactory.getLogger(Usage.class);
    private static final Path PROCESS_STATUS = Path.of("/proc/self/status");

    private final Path data;
    private final Clock clock;
    private final AtomicBoolean measuring = new AtomicBoolean();
    private volatile @Nullable Long folderBytes;
    private volatile long measureAgainMillis = Long.MIN_VALUE;

    Usage(Path data, Clock clock) {
        this.data = data;
        this.clock = clock;
        // So that the first status has a figure.
        var _ = folderBytes();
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
        return data.toFile().getUsableSpace();
    }

    /** As last measured, or null until then and if that failed. A year's archive has millions of files, so nobody waits for them to be counted. */
    @Nullable
    Long folderBytes() {
        if (clock.nowMillis() >= measureAgainMillis && measuring.compareAndSet(false, true)) {
            Thread.ofPlatform().name("folder-size").daemon().start(this::measure);
        }
        return folderBytes;
    }

    private void measure() {
        long startMillis = clock.nowMillis();
        try {
            folderBytes = Folders.bytes(data.toRealPath());
        } catch (IOException unreadable) {
            folderBytes = null;
            LOG.warn("the size of {} cannot be measured: {}", data, unreadable.toString());
        } finally {
            long restMillis = REST_PER_WORK * (clock.nowMillis() - startMillis);
            measureAgainMillis = clock.nowMillis() + Math.max(FOLDER_SIZE_KEPT_MILLIS, restMillis);
            measuring.set(false);
        }
    }
}
