package tidewell.common;

import static java.nio.file.attribute.PosixFilePermission.OTHERS_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_WRITE;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Whole folders at a time. */
public final class Folders {
    private Folders() {}

    /** Deletes a file, or a folder with all that it holds. Links are not followed. */
    public static void delete(Path root) throws IOException {
        if (Files.notExists(root)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }

    /**
     * Gives a folder to its owner alone, if it is new or open to all. One that was opened to a group only stays so, and
     * so does one that all may write to, like {@code /tmp}. A share or another's volume may refuse: ask {@link #openToAll}.
     */
    public static void makePrivate(Path folder, boolean isNew) throws IOException {
        if (isNew
                || (isOpenToAll(folder)
                        && !Files.getPosixFilePermissions(folder).contains(OTHERS_WRITE))) {
            try {
                Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
            } catch (FileSystemException _) {
                // It stays as it is.
            }
        }
    }

    private static boolean isOpenToAll(Path folder) throws IOException {
        return Files.getPosixFilePermissions(folder).contains(OTHERS_EXECUTE);
    }

    /** The warning, if every user of the machine can reach a folder that has keys or owners' names. */
    public static Optional<String> openToAll(Path folder) {
        try {
            return isOpenToAll(folder)
                    ? Optional.of("every user of the machine can read " + folder + ", which is for its own user alone")
                    : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** The files of a folder whose names end in one of these ways, by name. None if there is no such folder. */
    public static List<Path> list(Path folder, String... endings) {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> Stream.of(endings).anyMatch(file.toString()::endsWith))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new InputException(folder + ": it cannot be listed. Check its permissions.", e);
        }
    }

    /** Every file under a folder, which a running node may be changing. */
    public static SortedMap<Path, BasicFileAttributes> files(Path root) throws IOException {
        return files(root, false);
    }

    private static SortedMap<Path, BasicFileAttributes> files(Path root, boolean onlyOwn) throws IOException {
        var files = new TreeMap<Path, BasicFileAttributes>();
        Files.walkFileTree(root, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                files.put(file, attributes);
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException problem) throws IOException {
                if (problem instanceof NoSuchFileException
                        || (onlyOwn && problem instanceof AccessDeniedException && !file.equals(root))) {
                    return FileVisitResult.CONTINUE;
                }
                throw problem;
            }
        });
        return files;
    }

    /** What this user may not read is another's, like the {@code lost+found} of a volume, and does not count. */
    public static long bytes(Path root) throws IOException {
        return files(root, true).values().stream()
                .mapToLong(BasicFileAttributes::size)
                .sum();
    }
}
