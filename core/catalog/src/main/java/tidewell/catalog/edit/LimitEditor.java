package tidewell.catalog.edit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.change.PastRows;
import tidewell.catalog.change.RequestTally;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.placement.LogMarks;
import tidewell.catalog.wire.LimitEdit;
import tidewell.catalog.wire.LimitEdits;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.ReplicaReport;
import tidewell.common.Names;
import tidewell.common.Numbers;
import tidewell.common.TextFiles;
import tidewell.protocol.AreaLimits;
import tidewell.protocol.log.AreaLimit;
import tidewell.protocol.log.Steps;

/** Loads and withdraws the grid's limits. */
public final class LimitEditor {
    public static final String UP = "max_up_kw";
    public static final String DOWN = "max_down_kw";

    private static final Duration FURTHEST_START = Duration.ofDays(180);

    /** A pool's clock may be behind the desk's, and must not lose a limit before its end. */
    private static final Duration PAST_KEPT = Duration.ofMinutes(1);

    /** In one direction. */
    private static final int MAX_ROWS_OF_AREA = 1_000;

    /** They ride on each enrolment and each segment of a pool. */
    private static final int MAX_POOL_BYTES = 512 << 10;

    /** Every node copies all pools' rows. A request's lines in the record wait there too. */
    private static final int MAX_CLUSTER_BYTES = 4 << 20;

    private static final int MAX_NOTED = 30_000;

    private record Column(String name, int sign, Predicate<LimitEdit> given, ToLongFunction<LimitEdit> watts) {}

    private static final List<Column> COLUMNS = List.of(
            new Column(UP, 1, LimitEdit::hasUpW, LimitEdit::getUpW),
            new Column(DOWN, -1, LimitEdit::hasDownW, LimitEdit::getDownW));

    private final CatalogDraft draft;
    private final RequestTally tally;
    private final LimitEdits request;
    private final PastRows past;
    private final NodeCensus census;
    private final AreaParts areas;
    private final List<LimitEdit> inVain = new ArrayList<>();
    private final Map<String, Long> statedOutlastMillis = new HashMap<>();
    private int noted;

    LimitEditor(CatalogDraft draft, RequestTally tally, LimitEdits request, PastRows past, NodeCensus census) {
        this.census = census;
        this.draft = draft;
        this.tally = tally;
        this.request = request;
        this.past = past;
        areas = new AreaParts(draft);
    }

    void apply() {
        areas.countAll();
        Set<String> known = areas.known();
        request.getEditsList().forEach(edit -> check(edit, known));
        tally.warnOfThePast(request.getEditsList().stream().filter(this::isOver).count());
        areas.limited().stream()
                .filter(area -> isEmpty(kept(LimitRows.of(areas.limitOf(area))).build()))
                .forEach(areas::drop);
        request.getEditsList().stream()
                .sorted(Comparator.comparingLong(LimitEdit::getFromS))
                .collect(groupingBy(LimitEdit::getArea, TreeMap::new, toList()))
                .forEach(this::change);
        areas.write();
        warnOfOtherAreas();
    }

    private static boolean limits(LimitEdit edit) {
        return COLUMNS.stream()
                .anyMatch(column -> column.given().test(edit) && column.watts().applyAsLong(edit) != AreaLimits.NONE);
    }

    /** A withdrawal that lifted nothing may have named the wrong area. */
    private void warnOfOtherAreas() {
        Set<String> references = inVain.stream().map(LimitEdit::getReference).collect(toSet());
        for (String area : references.isEmpty() ? List.<String>of() : areas.limited()) {
            COLUMNS.stream()
                    .flatMap(column -> AreaLimits.side(areas.limitOf(area), column.sign()).getRowsList().stream())
                    .filter(row -> references.contains(row.getReference()) && row.getUntilS() > request.getNowS())
                    .findFirst()
                    .ifPresent(row -> tally.warn("reference %s still holds in area %s"
                            .formatted(TextFiles.quote(row.getReference()), TextFiles.quote(area))));
        }
    }

    private boolean isOver(LimitEdit edit) {
        return edit.getUntilS() <= request.getNowS();
    }

    private AreaLimit.Builder kept(LimitRows rows) {
        return rows.toLimit(past.horizon(request.getNowS(), PAST_KEPT));
    }

    private static boolean isEmpty(AreaLimit limit) {
        return limit.getUp().getRowsCount() + limit.getDown().getRowsCount() == 0;
    }

