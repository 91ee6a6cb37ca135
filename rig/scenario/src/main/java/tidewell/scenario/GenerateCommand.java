package tidewell.scenario;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.common.InputException;
import tidewell.common.Subcommand;

@Command(
        name = "generate",
        description = "Writes a scenario folder: a seeded fleet, its pools and targets, and events.",
        sortOptions = false)
public final class GenerateCommand implements Subcommand, Runnable {
    private record Key(String name, String label, String meaning) {
        String option() {
            return "--" + name.replace('_', '-');
        }
    }

    private static final List<Key> KEYS = List.of(
            new Key("name", "TEXT", "The scenario's name."),
            new Key("seed", "N", "The same seed gives the same scenario."),
            new Key("duration_s", "S", "How long targets are sent for."),
            new Key("nodes", "N", "Dispatch processes."),
            new Key("replicas", "N", "Replicas of each pool."),
            new Key("shards", "N", "Shards of each pool, whatever its size."),
            new Key("sites", "N", "Sites that the nodes are dealt to."),
            new Key("units", "N", "Units in the fleet."),
            new Key("pools", "N", "Pools. The largest is ten times the smallest."),
            new Key("largest_pool", "N", "Units in the largest pool, in place of that rule."),
            new Key("maker_shares", "[A,B,..]", "The weight of each maker, from m1 on."),
            new Key("slow_share", "0..1", "Units that need seconds to settle."),
            new Key("quick_makers", "N", "In place of that share: all but the first N makers are slow."),
            new Key("weak_share", "0..1", "Units that deliver nine tenths of a setpoint."),
            new Key("direct_share", "0..1", "Units with links of their own."),
            new Key("nameplate_ratio", "X", "Nameplate over the power sold."),
            new Key("latency_ms", "MS", "The median unit's one-way delay."),
            new Key("charge_pct", "0..100", "The median unit's charge at the start."),
            new Key("drops_per_h", "X", "Random silences of an ordinary unit."),
            new Key("hardware", "ideal|real", "Perfect meters and links, or each maker's real limits."),
            new Key("columns", "{A: X,..}", "Values that every unit gets, by fleet column."),
            new Key("areas", "N", "Areas of the grid that the units are dealt to."),
            new Key("limits", "[{..},..]", "Limits on them, each with share, level, from_s and until_s."),
            new Key("shape", "smooth|sharp", "The kind of synthetic targets."),
            new Key("signal", "FILE", "Take targets from a t_s,signal table."),
            new Key("signal_from_s", "S", "Where in that table to start."),
            new Key("signal_stagger_s", "S", "How much further in each next pool starts."),
            new Key("period_s", "S", "Time between targets."),
            new Key("deadline_s", "S", "The pools' deadline, if not 4 s."));

    private CommandSpec spec = CommandSpec.create();

    @Parameters(
            arity = "0..1",
            paramLabel = "RECIPE",
            completionCandidates = Shipped.class,
            description = "A recipe file, or one of: ${COMPLETION-CANDIDATES}. Options override it.")
    @Nullable
    String recipeName;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "The folder to write.")
    Path out;

    // Saves deleting the old files; there is no gain to measure. Off by default, since they may have been edited by
    // hand. Turn it on to generate into the same place again. No journal entry.
    @Option(names = "--force", description = "Replace a scenario that is already there.")
    boolean force;

    /** Options are passed on as text, so a value gets the same checks here as in a recipe file. */
    @Spec
    void addOptionsTo(CommandSpec command) {
        spec = command;
        for (Key key : KEYS) {
            command.addOption(OptionSpec.builder(key.option())
                    .type(String.class)
                    .paramLabel(key.label)
                    .description(key.meaning)
                    .build());
        }
    }

    @Override
    public void run() {
        Recipe recipe = recipeName == null ? Recipe.parse("{}") : Recipe.named(recipeName);
        for (Key key : KEYS) {
            String value = spec.findOption(key.option()).getValue();
            recipe = value == null ? recipe : recipe.with(key.name, value);
        }
        if (!force
                && Stream.of("scenario.yaml", "pools.csv", "fleet.csv", "targets.csv", "limits.csv")
                        .map(out::resolve)
                        .anyMatch(Files::exists)) {
            throw new InputException(
                    out + ": it already holds a scenario's files. Choose another folder, or add --force.");
        }
        spec.commandLine().getOut().println(recipe.writeTo(out));
    }

    static final class Shipped implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return Recipe.SHIPPED.iterator();
        }
    }
}
