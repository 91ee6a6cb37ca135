package tidewell.input;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * Changes to files that outlast a loss of power. A rename alone does not: the new name may reach the disk before the
 * content, and a name is kept only once the folder that lists it is synced.
 */
public final class Durable {
    private Durable() {}

    /** Puts a finished file, or a folder with all that is in it, in its place in one step. */
    public static void install(Path draft, Path place) throws IOException {
        try (var paths = Files.walk(draft)) {
            for (Path path : paths.toList()) {
                sync(path);
            }
        }
        Files.move(draft, place, StandardCopyOption.ATOMIC_MOVE);
        sync(place.toAbsolutePath().resolveSibling("."));
    }

    /** Makes a folder and any that are missing above it. */
    public static Path createFolder(Path folder) throws IOException {
        Path parent = folder.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            createFolder(parent);
            Files.createDirectories(folder);
            sync(parent);
        }
        return folder;
    }

    private static void sync(Path path) throws IOException {
        try (var channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
