package tidewell.node.pool;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.node.runtime.QuietLog;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.protocol.log.Notice;

/**
 * Writes the warnings that wait for their log to {@link KeptWarnings}, so that a crash loses those of a second at most.
 * No warning waits for that, and one that is logged promptly is never written. All pools share one file, since
 * warnings wait most when the node has no time for a sync for each.
 */
public final class WarningKeeper {
    private static final int EVERY_MILLIS = 500;

    // A file is written again with each new warning, until it has this many. Then the next is begun.
    private static final int MAX_OF_A_POOL = 256;
    private static final int MAX_IN_A_FILE = 8_192;

    /** Under 2 GB, and eleven days of a node that is cut off with up to 32 pools. */
    private static final int MAX_FILES = 1_024;

    private static final Logger LOG = LoggerFactory.getLogger(WarningKeeper.class);

    /** No pool has this name. */
    private static final String NAME = "running.all";

    private record Warning(String pool, Notice notice) {}

    private record OpenFile(Path path, List<Warning> warnings) {}

    private final KeptWarnings kept;
    private final Supplier<Map<String, List<Notice>>> unloggedByPool;
    private final Clock clock;
    private final QuietLog failures;
    private Set<Warning> waiting = Set.of();
    private final Set<Warning> written = new HashSet<>();
    private Optional<OpenFile> open = Optional.empty();

    public WarningKeeper(KeptWarnings kept, HostedPools pools, Clock clock) {
        this(kept, () -> unloggedOf(pools), clock);
    }

    WarningKeeper(KeptWarnings kept, Supplier<Map<String, List<Notice>>> unloggedByPool, Clock clock) {
        this.kept = kept;
        this.unloggedByPool = unloggedByPool;
        this.clock = clock;
        failures = new QuietLog(WarningKeeper.class, clock);
    }

    private static Map<String, List<Notice>> unloggedOf(HostedPools pools) {
        var byPool = new LinkedHashMap<String, List<Notice>>();
        for (HostedPool pool : pools.all()) {
            pool.watchdog().ifPresent(timer -> byPool.put(pool.placement().pool(), timer.unlogged()));
        }
        return byPool;
    }

    public void keepWriting(Loop loop) {
        loop.schedule(
                () -> {
                    keepWriting(loop);
                    look();
                },
                EVERY_MILLIS);
    }

    private void look() {
        var unlogged = new LinkedHashSet<Warning>();
        unloggedByPool
                .get()
                .forEach((pool, notices) -> notices.forEach(notice -> unlogged.add(new Warning(pool, notice))));
        written.retainAll(unlogged);
        List<Warning> unwritten =
                unlogged.stream().filter(warning -> !written.contains(warning)).toList();
        boolean overdue = unwritten.stream().anyMatch(waiting::contains);
        waiting = unlogged;
        if (overdue) {
            try {
                add(unwritten);
                written.addAll(unwritten);
            } catch (IOException problem) {
                failures.warn("warnings that wait for their log cannot be kept, which is tried again: " + problem);
            }
        }
    }

    private void add(List<Warning> more) throws IOException {
        // The courier deletes a file that it has handed over.
        Optional<OpenFile> former = open.filter(file -> !Files.notExists(file.path()));
        if (former.isEmpty() && kept.files().size() >= MAX_FILES) {
            throw new IOException(kept.folder() + " has " + MAX_FILES + " files");
        }
        var all = new ArrayList<>(former.map(OpenFile::warnings).orElse(List.of()));
        all.addAll(more);
        Map<String, List<Notice>> byPool = all.stream()
                .collect(Collectors.groupingBy(
                        Warning::pool, TreeMap::new, Collectors.mapping(Warning::notice, Collectors.toList())));
        Path newer = kept.write(byPool, NAME, clock.wallMicros());
        former.map(OpenFile::path).filter(path -> !path.equals(newer)).ifPresent(WarningKeeper::delete);
        boolean full =
                all.size() >= MAX_IN_A_FILE || byPool.values().stream().anyMatch(its -> its.size() >= MAX_OF_A_POOL);
        open = full ? Optional.empty() : Optional.of(new OpenFile(newer, all));
    }

    private static void delete(Path outdated) {
        try {
            Files.deleteIfExists(outdated);
        } catch (IOException problem) {
            LOG.warn("{} cannot be deleted: {}", outdated, problem.toString());
        }
    }
}
