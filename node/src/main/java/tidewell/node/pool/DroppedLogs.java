package tidewell.node.pool;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.common.Folders;

/** The logs of replicas that have moved away. They are kept for a while, in case the word to drop them was wrong. */
final class DroppedLogs {
    static final Duration KEPT = Duration.ofDays(1);

    private static final Logger LOG = LoggerFactory.getLogger(DroppedLogs.class);

    private final Path folder;

    DroppedLogs(Path folder) {
        this.folder = folder;
    }

    void add(Path log, Instant now) {
        try {
            deleteOld(now);
            if (Files.exists(log)) {
                Path place = Files.createTempDirectory(Files.createDirectories(folder), log.getFileName() + "-");
                Files.move(log, place.resolve(log.getFileName()));
                Files.setLastModifiedTime(place, FileTime.from(now));
            }
        } catch (IOException problem) {
            LOG.warn("{} has moved away, and could not be set aside in {}: {}", log, folder, problem.toString());
        }
    }

    private void deleteOld(Instant now) throws IOException {
        for (Path place : Folders.list(folder, "")) {
            if (Files.getLastModifiedTime(place).toInstant().plus(KEPT).isBefore(now)) {
                Folders.delete(place);
            }
        }
    }
}
