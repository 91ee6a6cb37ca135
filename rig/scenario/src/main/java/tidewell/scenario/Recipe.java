package tidewell.scenario;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidewell.common.InputException;
import tidewell.common.Numbers;
import tidewell.common.PoolRow;
import tidewell.common.TableWriter;
import tidewell.common.TextFiles;
import tidewell.common.Yaml;

/**
 * A few lines of YAML from which a whole scenario is generated, the same every time. {@link RecipeKeys} has the keys.
 */
public final class Recipe {
    public static final List<String> SHIPPED = List.of(
            "calm",
            "maker-outage",
            "stale-reports",
            "paused-coordinator",
            "three-failures",
            "partition",
            "shortfall",
            "grid-limits",
            "real-calm",
            "real-sharp",
            "real-three-failures");

    private static final Path HERE = Path.of("");

    private final Yaml yaml;
    private final Path signalFolder;

    private Recipe(Yaml yaml, Path signalFolder) {
        this.yaml = yaml;
        this.signalFolder = signalFolder;
    }

    /** From YAML text. {@code "{}"} is the default fleet with no events. */
    public static Recipe parse(String text) {
        return new Recipe(Yaml.literal("the recipe", text).parsed(), HERE);
    }

    /** A shipped recipe by its name, or else a recipe file. */
    public static Recipe named(String nameOrPath) {
        if (SHIPPED.contains(nameOrPath)) {
            InputStream bytes =
                    Objects.requireNonNull(Recipe.class.getResourceAsStream("shipped/" + nameOrPath + ".yaml"));
            return new Recipe(Yaml.read(nameOrPath + ".yaml", TextFiles.utf8(bytes)), HERE);
        }
        Path file = Path.of(nameOrPath);
        if (!Files.exists(file)) {
            throw new InputException(
                    nameOrPath + ": there is no such file or shipped scenario. Check the path, or use one of: "
                            + String.join(", ", SHIPPED) + ".");
        }
        return new Recipe(Yaml.read(file), file.resolveSibling(""));
    }

    /** The scenario file that a name or path stands for. A recipe is first generated into the folder. */
    public static Path resolve(String nameOrPath, Path folder) {
        Recipe recipe = named(nameOrPath);
        return isRecipe(recipe.yaml) ? recipe.writeTo(folder) : Path.of(nameOrPath);
    }

    /** A scenario names its tables, and a recipe has none. */
    static boolean isRecipe(Yaml file) {
        return file.find("fleet").isEmpty() && file.find("targets").isEmpty();
    }

    /** This recipe with one key changed. The value's text is read as YAML, except for a name or a path. */
    public Recipe with(String key, Object value) {
        Yaml text = Yaml.literal("--" + key.replace('_', '-'), value.toString());
        boolean isSignal = key.equals("signal");
        return new Recipe(
                yaml.with(key, isSignal || key.equals("name") ? text : text.parsed()), isSignal ? HERE : signalFolder);
    }

    public Scenario generate() {
        RecipeKeys keys = yaml.as(RecipeKeys.class);
        ScenarioReader.requireRoom(yaml, keys.nodes(), keys.replicas(), keys.sites());
        FleetMaker maker = new FleetMaker(keys);
        List<SimUnit> fleet = maker.fleet();
        List<PoolRow> pools = maker.pools(fleet);
        Set<String> poolNames = pools.stream().map(PoolRow::name).collect(Collectors.toCollection(TreeSet::new));
        Set<String> makers =
                fleet.stream().map(unit -> unit.nameplate().maker()).collect(Collectors.toCollection(TreeSet::new));
        EventReader events = new EventReader(keys.seed(), keys.nodes(), keys.sites(), poolNames, makers);
        Double deadlineSeconds = keys.deadlineSeconds();
        return new Scenario(
                keys.name(),
                keys.seed(),
                keys.durationSeconds(),
                keys.nodes(),
                keys.replicas(),
                pools,
                fleet,
                TargetMaker.targets(keys, pools, keys.signal() == null ? null : signalFolder.resolve(keys.signal())),
                keys.events().stream().map(events::read).toList(),
                keys.sites(),
                deadlineSeconds == null
                        ? Map.of()
                        : poolNames.stream()
                                .collect(Collectors.toMap(pool -> pool, _ -> (int) Math.round(deadlineSeconds * 1000))),
                keys.shards(),
                GridMaker.limits(keys, fleet),
                PoolSplit.read(keys.splits(), poolNames));
    }

