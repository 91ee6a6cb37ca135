package tidewell.lab;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidewell.common.InputException;
import tidewell.common.TextFiles;
import tidewell.common.Yaml;
import tidewell.scenario.Recipe;
import tidewell.scenario.Scenario;

/** Turns a name into pools to try: a built-in family of faults, a recipe file or a scenario file. */
record Families(int units, int pools, @Nullable Path signal) {
    private static final String FILE = "families.yaml";
    private static final Map<String, Yaml> BUILT_IN = Yaml.read(
                    FILE, TextFiles.utf8(Objects.requireNonNull(Families.class.getResourceAsStream(FILE))))
            .entries();

    /** The families whose names begin so run on {@link Sharding#CROWDED} nodes. */
    private static final String CROWDED = "crowded-";

    /** A fault can strike at any moment of a target's period, and each pool draws its own. */
    private static final double EVENT_SPREAD_SECONDS = 2;

    /** Each seed and each pool gets its own stretch of a recorded signal, within its first 8 hours. */
    private static final int SIGNAL_STAGGER_SECONDS = 130;

    private static final int SIGNAL_STRETCHES = 200;

    static List<String> names() {
        return List.copyOf(BUILT_IN.keySet());
    }

    /** No name stands for every family, one such as {@code real-*} for those that it fits, and any other for itself. */
    static List<String> chosen(List<String> names) {
        return names.isEmpty()
                ? names()
                : names.stream().flatMap(name -> matching(name).stream()).toList();
    }

    private static List<String> matching(String name) {
        List<String> found = names().stream()
                .filter(family -> name.endsWith("*") && family.startsWith(name.substring(0, name.length() - 1)))
                .toList();
        return found.isEmpty() ? List.of(name) : found;
    }

    static boolean hasRealHardware(String name) {
        Yaml family = BUILT_IN.get(name);
        return family != null
                && family.find("hardware")
                        .filter(value -> value.text().equals("real"))
                        .isPresent();
    }

    /** A file is run as it is written, and only a family takes the seed, the size and the signal. */
    List<PoolCase> cases(String name, long seed) {
        Yaml family = BUILT_IN.get(name);
        if (family != null) {
            return PoolCase.of(generate(family, seed), EVENT_SPREAD_SECONDS).stream()
                    .map(pool -> name.startsWith(CROWDED) ? pool.with(Sharding.CROWDED) : pool)
                    .toList();
        }
        Path file = Path.of(name);
        if (!Files.exists(file)) {
            throw new InputException(name + ": there is no such file or family. Check the path, or use one of: "
                    + String.join(", ", names()) + ".");
        }
        boolean isRecipe = Yaml.read(file).find("fleet").isEmpty();
        return PoolCase.of(isRecipe ? Recipe.named(name).with("seed", seed).generate() : Scenario.load(file), 0);
    }

    private Scenario generate(Yaml family, long seed) {
        Recipe recipe = Recipe.parse(family.inline()).with("seed", seed);
        if (family.find("units").isEmpty()) {
            recipe = recipe.with("units", units).with("pools", pools);
        }
        if (signal != null && family.find("shape").isEmpty()) {
            recipe = recipe.with("signal", signal)
                    .with("signal_from_s", Math.floorMod(seed * pools, SIGNAL_STRETCHES) * SIGNAL_STAGGER_SECONDS)
                    .with("signal_stagger_s", SIGNAL_STAGGER_SECONDS);
        }
        return recipe.generate();
    }
}
