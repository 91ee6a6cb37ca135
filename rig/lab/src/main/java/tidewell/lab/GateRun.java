package tidewell.lab;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tidewell.common.Table;
import tidewell.common.TableWriter;
import tidewell.common.Words;
import tidewell.planner.Planner;
import tidewell.planner.tuning.SteeringRule;
import tidewell.protocol.Findings;

/**
 * One family on one seed. A baseline is a table of these.
 *
 * @param values one for each {@link Measure}, in its order
 * @param breaches silent misses and false verdicts of met
 */
record GateRun(String family, long seed, List<Double> values, int breaches) {
    /** These stand for a new cluster, which has measured no hardware yet. */
    private static final List<String> COLD = List.of("real-sharp", "real-tiny-pools");

    /** Large enough for units' errors to average out as in a real pool, and small enough to run every family. */
    private static final Families FLEETS = new Families(800, 1, null);

    private static final List<String> COLUMNS = Stream.concat(
                    Stream.of("family", "seed", "breaches"),
                    Arrays.stream(Measure.values()).map(Words::of))
            .toList();

    static GateRun of(String family, long seed) {
        return of(family, seed, Set.of());
    }

    /** The real fleet starts from what the catalog of a running cluster has. The others stand for hardware that is new to it. */
    static GateRun of(String family, long seed, Set<SteeringRule> leftOut) {
        Findings known = Families.hasRealHardware(family) && !COLD.contains(family)
                ? EarlierPools.ofTheRealFleet()
                : Findings.NONE;
        var tally = new ScoreTally();
        for (PoolCase pool : FLEETS.cases(family, seed)) {
            Recording recording = Trial.run(
                    pool, () -> Planner.createWithout(leftOut, EarlierPools.exchangeWith(known)), Optional.empty());
            tally.add(pool, recording, pool.judge(recording));
        }
        return new GateRun(
                family,
                seed,
                Arrays.stream(Measure.values())
                        .map(measure -> measure.of(tally))
                        .toList(),
                tally.silentMisses() + tally.falseMet());
    }

    @SuppressWarnings("EnumOrdinal") // A baseline's columns go by name.
    double value(Measure measure) {
        return values.get(measure.ordinal());
    }

    static List<GateRun> read(Path file) {
        List<GateRun> runs = new ArrayList<>();
        Table.read(
                file,
                COLUMNS,
                row -> runs.add(new GateRun(
                        row.text("family"),
                        row.whole("seed", 0, Integer.MAX_VALUE),
                        Arrays.stream(Measure.values())
                                .map(measure -> row.number(Words.of(measure)))
                                .toList(),
                        (int) row.whole("breaches", 0, Integer.MAX_VALUE))));
        return runs;
    }

    static void write(Path file, List<GateRun> runs) {
        try (TableWriter out = TableWriter.create(file, COLUMNS)) {
            for (GateRun run : runs) {
                out.text(run.family).whole(run.seed).whole(run.breaches);
                run.values.forEach(out::number);
                out.endRow();
            }
        }
    }
}
