package tidewell.scenario;

import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidewell.common.Default;
import tidewell.common.FleetRow;
import tidewell.common.InputException;
import tidewell.common.Numbers;
import tidewell.common.PoolRow;
import tidewell.common.Range;
import tidewell.common.Replicas;
import tidewell.common.Table;
import tidewell.common.TextFiles;
import tidewell.common.Yaml;

/** Reads a scenario file and its tables. */
final class ScenarioReader {
    static final List<String> TARGET_COLUMNS = List.of("at_s", "pool", "target_kw");
    static final String DEADLINE_COLUMN = "deadline_ms";
    static final int MAX_NODES = 1_000;
    static final int MAX_SHARDS = 47;
    static final double MAX_SECONDS = 31 * 86_400;

    /** A drill may ask for more than was sold, but this much more is a mistake of units. */
    private static final int MAX_TIMES_SOLD = 100;

    private record Keys(
            @Nullable String name,
            @Default("0") long seed,
            @Range(max = MAX_SECONDS) @Nullable Double durationSeconds,
            @Range(min = 1, max = MAX_NODES) int nodes,
            @Range(min = 1, max = MAX_NODES) int replicas,
            @Default("1") @Range(min = 1, max = MAX_NODES) int sites,
            @Default("0") @Range(min = 0, max = MAX_SHARDS) int shards,
            Yaml pools,
            Yaml fleet,
            Yaml targets,
            @Nullable Yaml limits,
            @Default("[]") List<Yaml> splits,
            @Default("[]") List<Yaml> events) {}

    private ScenarioReader() {}

    static Scenario read(Path file, Predicate<SimUnit> keep) {
        Yaml yaml = Yaml.read(file);
        if (Recipe.isRecipe(yaml)) {
            throw new InputException(
                    file + ": this is a recipe, with no tables yet. Make a scenario of it with: tidewell generate "
                            + file + " --out DIR");
        }
        Keys keys = yaml.as(Keys.class);
        requireRoom(yaml, keys.nodes, keys.replicas, keys.sites);
        Map<String, Integer> deadlinesMillis = new HashMap<>();
        Map<String, PoolRow> pools = readPools(beside(file, keys.pools), deadlinesMillis);
        List<Target> targets = readTargets(beside(file, keys.targets), pools);
        List<SimUnit> fleet = new ArrayList<>();
        Set<String> makers = new TreeSet<>();
        Set<String> areas = new TreeSet<>();
        readFleet(beside(file, keys.fleet), pools, unit -> {
            makers.add(unit.nameplate().maker());
            areas.add(unit.nameplate().area());
            if (keep.test(unit)) {
                fleet.add(unit);
            }
        });
        EventReader events = new EventReader(keys.seed, keys.nodes, keys.sites, pools.keySet(), makers);
        return new Scenario(
                keys.name == null ? String.valueOf(file.getFileName()) : keys.name,
                keys.seed,
                keys.durationSeconds == null
                        ? targets.getLast().atSeconds() - targets.getFirst().atSeconds()
                        : keys.durationSeconds,
                keys.nodes,
                keys.replicas,
                List.copyOf(pools.values()),
                List.copyOf(fleet),
                targets,
                keys.events.stream().map(events::read).toList(),
                keys.sites,
                Map.copyOf(deadlinesMillis),
                keys.shards,
                keys.limits == null ? List.of() : GridLimit.read(beside(file, keys.limits), areas),
                PoolSplit.read(keys.splits, pools.keySet()));
    }

    static void requireRoom(Yaml file, int nodes, int replicas, int sites) {
        if (sites > nodes) {
            throw file.get("sites")
                    .error(nodes + " nodes cannot fill " + sites + " sites. Use more nodes or fewer sites.");
        }
        Replicas.problem(replicas, nodes).ifPresent(problem -> {
            throw file.get("replicas").error("a pool " + problem);
        });
        if (replicas > nodes) {
            throw file.find("replicas")
                    .orElseGet(() -> file.get("nodes"))
                    .error(replicas + " replicas do not fit on " + nodes + " nodes. Use more nodes or fewer replicas.");
        }
    }

    private static Path beside(Path scenario, Yaml name) {
        try {
            Path table = scenario.resolveSibling(name.text());
            if (Files.exists(table)) {
                return table;
            }
            throw name.error("there is no file " + table + ". Give a path relative to the scenario file.");
        } catch (InvalidPathException e) {
            throw name.error(TextFiles.quote(name.text()) + " is not a path here. Rename the file.");
        }
    }

    private static Map<String, PoolRow> readPools(Path file, Map<String, Integer> deadlinesMillis) {
        Map<String, PoolRow> pools = new LinkedHashMap<>();
        PoolRow.Parser parser = new PoolRow.Parser();
        Table.read(file, PoolRow.COLUMNS, row -> {
            PoolRow pool = parser.parse(row);
            pools.put(pool.name(), pool);
            if (!row.text(DEADLINE_COLUMN, "").isEmpty()) {
                deadlinesMillis.put(pool.name(), (int) row.whole(DEADLINE_COLUMN, 1_000, 900_000));
            }
        });
        requireRows(file, pools.size(), "pool");
        return pools;
    }

    private static void readFleet(Path file, Map<String, PoolRow> pools, Consumer<SimUnit> eachUnit) {
        FleetRow.Parser parser = new FleetRow.Parser(pools::containsKey);
        Table.read(file, FleetRow.COLUMNS, row -> {
            if (parser.count() == 0) {
                SimColumn.refuseUnknown(row);
            }
            eachUnit.accept(SimUnit.of(parser.parse(row), column -> column.read(row)));
        });
        requireRows(file, parser.count(), "unit");
    }

    private static List<Target> readTargets(Path file, Map<String, PoolRow> pools) {
        record Moment(String pool, long millis) {}
        List<Target> targets = new ArrayList<>();
        Map<Moment, Long> lines = new HashMap<>();
        Table.read(file, TARGET_COLUMNS, row -> {
            Target target = parseTarget(row, pools);
            Long earlier = lines.put(new Moment(target.pool(), Math.round(target.atSeconds() * 1000)), row.line());
            if (earlier != null) {
                throw row.error(
                        "at_s",
                        target.pool() + " already has a target at this time, on line " + earlier
                                + ". Remove the duplicate.");
            }
            targets.add(target);
        });
        requireRows(file, targets.size(), "target");
        targets.sort(Comparator.comparingDouble(Target::atSeconds));
        return List.copyOf(targets);
    }

    private static Target parseTarget(Table row, Map<String, PoolRow> pools) {
        PoolRow pool = pools.get(row.text("pool"));
        if (pool == null) {
            throw row.error(
                    "pool",
                    TextFiles.quote(row.text("pool"))
                            + " is an unknown pool. Correct the name, or add it to the pools table.");
        }
        double kw = row.number("target_kw");
        double soldKw = pool.soldWatts() / 1000.0;
        if (Math.abs(kw) > MAX_TIMES_SOLD * soldKw) {
            throw row.error(
                    "target_kw",
                    Numbers.plain(kw) + " kW is over " + MAX_TIMES_SOLD + " times the " + Numbers.plain(soldKw)
                            + " kW that " + pool.name() + " sold. If it is in watts, divide it by 1000.");
        }
        return new Target(row.number("at_s", 0, MAX_SECONDS), pool.name(), kw);
    }

    private static void requireRows(Path file, int rows, String what) {
        if (rows == 0) {
            throw new InputException(file + ": it has a header but no rows. Add at least one " + what + ".");
        }
    }
}