    /** Writes scenario.yaml and its tables into the folder, and returns the path of the first. */
    public Path writeTo(Path folder) {
        Scenario scenario = generate();
        writePools(folder.resolve("pools.csv"), scenario);
        FleetTable.write(folder.resolve("fleet.csv"), scenario.fleet());
        try (TableWriter table = TableWriter.create(folder.resolve("targets.csv"), ScenarioReader.TARGET_COLUMNS)) {
            scenario.targets()
                    .forEach(target -> table.number(target.atSeconds())
                            .text(target.pool())
                            .number(target.kw())
                            .endRow());
        }
        if (!scenario.limits().isEmpty()) {
            GridLimit.write(folder.resolve("limits.csv"), scenario.limits());
        }
        Path file = folder.resolve("scenario.yaml");
        try {
            return Files.writeString(file, scenarioText(scenario));
        } catch (IOException e) {
            throw TextFiles.unwritable(file, e);
        }
    }

    private static void writePools(Path file, Scenario scenario) {
        boolean hasDeadlines = !scenario.deadlinesMillis().isEmpty();
        List<String> header = new ArrayList<>(PoolRow.COLUMNS);
        if (hasDeadlines) {
            header.add(ScenarioReader.DEADLINE_COLUMN);
        }
        try (TableWriter table = TableWriter.create(file, header)) {
            for (PoolRow pool : scenario.pools()) {
                table.text(pool.name()).number(pool.soldWatts() / 1000.0);
                if (hasDeadlines) {
                    table.whole(scenario.deadlineMillis(pool.name()));
                }
                table.endRow();
            }
        }
    }

    /** Outside scorers know nothing of sites, so a site is written as the list of its nodes. */
    private static Yaml withSitesListed(Yaml written, Event event) {
        return event instanceof Event.OnNodes onNodes
                        && onNodes.node() instanceof NodeSelector.Numbered(List<Integer> nodes)
                        && written.get("node").isMapping()
                ? written.with("node", Yaml.literal("node", nodes.toString()).parsed())
                : written;
    }

    private String scenarioText(Scenario scenario) {
        List<Yaml> written = yaml.find("events").map(Yaml::items).orElse(List.of());
        String events = IntStream.range(0, written.size())
                .mapToObj(i -> "\n  - "
                        + withSitesListed(written.get(i), scenario.events().get(i))
                                .inline())
                .collect(Collectors.joining());
        return """
                name: %s
                seed: %s
                duration_s: %s
                nodes: %s
                replicas: %s%s%s
                pools: pools.csv
                fleet: fleet.csv
                targets: targets.csv%s%s
                events:%s
                """.formatted(
                        Yaml.literal("name", scenario.name()).inline(),
                        scenario.seed(),
                        Numbers.plain(scenario.durationSeconds()),
                        scenario.nodes(),
                        scenario.replicas(),
                        scenario.sites() == 1 ? "" : "\nsites: " + scenario.sites(),
                        scenario.shards() == 0 ? "" : "\nshards: " + scenario.shards(),
                        scenario.limits().isEmpty() ? "" : "\nlimits: limits.csv",
                        yaml.find("splits")
                                .map(splits -> "\nsplits: " + splits.inline())
                                .orElse(""),
                        events.isEmpty() ? " []" : events);
    }
}
