package tidewell.drill.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import tidewell.input.FleetRow;
import tidewell.input.InputException;
import tidewell.input.PoolRow;
import tidewell.input.TableWriter;
import tidewell.scenario.Scenario;
import tidewell.scenario.SimUnit;
import tidewell.scenario.Target;
import tidewell.web.NodeClient;
import tools.jackson.databind.JsonNode;

/**
 * Tells a cluster what an aggregator knows beforehand: pools, nameplates, and how often the operator sends. It tells
 * nothing of the simulator's truth, the events or the targets' values.
 */
public final class Enrolment {
    private static final List<String> POOL_COLUMNS = List.of("pool", "sold_kw", "period_ms", "keep_target_ms");
    private static final int UNITS_PER_REQUEST = 100_000;
    private static final long USUAL_PERIOD_MILLIS = 2_000;
    private static final long USUAL_KEEP_MILLIS = 10_000;
    private static final long MIN_PERIOD_MILLIS = 500;
    private static final long MAX_PERIOD_MILLIS = 60_000;
    /** A target is kept for the longest gap, and this long again in case the next is late. */
    private static final long KEEP_MARGIN_MILLIS = 4_000;

    private final Scenario scenario;
    private final NodeClient node;
    private final Map<String, List<Long>> sortedGapsMillis;

    Enrolment(Scenario scenario, NodeClient node) {
        this.scenario = scenario;
        this.node = node;
        sortedGapsMillis = scenario.targets().stream()
                .collect(Collectors.groupingBy(
                        Target::pool, Collectors.collectingAndThen(Collectors.toList(), Enrolment::sortedGapsMillis)));
    }

    private static List<Long> sortedGapsMillis(List<Target> targets) {
        return targets.stream()
                .map(target -> Math.round(target.atSeconds() * 1_000))
                .gather(Gatherers.windowSliding(2))
                .filter(pair -> pair.size() == 2)
                .map(pair -> pair.getLast() - pair.getFirst())
                .sorted()
                .toList();
    }

    public void enrol() {
        postPools(scenario.pools(), this::keepMillis);
        scenario.fleet().stream()
                .map(SimUnit::nameplate)
                .gather(Gatherers.windowFixed(UNITS_PER_REQUEST))
                .forEach(units -> post("/v1/units", FleetRow.COLUMNS, units, FleetRow::writeTo));
    }

    /** Sets how long every pool follows a target when no new one comes. */
    public void keepTargetsFor(Duration time) {
        postPools(scenario.pools(), _ -> time.toMillis());
    }

    /** Lets go of the last target in pools that would keep it too long for the drill's end. Says why if it cannot. */
    public Optional<String> standDown() {
        List<PoolRow> patient = scenario.pools().stream()
                .filter(pool -> keepMillis(pool) > USUAL_KEEP_MILLIS)
                .toList();
        try {
            if (!patient.isEmpty()) {
                postPools(patient, pool -> Math.max(USUAL_KEEP_MILLIS, periodMillis(pool)));
            }
            return Optional.empty();
        } catch (InputException refusal) {
            return Optional.of("the pools could not be stood down: " + refusal.getMessage());
        }
    }

    private long periodMillis(PoolRow pool) {
        List<Long> gaps = gapsOf(pool);
        return Math.clamp(gaps.get(gaps.size() / 2), MIN_PERIOD_MILLIS, MAX_PERIOD_MILLIS);
    }

    private long keepMillis(PoolRow pool) {
        return Math.max(USUAL_KEEP_MILLIS, gapsOf(pool).getLast() + KEEP_MARGIN_MILLIS);
    }

    private List<Long> gapsOf(PoolRow pool) {
        List<Long> gaps = sortedGapsMillis.getOrDefault(pool.name(), List.of());
        return gaps.isEmpty() ? List.of(USUAL_PERIOD_MILLIS) : gaps;
    }

    private void postPools(List<PoolRow> pools, ToLongFunction<PoolRow> keepMillis) {
        post(
                "/v1/pools",
                POOL_COLUMNS,
                pools,
                (pool, table) -> table.text(pool.name())
                        .number(pool.soldWatts() / 1e3)
                        .whole(periodMillis(pool))
                        .whole(keepMillis.applyAsLong(pool)));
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
