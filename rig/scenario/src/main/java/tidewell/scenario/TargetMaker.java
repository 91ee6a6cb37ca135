package tidewell.scenario;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidewell.common.PoolRow;

/** Makes a recipe's targets. Those of all pools are due at the same instants. */
final class TargetMaker {
    /** The way to and from an activation is as steep as the steepest hundredth of PJM's RegD. */
    private static final double APPROACH_PER_SECOND = 0.035;
    /** The share of the signal's own movement that is left during an activation. */
    private static final double RIPPLE = 0.05;

    private TargetMaker() {}

    static List<Target> targets(RecipeKeys recipe, List<PoolRow> pools, @Nullable Path signalFile) {
        long periodMillis = Math.round(recipe.periodSeconds() * 1000);
        long steps = Math.ceilDiv(Math.round(recipe.durationSeconds() * 1000), periodMillis);
        List<Signal> signals = signalFile == null
                ? pools.stream().map(pool -> synthetic(recipe, pool)).toList()
                : recorded(recipe, signalFile, (steps - 1) * periodMillis / 1000.0);
        List<Target> targets = new ArrayList<>();
        for (long step = 0; step < steps; step++) {
            double seconds = step * periodMillis / 1000.0;
            for (int i = 0; i < pools.size(); i++) {
                double share = activated(signals.get(i).at(seconds), seconds, recipe.activations());
                targets.add(new Target(
                        seconds,
                        pools.get(i).name(),
                        Math.round(share * pools.get(i).soldWatts() / 100) / 10.0));
            }
        }
        return targets;
    }

    private static Signal synthetic(RecipeKeys recipe, PoolRow pool) {
        Random random = new Random(Seeds.derive(recipe.seed(), "signal " + pool.name()));
        return switch (recipe.shape()) {
            case SMOOTH -> Signal.smooth(random);
            case SHARP -> Signal.sharp(random, recipe.durationSeconds());
        };
    }

    private static List<Signal> recorded(RecipeKeys recipe, Path file, double lastSeconds) {
        double[] starts = IntStream.range(0, recipe.pools())
                .mapToDouble(pool -> recipe.signalFromSeconds() + pool * recipe.signalStaggerSeconds())
                .toArray();
        Signal whole = Signal.recorded(file, starts[starts.length - 1] + lastSeconds);
        return Arrays.stream(starts).mapToObj(whole::from).toList();
    }

    private static double activated(double free, double seconds, List<RecipeKeys.Activation> activations) {
        double share = free;
        for (RecipeKeys.Activation activation : activations) {
            double held = activation.level() * (1 - RIPPLE * Math.abs(free));
            double awaySeconds =
                    Math.max(0, Math.max(activation.fromSeconds() - seconds, seconds - activation.toSeconds()));
            double slack = awaySeconds * APPROACH_PER_SECOND;
            share = Math.clamp(share, held - slack, held + slack);
        }
        return share;
    }
}
