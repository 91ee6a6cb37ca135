package tidewell.catalog.edit;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.change.RequestTally;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.UnitRows;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.UnitRow;
import tidewell.common.TextFiles;
import tidewell.protocol.AreaLimits;
import tidewell.protocol.Reverts;
import tidewell.protocol.log.AreaLimit;
import tidewell.protocol.log.AreaLimit.Side;
import tidewell.protocol.log.Unit;

/**
 * Gives each pool a copy of the limits of its units' areas, and a part of each by its units' ratings. Pools steer apart and
 * hear of a change at different times, so here a part only ever falls. {@code RisingParts} gives out what that frees.
 * See journal/decisions/limits-in-the-catalog.md.
 */
public final class AreaParts {
    private record Rating(long upWatts, long downWatts) {
        static final Rating NOTHING = new Rating(0, 0);

        Rating plus(Rating other) {
            return new Rating(upWatts + other.upWatts, downWatts + other.downWatts);
        }
    }

    private final CatalogDraft draft;
    private final Directory directory;

    /** Both by area, and then by pool. */
    private final Map<String, SortedMap<String, AreaLimit>> copies;

    private final Map<String, SortedMap<String, Rating>> ratings = new HashMap<>();
    private final Map<String, Long> outlastMillis = new HashMap<>();
    private final Set<String> countedPools = new HashSet<>();
    private final Set<String> changedPools = new TreeSet<>();

    public AreaParts(CatalogDraft draft) {
        this.draft = draft;
        directory = draft.directory();
        copies = copiesIn(directory);
    }

    /** By area, and then by pool. */
    public static SortedMap<String, SortedMap<String, AreaLimit>> copiesIn(Directory directory) {
        var copies = new TreeMap<String, SortedMap<String, AreaLimit>>();
        for (PoolRow pool : pools(directory)) {
            for (AreaLimit limit : pool.getSettings().getLimitsList()) {
                copies.computeIfAbsent(limit.getArea(), _ -> new TreeMap<>())
                        .put(pool.getSettings().getName(), limit);
            }
        }
        return copies;
    }

    static List<PoolRow> pools(Directory directory) {
        return directory.poolRows().stream().filter(Directory::isPool).toList();
    }

    /** So that no version has a unit without its area's limits. */
    public static void followUnits(CatalogDraft draft, RequestTally tally) {
        if (draft.withChangedAreas().isEmpty()) {
            return;
        }
        var areas = new AreaParts(draft);
        if (areas.copies.isEmpty()) {
            return;
        }
        // A restore can bring limits that are new to pools which it does not touch.
        boolean sameAreas = copiesIn(draft.base().directory()).keySet().containsAll(areas.copies.keySet());
        pools(areas.directory).stream()
                .filter(pool -> !sameAreas
                        || draft.withChangedAreas().contains(pool.getSettings().getName()))
                .forEach(areas::count);
        for (String area : areas.limited()) {
            AreaLimit limit = areas.limitOf(area);
            Set<String> knew = Set.copyOf(areas.copiesOf(area).keySet());
            boolean limitedAny = areas.ratedWatts(area) > 0;
            areas.share(limit, false);
            if (limitedAny && areas.ratedWatts(area) == 0 && !areas.withUnits().contains(area)) {
                tally.warn("no unit is left in area %s, so its grid limit holds for none"
                        .formatted(TextFiles.quote(area)));
            }
            areas.poolsIn(area).stream()
                    .filter(pool -> !knew.contains(pool))
                    .forEach(pool -> LimitRows.of(limit)
                            .changesFrom(LimitRows.none(area), Long.MIN_VALUE)
                            .forEach(change -> change.noteIn(tally.recorded(), pool)));
        }
        areas.write();
    }

    /** One pass over the fleet, so that no index of areas has to be kept. */
    void countAll() {
        pools(directory).forEach(this::count);
    }

    private void count(PoolRow pool) {
        String name = pool.getSettings().getName();
        countedPools.add(name);
        draft.units(pool).forEach(row -> count(name, row));
    }

    private void count(String pool, UnitRow row) {
        Unit unit = UnitRows.latest(row);
        if (!unit.getArea().isEmpty() && unit.getStanding() != Unit.Standing.RETIRED) {
            ratings.computeIfAbsent(unit.getArea(), _ -> new TreeMap<>())
                    .merge(
                            row.hasTransfer() ? row.getTransfer().getPool() : pool,
                            row.getUnit().getStanding() == Unit.Standing.ACTIVE
                                    ? new Rating(unit.getDischargeW(), unit.getChargeW())
                                    : Rating.NOTHING,
                            Rating::plus);
            if (unit.getRevertMs() != Reverts.NEVER) {
                outlastMillis.merge(unit.getArea(), Reverts.outlastMillis(unit), Math::max);
            }
            // A pool steers a unit until its own log has it as gone.
            ratings.computeIfAbsent(unit.getArea(), _ -> new TreeMap<>()).putIfAbsent(pool, Rating.NOTHING);
        }
    }

