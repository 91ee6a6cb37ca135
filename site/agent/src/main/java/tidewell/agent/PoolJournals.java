package tidewell.agent;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A unit's journals, one for each pool that it has served. Tokens and stamps mean something in one pool only, so when
 * the unit is moved, the journal of the pool before is set aside as {@code FILE@POOL.old}.
 *
 * @param current that of the pool to serve
 * @param owed those of other pools that still hold records, each for {@link DirectUnit#handingIn}
 */
public record PoolJournals(FileJournal current, List<FileJournal> owed) {
    private static final Pattern POOL = Pattern.compile("[\\w.-]+");
    private static final String ASIDE = ".old";

    /** A file that names no pool becomes this one's. A power cut between any two steps loses nothing. */
    public static PoolJournals open(Path path, String pool, int capacity) throws IOException {
        if (!POOL.matcher(pool).matches()) {
            throw new IllegalArgumentException("'" + pool + "' is no pool's name");
        }
        Path file = path.toAbsolutePath();
        String before = Files.exists(file) ? FileJournal.open(file, capacity).pool() : "";
        if (!before.isEmpty() && !before.equals(pool)) {
            move(file, aside(file, before));
        }
        if (Files.notExists(file) && Files.exists(aside(file, pool))) {
            move(aside(file, pool), file);
        }
        var current = FileJournal.open(file, capacity);
        if (current.pool().isEmpty()) {
            current.rewrite(pool);
        }
        return new PoolJournals(current, owed(file, pool, capacity));
    }

    private static List<FileJournal> owed(Path file, String pool, int capacity) throws IOException {
        var owed = new ArrayList<FileJournal>();
        try (Stream<Path> beside = Files.list(file.getParent())) {
            for (Path other : beside.sorted().toList()) {
                String name = other.getFileName().toString();
                if (name.startsWith(file.getFileName() + "@") && name.endsWith(ASIDE)) {
                    var journal = FileJournal.open(other, capacity);
                    boolean hasOpen = journal.noted()
                            .filter(noted -> noted.getEpoch() != 0)
                            .isPresent();
                    if ((hasOpen || !journal.records().isEmpty())
                            && !journal.pool().equals(pool)) {
                        owed.add(journal);
                    }
                }
            }
        }
        return List.copyOf(owed);
    }

    private static Path aside(Path file, String pool) {
        return file.resolveSibling(file.getFileName() + "@" + pool + ASIDE);
    }

    /** Refuses to replace a file. */
    private static void move(Path from, Path to) throws IOException {
        Files.move(from, to);
        FileJournal.syncFolderOf(to);
    }
}
