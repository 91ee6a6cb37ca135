package tidewell.scenario;

import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import tidewell.common.InputException;
import tidewell.common.Numbers;
import tidewell.common.Table;

/** A regulation signal from -1 to 1, positive for upward regulation. */
@FunctionalInterface
interface Signal {
    double at(double seconds);

    /** A sum of slow waves, clipped so that it sits at full power for about a sixth of the time. */
    static Signal smooth(Random random) {
        double[] periodsSeconds = random.doubles(6, 0, 1)
                .map(draw -> 90 * StrictMath.pow(20, draw))
                .toArray();
        double[] phases = random.doubles(periodsSeconds.length, 0, 1).toArray();
        return seconds -> {
            double sum = 0;
            for (int i = 0; i < phases.length; i++) {
                sum += StrictMath.sin(2 * Math.PI * (seconds / periodsSeconds[i] + phases[i]));
            }
            return Math.clamp(0.4 * sum, -1, 1);
        };
    }

    /** Levels that last 6 to 20 s each. */
    static Signal sharp(Random random, double durationSeconds) {
        NavigableMap<Double, Double> levels = new TreeMap<>();
        for (double seconds = 0; seconds < durationSeconds; seconds += random.nextDouble(6, 20)) {
            levels.put(seconds, Math.clamp(random.nextDouble(-1.2, 1.2), -1, 1));
        }
        return steps(levels);
    }

    /** A {@code t_s,signal} table. Each sample holds until the next, and time counts from the first. */
    static Signal recorded(Path file, double neededSeconds) {
        NavigableMap<Double, Double> samples = new TreeMap<>();
        Table.read(file, List.of("t_s", "signal"), row -> {
            if (samples.put(row.number("t_s"), row.number("signal", -1, 1)) != null) {
                throw row.error("t_s", "an earlier row has the same time. Remove one.");
            }
        });
        double lengthSeconds = samples.isEmpty() ? 0 : samples.lastKey() - samples.firstKey();
        if (samples.isEmpty() || lengthSeconds < neededSeconds) {
            throw new InputException(
                    file + ": it holds " + Numbers.plain(lengthSeconds) + " s, and " + Numbers.plain(neededSeconds)
                            + " s are needed. Lower duration_s, signal_from_s or signal_stagger_s.");
        }
        return steps(samples).from(samples.firstKey());
    }

    /** The same signal, starting this far in. */
    default Signal from(double startSeconds) {
        return seconds -> at(startSeconds + seconds);
    }

    private static Signal steps(NavigableMap<Double, Double> levels) {
        return seconds -> Objects.requireNonNull(levels.floorEntry(seconds)).getValue();
    }
}
