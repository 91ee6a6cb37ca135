package tidewell.common;

import java.io.FileOutputStream;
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

    /** Puts a finished folder in its place in one step. Its files should have been written as {@link DraftFile}s. */
    public static void install(Path draft, Path place) throws IOException {
        try (var paths = Files.walk(draft)) {
            for (Path path : paths.toList()) {
                sync(path);
            }
        }
        rename(draft, place);
    }

    static void rename(Path synced, Path place) throws IOException {
        Files.move(synced, place, StandardCopyOption.ATOMIC_MOVE);
        syncFolderOf(place);
    }

    /** Writes a file by way of a {@link DraftFile}. */
    public static void write(Path draft, byte[] bytes, Path place) throws IOException {
        try (var file = new DraftFile(draft)) {
            file.out().write(bytes);
            file.install(place);
        }
    }

    /** Adds all of these bytes to a file, or none if the disk refuses. */
    public static void append(Path file, byte[] bytes) throws IOException {
        try (var out = new FileOutputStream(file.toFile(), true)) {
            long lengthBefore = out.getChannel().size();
            try {
                out.write(bytes);
                out.getFD().sync();
            } catch (IOException refused) {
                out.getChannel().truncate(lengthBefore);
                throw refused;
            }
            if (lengthBefore == 0) {
                syncFolderOf(file);
            }
        }
    }

    /** Makes a folder and any that are missing above it. */
    public static Path createFolder(Path folder) throws IOException {
        Path parent = folder.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            createFolder(parent);
            Files.createDirectories(folder);
            try {
                sync(parent);
            } catch (IOException unsynced) {
                // The next attempt would take a folder that exists for one that is kept.
                Files.deleteIfExists(folder);
                throw unsynced;
            }
        }
        return folder;
    }

    /** As {@link #createFolder}, for keys or owners' names. See {@link Folders#makePrivate}. */
    public static Path createPrivateFolder(Path folder) throws IOException {
        boolean isNew = !Files.isDirectory(folder);
        Folders.makePrivate(createFolder(folder), isNew);
        return folder;
    }

    private static void syncFolderOf(Path path) throws IOException {
        sync(path.toAbsolutePath().resolveSibling("."));
    }

    private static void sync(Path path) throws IOException {
        try (var channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