    /** How long past its hold a counted unit may keep a setpoint, of those that end it at all. */
    long outlastSeconds(String area) {
        return Math.ceilDiv(outlastMillis.getOrDefault(area, 0L), 1_000);
    }

    Set<String> withUnits() {
        return ratings.keySet();
    }

    private long ratedWatts(String area) {
        return copiesOf(area).values().stream()
                .mapToLong(copy -> copy.getUp().getRatedW() + copy.getDown().getRatedW())
                .sum();
    }

    List<String> limited() {
        return List.copyOf(copies.keySet());
    }

    /** Those with a limit, or with a unit that was counted. */
    Set<String> known() {
        var known = new TreeSet<>(copies.keySet());
        known.addAll(ratings.keySet());
        return known;
    }

    Set<String> poolsIn(String area) {
        return ratingsIn(area).keySet();
    }

    /** It has no rows if the area has no limit. */
    public AreaLimit limitOf(String area) {
        return copiesOf(area).values().stream()
                .max(Comparator.comparingLong(AreaLimit::getEdition))
                .orElseGet(() -> AreaLimit.newBuilder().setArea(area).build());
    }

    private SortedMap<String, AreaLimit> copiesOf(String area) {
        return copies.getOrDefault(area, new TreeMap<>());
    }

    /** A pool keeps its copy when its last unit leaves, since that unit may still be under a command. */
    private SortedMap<String, Rating> ratingsIn(String area) {
        var byPool = new TreeMap<>(ratings.getOrDefault(area, new TreeMap<>()));
        copiesOf(area)
                .forEach((pool, copy) -> byPool.merge(
                        pool,
                        countedPools.contains(pool)
                                ? Rating.NOTHING
                                : new Rating(
                                        copy.getUp().getRatedW(), copy.getDown().getRatedW()),
                        Rating::plus));
        return byPool;
    }

    /** @param atOnce no pool can be using more than its due part, so parts may rise too */
    public void share(AreaLimit limit, boolean atOnce) {
        SortedMap<String, Rating> byPool = ratingsIn(limit.getArea());
        Rating all = byPool.values().stream().reduce(Rating.NOTHING, Rating::plus);
        SortedMap<String, AreaLimit> held = copies.computeIfAbsent(limit.getArea(), _ -> new TreeMap<>());
        byPool.forEach((pool, own) -> {
            AreaLimit old = held.getOrDefault(pool, AreaLimit.getDefaultInstance());
            Optional<AreaLimit> bound = atOnce ? Optional.empty() : Optional.of(old);
            AreaLimit copy = limit.toBuilder()
                    .setUp(shared(limit.getUp(), own.upWatts(), all.upWatts(), bound.map(AreaLimit::getUp)))
                    .setDown(shared(limit.getDown(), own.downWatts(), all.downWatts(), bound.map(AreaLimit::getDown)))
                    .build();
            if (!copy.equals(held.put(pool, copy))) {
                changedPools.add(pool);
            }
        });
    }

    /** Nor may the part of each rated watt rise: a shard would use at once what a unit of another has yet to give up. */
    private static Side.Builder shared(Side side, long ownWatts, long allWatts, Optional<Side> before) {
        double most = before.map(old -> old.getPart() * Math.min(1, duePart(ownWatts, old.getRatedW())))
                .orElse(1.0);
        return side.toBuilder().setRatedW(ownWatts).setPart(Math.min(most, duePart(ownWatts, allWatts)));
    }

    private static double duePart(long ownWatts, long allWatts) {
        return (double) ownWatts / Math.max(1, allWatts);
    }

    /** Whether some pool has less of an area's limit than its units' ratings give it. */
    public static boolean isHeldBack(Collection<AreaLimit> copies) {
        return isHeldBack(copies, 1) || isHeldBack(copies, -1);
    }

    /** The same in one direction. */
    public static boolean isHeldBack(Collection<AreaLimit> copies, int sign) {
        List<Side> sides =
                copies.stream().map(copy -> AreaLimits.side(copy, sign)).toList();
        long allWatts = sides.stream().mapToLong(Side::getRatedW).sum();
        return sides.stream().anyMatch(side -> side.getPart() < duePart(side.getRatedW(), allWatts));
    }

    void drop(String area) {
        changedPools.addAll(copiesOf(area).keySet());
        copies.remove(area);
    }

    /** Puts all that was changed into the draft. */
    public void write() {
        changedPools.forEach(pool -> draft.pool(pool)
                .setDefinitionVersion(draft.version())
                .getSettingsBuilder()
                .clearLimits());
        copies.values()
                .forEach(byPool -> byPool.forEach((pool, copy) -> {
                    if (changedPools.contains(pool)) {
                        draft.pool(pool).getSettingsBuilder().addLimits(copy);
                    }
                }));
    }
}
