package tidewell.node.pool;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.dispatch.notices.Watchdog;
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
    private static final Logger LOG = LoggerFactory.getLogger(WarningKeeper.class);

    /** No pool has this name. */
    private static final String NAME = "running.all";

    private final KeptWarnings kept;
    private final HostedPools pools;
    private final Clock clock;
    private Map<String, List<Notice>> waiting = Map.of();
    private Map<String, List<Notice>> written = Map.of();
    private Optional<Path> file = Optional.empty();

    public WarningKeeper(KeptWarnings kept, HostedPools pools, Clock clock) {
        this.kept = kept;
        this.pools = pools;
        this.clock = clock;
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
        var unlogged = new LinkedHashMap<String, List<Notice>>();
        for (HostedPool pool : pools.all()) {
            pool.watchdog()
                    .map(Watchdog::unlogged)
                    .filter(warnings -> !warnings.isEmpty())
                    .ifPresent(warnings -> unlogged.put(pool.placement().pool(), warnings));
        }
        if (unlogged.entrySet().stream().anyMatch(pool -> hasOverdue(pool.getKey(), pool.getValue()))) {
            written = unlogged;
            kept.keep(unlogged, NAME, clock.wallMicros()).ifPresent(newer -> {
                file.filter(former -> !former.equals(newer)).ifPresent(WarningKeeper::delete);
                file = Optional.of(newer);
            });
        }
        waiting = unlogged;
    }

    private boolean hasOverdue(String pool, List<Notice> unlogged) {
        var overdue = new HashSet<>(waiting.getOrDefault(pool, List.of()));
        written.getOrDefault(pool, List.of()).forEach(overdue::remove);
        return !overdue.isEmpty() && unlogged.stream().anyMatch(overdue::contains);
    }

    private static void delete(Path outdated) {
        try {
            Files.deleteIfExists(outdated);
        } catch (IOException problem) {
            LOG.warn("{} cannot be deleted: {}", outdated, problem.toString());
        }
    }
}
