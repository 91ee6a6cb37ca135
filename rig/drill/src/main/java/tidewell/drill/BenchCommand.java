package tidewell.drill;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tidewell.checker.Result;
import tidewell.common.Table;
import tidewell.drill.support.LongCommand;
import tidewell.drill.support.Progress;
import tidewell.scenario.Recipe;

@Command(
        name = "bench",
        description =
                "Runs the fixed benchmark drill, and prints its figures last. A run that breaks a promise has none.",
        showDefaultValues = true,
        sortOptions = false)
public final class BenchCommand extends LongCommand {
    /** Figures are compared across commits, so this is kept apart from the shipped scenarios, which may change. */
    private static final String RECIPE = """
            name: bench
            seed: 11
            duration_s: 120
            activations:
              - {from_s: 66, to_s: 106, level: 1}
            events:
              - {at_s: 70.0, do: freeze, units: {maker: m3}, for_s: 30}
              - {at_s: 72.3, do: silence, units: {maker: m1}, for_s: 25}
              - {at_s: 78.7, do: drain, units: {maker: m3}, to_pct: 1}
              - {at_s: 86.7, do: pause, node: {coordinator_of: p01}, for_s: 10}
              - {at_s: 97.0, do: replay, units: {pool: p01}, age_s: 10}
            """;

    @Option(names = "--units", paramLabel = "N", defaultValue = "60000", description = "Units in the fleet.")
    private int units;

    @Option(names = "--pools", paramLabel = "N", defaultValue = "12", description = "Pools, of uneven size.")
    private int pools;

    @Option(names = "--largest-pool", paramLabel = "N", description = "Units in the largest pool.")
    private @Nullable Integer largestPool;

    @Option(names = "--nodes", paramLabel = "N", defaultValue = "3", description = "Dispatch processes.")
    private int nodes;

    @Option(names = "--replicas", paramLabel = "N", defaultValue = "3", description = "Replicas of each pool.")
    private int replicas;

    @Option(names = "--signal", paramLabel = "FILE", description = "Take the targets from a t_s,signal table.")
    private @Nullable Path signal;

    @Option(names = "--out", paramLabel = "DIR", defaultValue = "out/bench", description = "The history's folder.")
    private Path out;

    @Override
    protected boolean run(Progress progress) throws IOException, InterruptedException {
        Result result = Drill.run(recipe().writeTo(HistoryFolder.generated(out)), out, Set.of(), progress);
        if (!result.ok()) {
            progress.say("\nNo figures: a promise was broken, or the history is in doubt.");
            return false;
        }
        progress.say(String.join(
                "\n",
                "",
                figure("delivery_rate", "%.4f", result.deliveryRate()),
                figure("delivery_rate_in_faults", "%.4f", result.deliveryRateInFaults()),
                figure("energy_error", "%.4f", result.energyError()),
                figure("dispatch_p99_ms_outside_faults", "%.1f", result.dispatchP99MsOutsideFaults()),
                figure("dispatch_p99_ms_in_faults", "%.1f", result.dispatchP99MsInFaults()),
                figure("units_per_core", "%.0f", result.unitsPerCore()),
                figure("units_per_core_warm", "%.0f", result.unitsPerCoreWarm()),
                figure("dispatch_p99_ms_warm", "%.1f", result.dispatchP99MsWarm()),
                figure("peak_node_memory_mb", "%.0f", peakNodeMemoryMib())));
        return true;
    }

    private Recipe recipe() {
        Recipe recipe = Recipe.parse(RECIPE)
                .with("units", units)
                .with("pools", pools)
                .with("nodes", nodes)
                .with("replicas", replicas);
        Recipe sized = largestPool == null ? recipe : recipe.with("largest_pool", largestPool);
        return signal == null ? sized : sized.with("signal", signal);
    }

    private double peakNodeMemoryMib() {
        var peak = new LongAccumulator(Math::max, 0);
        Table.read(
                out.resolve("nodes.csv"),
                List.of("peak_rss_mb"),
                row -> peak.accumulate(row.whole("peak_rss_mb", 0, Long.MAX_VALUE)));
        return peak.doubleValue();
    }

    private static String figure(String name, String format, @Nullable Double value) {
        return name + " " + (value == null ? "none" : String.format(Locale.ROOT, format, value));
    }
}