    private void check(LimitEdit edit, Set<String> known) {
        if (!known.contains(edit.getArea())) {
            String fix = known.stream()
                    .filter(area -> Names.folded(area).equals(Names.folded(edit.getArea())))
                    .findFirst()
                    .map(area -> "Spell it " + TextFiles.quote(area) + ".")
                    .orElse("Correct the name, or first give its units that area.");
            throw RequestTally.refusal(
                    edit.getLine(), "no unit is in area " + TextFiles.quote(edit.getArea()) + ". " + fix);
        }
        if (edit.getFromS() > request.getNowS() + FURTHEST_START.toSeconds()) {
            throw RequestTally.refusal(
                    edit.getLine(), "it begins over " + FURTHEST_START.toDays() + " days from now. Check the date.");
        }
    }

    private void change(String area, List<LimitEdit> byStart) {
        List<LimitEdit> toCome = byStart.stream().filter(edit -> !isOver(edit)).toList();
        COLUMNS.forEach(column -> refuseOverlaps(column, toCome));
        AreaLimit old = areas.limitOf(area);
        LimitRows rows = LimitRows.of(old);
        toCome.forEach(edit -> rows.apply(edit, request.getNowS()));
        AreaLimit limit = kept(rows)
                .setEdition(Math.max(old.getEdition() + 1, request.getNowS() * 1_000))
                .build();
        COLUMNS.forEach(column -> checkResult(column, limit, toCome));

        Set<String> pools = areas.poolsIn(area);
        pools.forEach(draft::concerns);
        if (pools.stream().anyMatch(this::mayHaveLoadedUnits)) {
            long leadSeconds = toCome.stream().anyMatch(LimitEditor::limits) ? leadSeconds(area, pools) : 0;
            COLUMNS.forEach(column -> toCome.forEach(edit -> noteIfLate(edit, column, old, leadSeconds)));
        }
        List<LimitRows.Change> changes = rows.changesFrom(LimitRows.of(old), request.getNowS());
        if (changes.isEmpty()) {
            tally.unchanged();
            toCome.stream()
                    .filter(edit -> !limits(edit) && !edit.getReference().isEmpty())
                    .forEach(inVain::add);
            return;
        }
        toCome.stream().filter(LimitEditor::limits).forEach(edit -> check(edit, areas.withUnits()));
        noted += changes.size() * pools.size();
        if (noted > MAX_NOTED) {
            throw RequestTally.refusal(
                    0,
                    "this makes over %d changes, counting each once for every pool in its area. Split the table."
                            .formatted(MAX_NOTED));
        }
        areas.share(limit, isEmpty(old));
        for (LimitRows.Change change : changes) {
            tally.changed("changed", () -> "limit " + change.name() + ": " + change.differences());
            pools.forEach(pool -> change.noteIn(tally.recorded(), pool));
        }
    }

    private boolean mayHaveLoadedUnits(String name) {
        return draft.base()
                .directory()
                .poolRow(name)
                .filter(pool -> LogMarks.hasRecord(pool, census))
                .isPresent();
    }

    private long leadSeconds(String area, Set<String> pools) {
        long statedMillis = pools.stream()
                .mapToLong(pool -> statedOutlastMillis.computeIfAbsent(pool, this::statedOutlastMillis))
                .max()
                .orElse(0);
        return AreaLimits.LEAD_SECONDS + Math.max(areas.outlastSeconds(area), Math.ceilDiv(statedMillis, 1_000));
    }

    /** Only a pool's logs know what its agents state. While one of them is unheard, no limit of the pool is confirmed. */
    private long statedOutlastMillis(String name) {
        Directory before = draft.base().directory();
        long longestMillis = 0;
        for (PoolRow log : before.poolRow(name).stream().flatMap(before::logsOf).toList()) {
            OptionalLong millis = census.latest(log)
                    .filter(report -> report.getEnrolmentVersion() > 0)
                    .mapToLong(ReplicaReport::getStatedOutlastMs)
                    .max();
            if (millis.isEmpty() && LogMarks.isMarked(log, before)) {
                draft.cannotConfirm(name);
            }
            longestMillis = Math.max(longestMillis, millis.orElse(0));
        }
        return longestMillis;
    }

