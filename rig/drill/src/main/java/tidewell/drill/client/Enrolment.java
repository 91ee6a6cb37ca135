package tidewell.drill.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.StringWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewell.common.FleetRow;
import tidewell.common.InputException;
import tidewell.common.Labels;
import tidewell.common.PoolRow;
import tidewell.common.TableWriter;
import tidewell.drill.support.Timetable;
import tidewell.scenario.GridLimit;
import tidewell.scenario.PoolSplit;
import tidewell.scenario.Scenario;
import tidewell.scenario.SimUnit;
import tidewell.scenario.Target;
import tidewell.web.NodeClient;
import tools.jackson.databind.JsonNode;

/**
 * Tells a cluster what an aggregator knows beforehand: pools, nameplates, limits, and how often the operator sends. It tells
 * nothing of the simulator's truth, the events or the targets' values.
 */
public final class Enrolment {
    private static final List<String> POOL_COLUMNS =
            List.of("pool", "sold_kw", "period_ms", "keep_target_ms", "deadline_ms");
    private static final List<String> LIMIT_COLUMNS =
            List.of("max_up_kw", "max_down_kw", Labels.AREA, "from", "until", "reference");
    private static final int UNITS_PER_REQUEST = 100_000;
    private static final Pace USUAL = new Pace(2_000, 10_000);
    private static final long MAX_KEEP_MILLIS = 86_400_000;

    /** How often targets come, and how long one is followed when no new one does. */
    private record Pace(long periodMillis, long keepMillis) {}

    private final Scenario scenario;
    private final NodeClient node;
    private final Map<String, Long> unitsByPool;
    private final Map<String, List<Target>> targets;

    Enrolment(Scenario scenario, NodeClient node, Map<String, Long> unitsByPool) {
        this.unitsByPool = unitsByPool;
        this.scenario = scenario;
        this.node = node;
        targets = scenario.targets().stream().collect(Collectors.groupingBy(Target::pool));
    }

    public void enrol() {
        postPools(scenario.pools(), this::paceOf);
        boolean areas = !scenario.limits().isEmpty();
        // It comes first, so that a small number is not taken for one that a decimal comma pushed there.
        List<String> columns = Stream.concat(Stream.of(Labels.AREA).filter(_ -> areas), FleetRow.ALL_COLUMNS.stream())
                .toList();
        scenario.fleet().stream()
                .map(SimUnit::nameplate)
                .gather(Gatherers.windowFixed(UNITS_PER_REQUEST))
                .forEach(units -> post(
                        "/v1/units?odd_ratings=true",
                        columns,
                        units,
                        (unit, table) -> unit.writeTo(areas ? table.text(unit.area()) : table)));
    }

    /** The desk takes whole seconds, so a limit may begin a little early and end a little late. */
    public void loadLimits(Timetable times) {
        List<GridLimit> limits = scenario.limits();
        if (limits.isEmpty()) {
            return;
        }
        post(
                "/v1/limits",
                LIMIT_COLUMNS,
                IntStream.range(0, limits.size()).boxed().toList(),
                (number, table) -> {
                    GridLimit limit = limits.get(number);
                    limit.writePowersTo(table);
                    table.text(limit.area())
                            .text(wholeSecond(times, limit.fromSeconds()))
                            .text(
                                    Double.isFinite(limit.untilSeconds())
                                            ? wholeSecond(times, limit.untilSeconds() + 1)
                                            : "")
                            .text("row " + (number + 1));
                });
    }

    private static String wholeSecond(Timetable times, double seconds) {
        return Instant.ofEpochSecond(times.at(seconds) / 1_000_000).toString();
    }

    void split(PoolSplit split) {
        post(
                "/v1/pools",
                List.of("pool", "shards"),
                List.of(split),
                (_, table) -> table.text(split.pool()).whole(split.shards()));
    }

    /** Sets how long every pool follows a target when no new one comes. */
    public void keepTargetsFor(Duration time) {
        postPools(scenario.pools(), _ -> new Pace(USUAL.periodMillis, time.toMillis()));
    }

    /** Lets go of the last target in pools that would keep it too long for the drill's end. Says why if it cannot. */
    public Optional<String> standDown() {
        List<PoolRow> patient = scenario.pools().stream()
                .filter(pool -> paceOf(pool).keepMillis > USUAL.keepMillis)
                .toList();
        try {
            if (!patient.isEmpty()) {
                postPools(patient, _ -> USUAL);
            }
            return Optional.empty();
        } catch (InputException refusal) {
            return Optional.of("the pools could not be stood down: " + refusal.getMessage());
        }
    }

    /** A target is kept for twice the longest gap, in case the next is late. */
    private Pace paceOf(PoolRow pool) {
        List<Target> own = targets.getOrDefault(pool.name(), List.of());
        long longestGapMillis =
                Arrays.stream(Target.sortedGapsMillis(own)).max().orElse(0);
        return new Pace(
                Scenario.periodMillis(own), Math.clamp(2 * longestGapMillis, USUAL.keepMillis, MAX_KEEP_MILLIS));
    }

    private void postPools(List<PoolRow> pools, Function<PoolRow, Pace> paces) {
        String size = scenario.shards() > 0 ? "shards" : "expected_units";
        post("/v1/pools", Stream.concat(POOL_COLUMNS.stream(), Stream.of(size)).toList(), pools, (pool, table) -> {
            Pace pace = paces.apply(pool);
            table.text(pool.name())
                    .number(pool.soldWatts() / 1e3)
                    .whole(pace.periodMillis)
                    .whole(pace.keepMillis)
                    .whole(scenario.deadlineMillis(pool.name()))
                    .whole(scenario.shards() > 0 ? scenario.shards() : unitsByPool.getOrDefault(pool.name(), 0L));
        });
    }

    private <T> void post(String path, List<String> columns, List<T> rows, BiConsumer<T, TableWriter> cells) {
        var csv = new StringWriter();
        try (var table = new TableWriter(csv, columns)) {
            for (T row : rows) {
                cells.accept(row, table);
                table.endRow();
            }
        }
        node.call("POST", path, "text/csv", csv.toString().getBytes(UTF_8), JsonNode.class);
    }
}
