package tidewell.drill;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import tidewell.common.Folders;
import tidewell.common.InputException;
import tidewell.drill.profile.Profiler;

/** The folder of one drill, locked against a second, and cleared of an earlier drill's files. */
final class HistoryFolder implements AutoCloseable {
    /** Also marks the folder as a drill's, whose files the next drill may replace. */
    private static final String LOCK = ".drill";

    private static final List<String> NAMES = List.of(
            "operator.csv",
            "conflicts.csv",
            "notices.csv",
            "events.csv",
            "nodes.csv",
            "clocks.csv",
            "epochs.csv",
            "result.json",
            "report.html",
            "power",
            "areas",
            "commands",
            "traces",
            "reports",
            "interrupted",
            "settlement",
            "simulators",
            Profiler.FOLDER,
            "cluster");

    private final Path path;
    private final FileChannel lock;

    private HistoryFolder(Path path, FileChannel lock) {
        this.path = path;
        this.lock = lock;
    }

    static HistoryFolder claim(Path path) throws IOException {
        if (Files.notExists(path.resolve(LOCK))) {
            ownFiles(path).filter(Files::exists).findFirst().ifPresent(file -> {
                throw new InputException(file + " is in the way, and no drill wrote it. Choose another --out folder.");
            });
        }
        FileChannel lock = open(path);
        if (lock.tryLock() == null) {
            lock.close();
            throw new InputException(
                    path + " is in use by another drill. Wait for it, or choose another --out folder.");
        }
        for (Path file : ownFiles(path).toList()) {
            Folders.delete(file);
        }
        return new HistoryFolder(path, lock);
    }

    private static FileChannel open(Path path) {
        try {
            return FileChannel.open(Files.createDirectories(path).resolve(LOCK), CREATE, WRITE);
        } catch (IOException problem) {
            throw new InputException(
                    path + " cannot be written as a folder (" + problem + "). Choose another --out folder.", problem);
        }
    }

    private static Stream<Path> ownFiles(Path path) {
        return NAMES.stream().map(path::resolve);
    }

    /** Where the tables of a scenario that is generated for this drill go. */
    static Path generated(Path out) {
        return out.resolve("scenario");
    }

    Path path() {
        return path;
    }

    /** For the nodes' configs, logs and data. */
    Path cluster() {
        return path.resolve("cluster");
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
