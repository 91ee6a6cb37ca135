package tidewell.scenario;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidewell.common.Default;
import tidewell.common.FleetRow;
import tidewell.common.InputException;
import tidewell.common.PoolRow;
import tidewell.common.Range;
import tidewell.common.Yaml;

/** The keys of a recipe. The defaults are the unkind fleet of 60,000 units that sells 240 MW in 12 pools. */
record RecipeKeys(
        @Default("generated") String name,
        @Default("1") long seed,

        @Default("120") @Range(min = 1, max = ScenarioReader.MAX_SECONDS)
        double durationSeconds,

        @Default("3") @Range(min = 1, max = ScenarioReader.MAX_NODES)
        int nodes,

        @Default("3") @Range(min = 1, max = ScenarioReader.MAX_NODES)
        int replicas,

        @Default("0") @Range(min = 0, max = ScenarioReader.MAX_SHARDS)
        int shards,

        @Default("1") @Range(min = 1, max = ScenarioReader.MAX_NODES)
        int sites,

        @Default("60000") @Range(min = 1, max = FleetRow.MAX_UNITS)
        int units,

        @Default("12") @Range(min = 1, max = PoolRow.MAX_POOLS)
        int pools,

        @Range(min = 1) @Nullable Integer largestPool,

        @Default("[15, 26, 20, 13, 11, 8, 4.5, 2.5]") @Range(min = 0.001)
        List<Double> makerShares,

        @Default("0.2") @Range(max = 1) double slowShare,
        @Range @Nullable Integer quickMakers,
        @Default("0.1") @Range(max = 1) double weakShare,
        @Default("0.05") @Range(max = 1) double directShare,
        @Default("2.4") @Range(min = 0.1, max = 100) double nameplateRatio,
        @Default("60") @Range(min = 1, max = 60_000) double latencyMillis,
        @Default("50") @Range(max = 100) double chargePct,
        @Default("0.5") @Range(max = 1000) double dropsPerH,
        @Default("ideal") HardwareKind hardware,
        @Default("{}") Yaml columns,
        @Default("{}") Yaml makerColumns,
        @Default("smooth") Shape shape,
        @Nullable String signal,
        @Default("0") @Range double signalFromSeconds,
        @Default("0") @Range double signalStaggerSeconds,
        @Default("2") @Range(min = 0.1) double periodSeconds,
        @Range(min = 1, max = 900) @Nullable Double deadlineSeconds,
        @Default("[]") List<Activation> activations,
        @Default("0") @Range(max = 100_000) int areas,
        @Default("[]") List<Limit> limits,
        @Default("[]") List<Yaml> splits,
        @Default("[]") List<Yaml> events) {

    static final int MAX_TARGETS = 10_000_000;

    enum HardwareKind {
        /** Every meter is always current, and every unit reports twice a second. */
        IDEAL,
        /** As {@link RealHardware}. */
        REAL
    }

    enum Shape {
        /** Wanders like a fast regulation signal. */
        SMOOTH,
        /** Holds a level, and then jumps to any other. */
        SHARP
    }

    /** A time in which every pool is held near this share of its sold power, so that a fault finds it loaded. */
    record Activation(
            @Range double fromSeconds,
            @Range double toSeconds,
            @Range(min = -10, max = 10) double level) {
        Activation {
            if (toSeconds < fromSeconds) {
                throw new InputException("to_s is before from_s. Swap them.");
            }
        }
    }

    /** For a time, this share of the areas may deliver only {@code level} times their nameplates. */
    record Limit(
            @Default("1") @Range(min = 0.00001, max = 1) double share,
            @Range(max = 10) double level,

            @Default("0") @Range(max = ScenarioReader.MAX_SECONDS)
            double fromSeconds,

            @Range(max = ScenarioReader.MAX_SECONDS) @Nullable
            Double untilSeconds) {
        Limit {
            if (untilSeconds != null && untilSeconds <= fromSeconds) {
                throw new InputException("until_s is not after from_s. Swap them.");
            }
        }
    }

    RecipeKeys {
        if (areas == 0 && !limits.isEmpty()) {
            throw new InputException("there are limits, and no areas. Give their number as areas.");
        }
        if (pools > units) {
            throw new InputException(units + " units cannot fill " + pools + " pools. Use more units or fewer pools.");
        }
        int least = Math.ceilDiv(units, pools);
        int most = units - pools + 1;
        if (largestPool != null && (largestPool < least || largestPool > most)) {
            throw new InputException("the largest of " + pools + " pools with " + units + " units in all cannot have "
                    + largestPool + ". Set largest_pool from " + least + " to " + most + ".");
        }
        if (makerShares.isEmpty()) {
            throw new InputException("maker_shares is empty. Give a share for each maker.");
        }
        if (durationSeconds / periodSeconds * pools > MAX_TARGETS) {
            throw new InputException(
                    "that is over " + MAX_TARGETS + " targets. Shorten duration_s, or use fewer pools.");
        }
    }
}
