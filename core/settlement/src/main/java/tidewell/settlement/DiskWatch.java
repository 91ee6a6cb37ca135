package tidewell.settlement;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Announces a filling disk while there is still time to order a larger one. */
final class DiskWatch {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);
    private static final Duration NOTICE = Duration.ofDays(30);
    /** Over less, the rise and fall of logs and snapshots would pass for growth. */
    private static final Duration MIN_SPAN = Duration.ofHours(1);

    private static final int MAX_READINGS = 24 * 60;
    private static final double MIN_FREE_SHARE = 0.05;

    private record Reading(Duration at, long freeBytes) {}

    private final Deque<Reading> readings = new ArrayDeque<>();
    private volatile @Nullable String warning;

    Optional<String> warning() {
        return Optional.ofNullable(warning);
    }

    void look(Path folder, long nowMillis) {
        File existing = folder.toAbsolutePath().toFile();
        while (!existing.exists()) {
            existing = existing.getParentFile();
        }
        note(Duration.ofMillis(nowMillis), existing.getUsableSpace(), existing.getTotalSpace());
    }

    void note(Duration now, long freeBytes, long totalBytes) {
        readings.addLast(new Reading(now, freeBytes));
        Reading oldest = readings.size() > MAX_READINGS ? readings.removeFirst() : readings.getFirst();
        Duration span = now.minus(oldest.at());
        long usedBytes = oldest.freeBytes() - freeBytes;
        double secondsLeft = span.compareTo(MIN_SPAN) < 0 || usedBytes <= 0
                ? Double.POSITIVE_INFINITY
                : (double) freeBytes / usedBytes * span.toSeconds();
        String found = null;
        if (secondsLeft < NOTICE.toSeconds()) {
            found = advice(freeBytes, String.format(Locale.ROOT, "will be full in %.1f days", secondsLeft / 86_400));
        } else if (freeBytes < MIN_FREE_SHARE * totalBytes) {
            found = advice(freeBytes, "is nearly full");
        }
        if (found != null && warning == null) {
            LOG.warn("{}", found);
        }
        warning = found;
    }

    private static String advice(long freeBytes, String outlook) {
        return String.format(
                Locale.ROOT,
                "the archive's disk has %.1f GB free and %s: enlarge it, or back up and set retention_days",
                freeBytes / 1e9,
                outlook);
    }
}