    /** A row that lowers nothing may repeat a late one, so it counts from the area's last change. */
    private void noteIfLate(LimitEdit edit, Column column, AreaLimit old, long leadSeconds) {
        long watts = column.watts().applyAsLong(edit);
        if (!column.given().test(edit) || watts == AreaLimits.NONE) {
            return;
        }
        long fromSecond = Math.max(edit.getFromS(), request.getNowS());
        long nearSecond = Math.min(edit.getUntilS(), request.getNowS() + leadSeconds);
        Steps before = AreaLimits.side(old, column.sign()).getLimit();
        boolean lowers = Stream.concat(Stream.of(fromSecond), before.getFromSList().stream())
                .filter(second -> second >= fromSecond && second < nearSecond)
                .map(second -> AreaLimits.wattsAt(before, second))
                .anyMatch(allowed -> allowed == AreaLimits.NONE || allowed > watts);
        long loadedSecond = lowers ? request.getNowS() : Math.min(request.getNowS(), old.getEdition() / 1_000);
        long holdsSecond = loadedSecond + leadSeconds;
        if (fromSecond < holdsSecond) {
            tally.outcome().setHoldsFromS(Math.max(holdsSecond, tally.outcome().getHoldsFromS()));
            tally.warn("line %d: this %s is acted on at once, but holds only from %s, when loaded units have followed"
                    .formatted(edit.getLine(), column.name(), Instant.ofEpochSecond(holdsSecond)));
        }
    }

    private static void refuseOverlaps(Column column, List<LimitEdit> byStart) {
        var lastOfReference = new HashMap<String, LimitEdit>();
        for (LimitEdit edit : byStart.stream().filter(column.given()).toList()) {
            LimitEdit earlier = lastOfReference.put(edit.getReference(), edit);
            if (earlier != null && earlier.getUntilS() > edit.getFromS()) {
                throw RequestTally.refusal(
                        edit.getLine(),
                        "%s overlaps line %d. Remove one, or to have the lower hold, give each its own reference."
                                .formatted(column.name(), earlier.getLine()));
            }
        }
    }

    private void checkResult(Column column, AreaLimit limit, List<LimitEdit> edits) {
        List<AreaLimit.Row> rows = AreaLimits.side(limit, column.sign()).getRowsList();
        if (rows.size() > MAX_ROWS_OF_AREA) {
            throw RequestTally.refusal(
                    0,
                    "area %s would have over %d rows of %s. Load the later days later."
                            .formatted(TextFiles.quote(limit.getArea()), MAX_ROWS_OF_AREA, column.name()));
        }
        // Its sender may believe that a new order replaces the old.
        Set<String> named =
                Set.copyOf(edits.stream().map(LimitEdit::getReference).toList());
        List<AreaLimit.Row> others =
                rows.stream().filter(row -> !named.contains(row.getReference())).toList();
        for (LimitEdit edit : edits.stream().filter(column.given()).toList()) {
            boolean lifts = column.watts().applyAsLong(edit) == AreaLimits.NONE;
            others.stream()
                    .filter(row -> (lifts || row.getWatts() < column.watts().applyAsLong(edit))
                            && row.getFromS() < edit.getUntilS()
                            && row.getUntilS() > Math.max(edit.getFromS(), request.getNowS()))
                    .findFirst()
                    .ifPresent(row -> tally.warn("line %d: the lower %s of %s under reference %s still holds"
                            .formatted(
                                    edit.getLine(),
                                    column.name(),
                                    Numbers.plain(row.getWatts() / 1e3),
                                    TextFiles.quote(row.getReference()))));
        }
    }

    /** Enrolling a unit can give its pool another area's limits, so that is checked too. */
    static void checkSize(CatalogDraft draft) {
        Directory before = draft.base().directory();
        long allBytes = 0;
        long addedBytes = 0;
        for (PoolRow pool : AreaParts.pools(draft.directory())) {
            String name = pool.getSettings().getName();
            long bytes = bytes(pool);
            long added = bytes - before.poolRow(name).map(LimitEditor::bytes).orElse(0L);
            refuseGrowth("pool " + name, bytes, added, MAX_POOL_BYTES);
            allBytes += bytes;
            addedBytes += added;
        }
        refuseGrowth("all pools", allBytes, addedBytes, MAX_CLUSTER_BYTES);
    }

    private static void refuseGrowth(String whose, long bytes, long addedBytes, int maxBytes) {
        if (bytes > maxBytes && addedBytes > 0) {
            throw RequestTally.refusal(
                    0,
                    "the grid limits of %s would take %d KiB, and %d fit. Withdraw the later days, and load them later."
                            .formatted(whose, Math.ceilDiv(bytes, 1 << 10), maxBytes >> 10));
        }
    }

    private static long bytes(PoolRow pool) {
        return pool.getSettings().getLimitsList().stream()
                .mapToLong(AreaLimit::getSerializedSize)
                .sum();
    }
}
