package tidewell.catalog.lead;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.change.ChangeUptake;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.edit.AreaParts;
import tidewell.catalog.placement.UnitTransfers;
import tidewell.catalog.wire.PoolRow;
import tidewell.protocol.log.AreaLimit;

/** Raises pools' parts of an area's limit, once no command that rests on a larger part of another can be in force, and no log may still give more than its own. */
final class RisingParts {
    private record Part(double part, long ratedWatts) {}

    private static final class Pause {
        final List<Part> parts;

        /** As they were when those parts were first seen. */
        final List<PoolRow> pools;

        OptionalLong loggedMillis = OptionalLong.empty();

        Pause(List<Part> parts, List<PoolRow> pools) {
            this.parts = parts;
            this.pools = pools;
        }

        boolean isOver(NodeCensus census) {
            if (loggedMillis.isEmpty()
                    && pools.stream()
                            .allMatch(pool -> ChangeUptake.logged(pool, pool.getDefinitionVersion(), census))) {
                loggedMillis = OptionalLong.of(census.nowMillis());
            }
            return census.nowMillis() - loggedMillis.orElse(census.nowMillis()) >= UnitTransfers.QUIET_AFTER_MILLIS;
        }
    }

    private Map<String, Pause> pauseByArea = Map.of();
    private long seenVersion = -1;

    /** Comes before any step that changes units in this draft. */
    void step(CatalogDraft draft, NodeCensus census) {
        Directory directory = draft.base().directory();
        if (directory.version() != seenVersion) {
            seenVersion = directory.version();
            pauseByArea = pauses(directory);
        }
        List<String> due = pauseByArea.entrySet().stream()
                .filter(pause -> pause.getValue().isOver(census))
                .filter(pause -> pause.getValue().pools.stream()
                        .allMatch(pool -> keepsToItsPart(pool, pause.getKey(), directory, census)))
                .map(Map.Entry::getKey)
                .toList();
        if (!due.isEmpty()) {
            var areas = new AreaParts(draft);
            due.forEach(area -> areas.share(areas.limitOf(area), true));
            areas.write();
        }
    }

    /** @param pool as it was when it got that part */
    private static boolean keepsToItsPart(PoolRow pool, String area, Directory directory, NodeCensus census) {
        return directory.poolRow(pool.getSettings().getName()).stream()
                .flatMap(directory::logsOf)
                .allMatch(log -> census.loads(log, pool.getDefinitionVersion())
                        .filter(loads -> !loads.getOverdrawnAreasList().contains(area))
                        .isPresent());
    }

    /** A pause begins again whenever its area's parts or ratings change. */
    private Map<String, Pause> pauses(Directory directory) {
        var pauses = new TreeMap<String, Pause>();
        AreaParts.copiesIn(directory).forEach((area, byPool) -> {
            if (AreaParts.isHeldBack(byPool.values())) {
                List<Part> parts =
                        byPool.values().stream().flatMap(RisingParts::parts).toList();
                List<PoolRow> pools = byPool.keySet().stream()
                        .map(pool -> directory.poolRow(pool).orElseThrow())
                        .toList();
                Pause running = pauseByArea.get(area);
                pauses.put(area, running != null && running.parts.equals(parts) ? running : new Pause(parts, pools));
            }
        });
        return pauses;
    }

    private static Stream<Part> parts(AreaLimit copy) {
        return Stream.of(copy.getUp(), copy.getDown()).map(side -> new Part(side.getPart(), side.getRatedW()));
    }
}
